package io.cleave.server.log.builtin.repair;

import com.google.common.primitives.Longs;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.pace.Pacer;
import io.cleave.server.log.builtin.read.EntryReader;
import io.cleave.server.log.builtin.wire.BookieAnswer;
import io.cleave.server.log.builtin.wire.Bookies;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Adds what one copy of an ended ledger lacks, a stretch at a time and as fast as its {@link Pacer} allows. It blocks. */
public final class CopyFiller {
    private static final long STRETCH_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int MIN_BATCH_ENTRIES = 8;

    /** Heirs share the reader's places with repair, and writers share the target's syncs. */
    private static final int MAX_BATCH_ENTRIES = 64;

    private static final int LARGE_BATCH_BYTES = 1 << 20;

    /** Small entries cost requests rather than bytes. */
    private static final int MIN_CHARGE_BYTES = 4096;

    /** No node has this entry, and none is waited for. Its cause says why. */
    static final class EntryIsGone extends ExecutionException {
        private static final long serialVersionUID = 1;

        final long entry;

        EntryIsGone(long entry, @Nullable Throwable cause) {
            super(cause);
            this.entry = entry;
        }
    }

    final Bookies bookies;

    private final EntryReader reader;
    private final Pacer pacer;
    private final Scheduler scheduler;
    private final AtomicLong bytesDone = new AtomicLong();
    private int batchEntries = MIN_BATCH_ENTRIES;

    public CopyFiller(Bookies bookies, EntryReader reader, Pacer pacer, Scheduler scheduler) {
        this.scheduler = scheduler;
        this.bookies = bookies;
        this.reader = reader;
        this.pacer = pacer;
    }

    /** Copied or checked. Any thread may ask. */
    long bytesDone() {
        return bytesDone.get();
    }

    void need(double entriesPerSecond) {
        pacer.need(entriesPerSecond);
    }

    /**
     * What the node has been given, or empty if its bookie didn't take what it was sent.
     *
     * @param start the {@link #startingPoint}
     * @throws ExecutionException if no other copy of some entry could be read
     */
    Optional<Copy> fill(long logId, Ledger ledger, Member target, long start, Table table)
            throws InterruptedException, ExecutionException, TimeoutException {
        if (RepairPlan.soundCopies(ledger, table) < 2) {
            pacer.skipWarmUp();
        }
        long whole = ledger.holes().skip(start);
        long began = scheduler.nanos();
        while (whole < ledger.end() && scheduler.nanos() - began < STRETCH_NANOS) {
            long upTo = Math.min(ledger.end(), whole + batchEntries);
            if (!copy(logId, ledger, target.id(), whole, upTo)) {
                return Optional.empty();
            }
            whole = ledger.holes().skip(upTo);
        }
        return Optional.of(ledger.afterRepair(target, whole, table.version()));
    }

    /** Whether the bookie says so. It may have lost its disk, or found damage, while it was being filled. */
    boolean stillHolds(Copy filled, Ledger ledger, Member target)
            throws InterruptedException, ExecutionException, TimeoutException {
        return heldBelow(filled.whole(), ledger, target).equals(OptionalLong.of(filled.whole()));
    }

    /** The entry below which both the chain and the bookie say that it has everything, or empty if it doesn't say. */
    OptionalLong startingPoint(Ledger ledger, Member target)
            throws InterruptedException, ExecutionException, TimeoutException {
        long known = ledger.copyOn(target.id()).map(Copy::whole).orElse(ledger.first());
        return known == ledger.first() ? OptionalLong.of(known) : heldBelow(known, ledger, target);
    }

    /** The bookie answers from its index, so a restart costs one small request for each ledger, however large. */
    private OptionalLong heldBelow(long limit, Ledger ledger, Member target)
            throws InterruptedException, ExecutionException, TimeoutException {
        long missing = ledger.first();
        do {
            BookieAnswer answer = scheduler.await(bookies.read(
                    target.id(),
                    ledger.id(),
                    EntryIds.firstMissing(ledger.holes().skip(missing))));
            if (!answer.has()) {
                return OptionalLong.empty();
            }
            missing = Longs.fromByteArray(answer.payload());
        } while (ledger.holes().at(missing).isPresent());
        return OptionalLong.of(Math.min(limit, missing));
    }

    private boolean copy(long logId, Ledger ledger, int node, long from, long upTo)
            throws InterruptedException, ExecutionException, TimeoutException {
        long began = scheduler.nanos();
        Map<Long, CompletableFuture<OptionalInt>> copied = new TreeMap<>();
        for (long entry = from; entry < upTo; entry = ledger.holes().skip(entry + 1)) {
            copied.put(entry, copy(logId, ledger.id(), node, entry));
        }
        long charge = 0;
        for (Map.Entry<Long, CompletableFuture<OptionalInt>> each : copied.entrySet()) {
            OptionalInt bytes = awaitCopy(each.getKey(), each.getValue());
            if (bytes.isEmpty()) {
                return false;
            }
            bytesDone.addAndGet(bytes.getAsInt());
            charge += Math.max(MIN_CHARGE_BYTES, bytes.getAsInt());
        }
        long workedNanos = scheduler.nanos() - began;
        long waitNanos = pacer.charge(upTo - from, charge, scheduler.nanos());
        resizeBatch(charge, workedNanos, waitNanos);
        scheduler.sleepNanos(waitNanos);
        return true;
    }

    private OptionalInt awaitCopy(long entry, CompletableFuture<OptionalInt> copy)
            throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return scheduler.await(copy);
        } catch (ExecutionException e) {
            throw LostEntryException.costsRecords(e) ? new EntryIsGone(entry, e.getCause()) : e;
        }
    }

    /** A batch takes two reads and a sync however small it is. So it is as small as it can be while keeping up with the pace. */
    private void resizeBatch(long bytes, long workedNanos, long waitNanos) {
        if (bytes > LARGE_BATCH_BYTES || waitNanos > workedNanos) {
            batchEntries = Math.max(MIN_BATCH_ENTRIES, batchEntries - batchEntries / 8);
        } else if (waitNanos <= 0) {
            batchEntries = Math.min(MAX_BATCH_ENTRIES, batchEntries + 1);
        }
    }

    /** The entry's size once the node has a good copy. It is asked first, since a read is cheaper than an fsync. */
    private CompletableFuture<OptionalInt> copy(long logId, long ledgerId, int node, long entry) {
        return bookies.read(node, ledgerId, entry)
                .thenCompose(own -> own.has()
                        ? CompletableFuture.completedFuture(OptionalInt.of(own.payload().length))
                        : reader.read(logId, entry)
                                .thenCompose(payload -> bookies.restore(
                                                node, ledgerId, entry, Envelope.Watermarks.NONE, payload, false)
                                        .thenApply(stored ->
                                                stored ? OptionalInt.of(payload.length) : OptionalInt.empty())));
    }
}
