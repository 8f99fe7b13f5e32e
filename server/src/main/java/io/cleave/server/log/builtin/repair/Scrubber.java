package io.cleave.server.log.builtin.repair;

import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.bookie.DistrustingBookie;
import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.pace.Pacer;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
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
    private static final int MIN_CHARGE_BYTES = 2048;

    private static final int BYTES_BETWEEN_SLEEPS = 32 << 10;

    private final int self;
    private final Supplier<Table> tables;
    private final ChainStore chains;
    private final DistrustingBookie bookie;
    private final Pacer pacer;
    private final AtomicLong bytesDone = new AtomicLong();
    private final Scheduler scheduler;
    private final Random random;
    private final ScrubAgenda agenda;
    private Scheduler.Task task = () -> {};
    private long unpaidBytes;
    private long unpaidEntries;

    public Scrubber(
            int self,
            Supplier<Table> tables,
            ChainStore chains,
            LocalBookie host,
            long baseBytesPerSecond,
            Scheduler scheduler) {
        this.scheduler = scheduler;
        random = scheduler.newRandom();
        this.self = self;
        agenda = new ScrubAgenda(self, scheduler);
        this.tables = tables;
        this.chains = chains;
        this.bookie = host.bookie();
        pacer = new Pacer(baseBytesPerSecond, host.syncLatency(), scheduler.nanos());
    }

    public long bytesDone() {
        return bytesDone.get();
    }

    public void start() {
        task = scheduler.repeat("log-scrub", ScrubPlan.rest(random), this::tryRound);
    }

    /** Waits, because a read from a bookie that has been closed would pass for damage. */
    @Override
    public void close() {
        task.stop();
    }

    /** Blocks. Goes through every copy that is due. */
    public void round() throws InterruptedException, ExecutionException, TimeoutException {
        Map<Long, Chain> byLog = new TreeMap<>();
        for (long logId : agenda.logsToRead(scheduler.await(chains.logIds()))) {
            Chain chain = scheduler.await(chains.read(logId));
            agenda.note(logId, chain);
            byLog.put(logId, chain);
        }
        pacer.need(agenda.entriesPerSecond());
        for (ScrubPlan.Due copy : ScrubPlan.due(self, byLog)) {
            Optional<Ledger> ledger = scheduler.await(chains.read(copy.logId())).ledger(copy.ledgerId());
            if (ledger.isPresent() && isBelievedSound(ledger.get())) {
                scrub(copy.logId(), ledger.get());
            }
        }
    }

    /** Returns how long to rest, whether or not the round got through. */
    private Duration tryRound() throws InterruptedException {
        try {
            round();
        } catch (ExecutionException | TimeoutException | RuntimeException e) {
            LOG.warn("the scrub stops for now: {}", e.toString());
        }
        return ScrubPlan.rest(random);
    }

    /** Any other copy is repair's business already. */
    private boolean isBelievedSound(Ledger ledger) {
        return ledger.copyOn(self)
                .filter(copy -> RepairPlan.isSound(copy, ledger, tables.get()))
                .isPresent();
    }

    private void scrub(long logId, Ledger ledger) throws InterruptedException, ExecutionException, TimeoutException {
        Envelope envelope = Envelope.stored(ledger.id());
        long entry = ledger.holes().skip(ledger.first());
        while (entry < ledger.end() && canRead(envelope, ledger.id(), entry)) {
            entry = ledger.holes().skip(entry + 1);
        }
        boolean whole = entry == ledger.end();
        if (!whole && entry < scheduler.await(chains.read(logId)).firstKept()) {
            // It has expired meanwhile. What is left of the ledger is still due in the next round.
            return;
        }
        Chain after = scheduler.await(chains.update(
                logId, chain -> chain.repair(ledger.id(), now -> (whole ? now : now.doubting(self)).scrubbedOn(self))));
        if (!whole && after.ledger(ledger.id()).isPresent()) {
            LOG.warn("the scrub can't read entry {} of ledger {}, so this copy will be repaired", entry, ledger.id());
        }
    }

    /** Any failure counts. Repair reads the copy again before it writes, so a false alarm costs only that. */
    private boolean canRead(Envelope envelope, long ledgerId, long entry) throws InterruptedException {
        try {
            ByteBuf stored = bookie.readEntry(ledgerId, entry);
            try {
                pay(stored.readableBytes());
                return envelope.unwrap(entry, stored) != null && bookie.store().isOnDevice(ledgerId, entry);
            } finally {
                stored.release();
            }
        } catch (IOException | BookieException e) {
            if (Thread.interrupted()) {
                throw new InterruptedException();
            }
            return false;
        }
    }

    private void pay(int bytes) throws InterruptedException {
        bytesDone.addAndGet(bytes);
        unpaidEntries++;
        unpaidBytes += Math.max(MIN_CHARGE_BYTES, bytes);
        if (unpaidBytes >= BYTES_BETWEEN_SLEEPS) {
            scheduler.sleepNanos(pacer.charge(unpaidEntries, unpaidBytes, scheduler.nanos()));
            unpaidEntries = 0;
            unpaidBytes = 0;
        }
    }
}
