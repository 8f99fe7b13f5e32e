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
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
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
    private static final Logger LOG = LoggerFactory.getLogger(Scrubber.class);

    /** Small entries cost system calls rather than bytes. */
    private static final int LEAST_CHARGE_BYTES = 2048;

    private static final int BYTES_BETWEEN_SLEEPS = 32 << 10;

    interface Sleeper {
        void sleep(Duration time) throws InterruptedException;
    }

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final long bytesPerSecond;
    private final Thread thread = new Thread(() -> run(time -> Thread.sleep(time.toMillis())), "log-scrub");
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

    /** Waits, because a read from a bookie that has been closed would pass for damage. */
    @Override
    public void close() {
        Blocking.stop(thread);
    }

    /** Blocks. Goes through every copy that is due. */
    void round() throws InterruptedException, ExecutionException, TimeoutException {
        Map<Long, Chain> byLog = new TreeMap<>();
        for (long logId : await(chains.logIds())) {
            byLog.put(logId, await(chains.read(logId)));
        }
        for (ScrubPlan.Due copy : ScrubPlan.due(self, byLog)) {
            Optional<Ledger> ledger = await(chains.read(copy.logId())).ledger(copy.ledgerId());
            if (ledger.isPresent() && isBelievedSound(ledger.get())) {
                scrub(copy.logId(), ledger.get());
            }
        }
    }

    /** Rests and scrubs by turns, until it is interrupted. */
    void run(Sleeper sleeper) {
        Random random = new Random();
        try {
            while (true) {
                sleeper.sleep(ScrubPlan.rest(random));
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
