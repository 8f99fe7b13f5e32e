package io.cleave.server.log.upkeep;

import static io.cleave.server.log.upkeep.Blocking.await;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.read.EntryReader;
import io.cleave.server.log.wire.Bookies;
import io.cleave.server.log.wire.EntryIds;
import io.cleave.server.log.wire.Envelope;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.stream.LongStream;

/** Adds what one copy of an ended ledger lacks, a stretch at a time and no faster than a set pace. It blocks. */
public final class CopyFiller {
    private static final long STRETCH_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final int ENTRIES_AT_ONCE = 8;

    /** Small entries cost requests rather than bytes. */
    private static final int LEAST_CHARGE_BYTES = 4096;

    /** The pace starts at an eighth, and grows with what has been copied until it is full, after some 17 s of work. */
    private static final int WARM_UP_SECONDS = 8;

    private final Bookies bookies;
    private final EntryReader reader;
    private final long bytesPerSecond;
    private long charged;

    public CopyFiller(Bookies bookies, EntryReader reader, long bytesPerSecond) {
        this.bookies = bookies;
        this.reader = reader;
        this.bytesPerSecond = bytesPerSecond;
    }

    /**
     * What the node now holds, or empty if its bookie didn't take what it was sent.
     *
     * @param start the {@link #startingPoint}
     * @throws ExecutionException if no other copy of some entry could be read
     */
    Optional<Copy> fill(long logId, Ledger ledger, Member target, long start, Table table)
            throws InterruptedException, ExecutionException, TimeoutException {
        boolean lastCopy = RepairPlan.soundCopies(ledger, table) < 2;
        long whole = start;
        long began = System.nanoTime();
        while (whole < ledger.end() && System.nanoTime() - began < STRETCH_NANOS) {
            long upTo = Math.min(ledger.end(), whole + ENTRIES_AT_ONCE);
            if (!copy(logId, ledger.id(), target.id(), whole, upTo, lastCopy ? bytesPerSecond : pace())) {
                return Optional.empty();
            }
            whole = upTo;
        }
        Envelope.Stamp beganAt = new Envelope.Stamp(0, table.version());
        boolean receipted =
                await(bookies.restore(target.id(), ledger.id(), EntryIds.receipt(whole), beganAt, new byte[0], false));
        // The check after a restart reads one entry, which is no scrub.
        long scrubbedAt = ledger.copyOn(target.id()).map(Copy::scrubbedAtAgeMs).orElse(ledger.ageMs());
        return receipted
                ? Optional.of(new Copy(target.id(), whole, table.version(), true, scrubbedAt))
                : Optional.empty();
    }

    /**
     * The entry below which the node has everything, or empty if it is silent. After a restart, one read shows whether
     * the disk is the same, so most restarts cost next to nothing.
     */
    OptionalLong startingPoint(Ledger ledger, Member target)
            throws InterruptedException, ExecutionException, TimeoutException {
        Copy known = ledger.copyOn(target.id()).orElse(null);
        if (known == null || known.whole() == ledger.first()) {
            return OptionalLong.of(ledger.first());
        }
        return switch (await(bookies.read(target.id(), ledger.id(), known.witness()))
                .kind()) {
            case HAS -> OptionalLong.of(known.whole());
            case NEVER_HAD, MAY_HAVE_LOST -> OptionalLong.of(ledger.first());
            case SILENT -> OptionalLong.empty();
        };
    }

    private boolean copy(long logId, long ledgerId, int node, long from, long upTo, long pace)
            throws InterruptedException, ExecutionException, TimeoutException {
        long began = System.nanoTime();
        List<CompletableFuture<OptionalInt>> copied = LongStream.range(from, upTo)
                .mapToObj(entry -> copy(logId, ledgerId, node, entry))
                .toList();
        long charge = 0;
        for (CompletableFuture<OptionalInt> each : copied) {
            OptionalInt bytes = await(each);
            if (bytes.isEmpty()) {
                return false;
            }
            charge += Math.max(LEAST_CHARGE_BYTES, bytes.getAsInt());
        }
        charged += charge;
        TimeUnit.NANOSECONDS.sleep(began + TimeUnit.SECONDS.toNanos(charge) / pace - System.nanoTime());
        return true;
    }

    /** Writers noticed a process's first seconds of repair, when its code is still cold, and not the later ones. */
    private long pace() {
        return Math.min(bytesPerSecond, (bytesPerSecond + charged) / WARM_UP_SECONDS);
    }

    /** The entry's size once the node has a good copy. It is asked first, since a read is cheaper than an fsync. */
    private CompletableFuture<OptionalInt> copy(long logId, long ledgerId, int node, long entry) {
        return bookies.read(node, ledgerId, entry)
                .thenCompose(own -> own.has()
                        ? CompletableFuture.completedFuture(OptionalInt.of(own.payload().length))
                        : reader.read(logId, entry)
                                .thenCompose(payload -> bookies.restore(
                                                node, ledgerId, entry, Envelope.Stamp.NONE, payload, false)
                                        .thenApply(stored ->
                                                stored ? OptionalInt.of(payload.length) : OptionalInt.empty())));
    }
}
