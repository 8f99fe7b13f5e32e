package io.cleave.server.log.upkeep;

import static io.cleave.server.log.upkeep.Blocking.await;

import io.cleave.core.table.Table;
import io.cleave.server.log.bookie.BookieHost;
import io.cleave.server.log.bookie.DistrustingBookie;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Envelope;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.apache.bookkeeper.bookie.BookieException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Slowly reads back the copies that the chains say this node's bookie holds, on a thread of its own, and has repair go
 * through any that is damaged. The chains also say when each was last read, so a restart loses one ledger's progress.
 */
public final class Scrubber implements AutoCloseable {
    static final Duration PERIOD = Duration.ofDays(2);

    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Before each round, so also after a start, when a node has better things to do. */
    private static final Duration REST = Duration.ofMinutes(15);

    /** Small entries cost system calls rather than bytes. */
    private static final int LEAST_CHARGE_BYTES = 2048;

    private static final int BYTES_BETWEEN_SLEEPS = 32 << 10;

    private record Due(long logId, long ledgerId, long unscrubbedMs) {}

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final long bytesPerSecond;
    private final Thread thread = new Thread(this::run, "log-scrub");
    private long charged;

    public Scrubber(int self, Supplier<Table> tables, ChainStore chains, BookieHost host, long bytesPerSecond) {
        this.self = self;
        this.tables = tables;
        this.chains = chains;
        this.bookie = host.bookie();
        this.bytesPerSecond = bytesPerSecond;
    }

    public void start() {
        thread.setDaemon(true);
        thread.start();
    }

    /** Waits, because the bookie's index must not be closed under a read. */
    @Override
    public void close() {
        Blocking.stop(thread);
    }

    /** Blocks. Goes through every copy that is due, beginning with the one that has waited longest. */
    void round() throws InterruptedException, ExecutionException, TimeoutException {
        List<Due> due = new ArrayList<>();
        for (long logId : await(chains.logIds())) {
            for (Ledger ledger : await(chains.read(logId)).ledgers()) {
                ledger.copyOn(self)
                        .map(ledger::unscrubbedMs)
                        .filter(millis -> millis >= PERIOD.toMillis())
                        .ifPresent(millis -> due.add(new Due(logId, ledger.id(), millis)));
            }
        }
        due.sort(Comparator.comparingLong(Due::unscrubbedMs).reversed());
        for (Due copy : due) {
            Optional<Ledger> ledger = await(chains.read(copy.logId())).ledger(copy.ledgerId());
            if (ledger.isPresent() && isBelievedSound(ledger.get())) {
                scrub(copy.logId(), ledger.get());
            }
        }
    }

    private void run() {
        try {
            while (true) {
                // Nodes that started together shouldn't all read the chains together.
                Thread.sleep(new Random().nextLong(REST.toMillis(), 3 * REST.toMillis()));
                try {
                    round();
                } catch (ExecutionException | TimeoutException | RuntimeException e) {
                    LOG.warn("the scrub stops for now: {}", e.toString());
                }
            }
        } catch (InterruptedException closed) {
            LOG.debug("the scrub has stopped");
        }
    }

    /** Any other copy is repair's business already. */
    private boolean isBelievedSound(Ledger ledger) {
        return ledger.copyOn(self)
                .filter(copy -> RepairPlan.isSound(copy, ledger, tables.get()))
                .isPresent();
    }

    private void scrub(long logId, Ledger ledger) throws InterruptedException, ExecutionException, TimeoutException {
        Envelope envelope = Envelope.stored(ledger.id());
        long entry = ledger.first();
        while (entry < ledger.end() && canRead(envelope, ledger.id(), entry)) {
            entry++;
        }
        boolean whole = entry == ledger.end();
        Chain after = await(chains.update(
                logId, chain -> chain.repair(ledger.id(), now -> (whole ? now : now.doubting(self)).scrubbedOn(self))));
        // One that has expired meanwhile is missing with good reason.
        if (!whole && after.ledger(ledger.id()).isPresent()) {
            LOG.warn("the scrub can't read entry {} of ledger {}, so this copy will be repaired", entry, ledger.id());
        }
    }

    /** Any failure counts. Repair reads the copy again before it writes, so a false alarm costs only that. */
    private boolean canRead(Envelope envelope, long ledgerId, long entry) throws InterruptedException {
        ByteBuf stored;
        try {
            stored = bookie.readEntry(ledgerId, entry);
        } catch (IOException | BookieException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            return false;
        }
        try {
            pay(stored.readableBytes());
            return envelope.unwrap(entry, stored) != null;
        } finally {
            stored.release();
        }
    }

    private void pay(int bytes) throws InterruptedException {
        charged += Math.max(LEAST_CHARGE_BYTES, bytes);
        if (charged >= BYTES_BETWEEN_SLEEPS) {
            TimeUnit.NANOSECONDS.sleep(TimeUnit.SECONDS.toNanos(charged) / bytesPerSecond);
            charged = 0;
        }
    }
}
