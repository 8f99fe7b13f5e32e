package io.cleave.server.log.bookkeeper;

import io.cleave.core.Bugs;
import io.cleave.server.log.time.Loop;
import io.cleave.server.log.window.EntryPace;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.apache.bookkeeper.net.BookieId;
import org.jspecify.annotations.Nullable;

/**
 * Decides which bookie is asked for an entry, and when. BookKeeper's client would ask a second and a third after fixed times, and
 * so triple the load of a link that is slow already. Here each bookie has an {@link EntryPace}, and another is asked only when
 * an answer is much later than the recent ones. For one thread.
 */
final class CopyReads {
    private static final long SWEEP_MILLIS = 20;
    private static final long LEAST_PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(3);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** If a bookie lacks the entry, the chain may be out of date, and only a failure has that read again. */
    private static final long GIVE_UP_IN_DOUBT_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final class Bookie {
        final BookieId id;
        final EntryPace pace = new EntryPace();
        int unanswered;
        long quietSince;
        long shunnedUntil;

        Bookie(BookieId id, long now) {
            this.id = id;
            shunnedUntil = now;
        }

        boolean isSilentFor(long nanos, long now) {
            return unanswered > 0 && now - quietSince > nanos;
        }
    }

    private static final class Read {
        final CompletableFuture<ByteBuf> result = new CompletableFuture<>();
        final Function<BookieId, CompletableFuture<Optional<ByteBuf>>> ask;
        final List<Bookie> holders;
        final List<Bookie> untried;
        final List<Bookie> awaited = new ArrayList<>(1);
        final boolean urgent;
        boolean inDoubt;
        long askedAt;

        @Nullable
        Throwable failure;

        Read(List<Bookie> holders, boolean urgent, Function<BookieId, CompletableFuture<Optional<ByteBuf>>> ask) {
            this.holders = holders;
            this.urgent = urgent;
            this.ask = ask;
            untried = new ArrayList<>(holders);
        }
    }

    private final Loop loop;
    private final Map<BookieId, Bookie> bookies = new HashMap<>();

    /** Their caller keeps them few. */
    private final List<Read> reads = new ArrayList<>();

    private boolean sweeping;

    CopyReads(Loop loop) {
        this.loop = loop;
    }

    /**
     * The caller releases the result.
     *
     * @param holders the preferred one first
     * @param ask gives nothing if that bookie has no good copy. It completes on any thread, and in the end always does
     */
    CompletableFuture<ByteBuf> read(
            List<BookieId> holders, boolean urgent, Function<BookieId, CompletableFuture<Optional<ByteBuf>>> ask) {
        Read read = new Read(
                holders.stream()
                        .map(id -> bookies.computeIfAbsent(id, first -> new Bookie(id, loop.nanos())))
                        .toList(),
                urgent,
                ask);
        reads.add(read);
        reads.sort(Comparator.comparing(each -> !each.urgent));
        advance(read, loop.nanos());
        sweepSoon();
        return read.result;
    }

    private void advanceAll() {
        long now = loop.nanos();
        List.copyOf(reads).forEach(read -> advance(read, now));
    }

    private void sweepSoon() {
        if (!sweeping && !reads.isEmpty()) {
            sweeping = true;
            loop.schedule(this::sweep, SWEEP_MILLIS, TimeUnit.MILLISECONDS);
        }
    }

    private void sweep() {
        sweeping = false;
        advanceAll();
        sweepSoon();
    }

    private void advance(Read read, long now) {
        long patience = patienceFor(read, now);
        long longest = Math.max(2 * patience, read.inDoubt ? GIVE_UP_IN_DOUBT_NANOS : GIVE_UP_NANOS);
        if (areSilentFor(longest, read.awaited, now) && areSilentFor(longest, read.untried, now)) {
            reads.remove(read);
            read.result.completeExceptionally(new IOException(
                    "no good copy came from "
                            + read.holders.stream().map(bookie -> bookie.id).toList(),
                    read.failure));
        } else if (read.awaited.isEmpty() || now - read.askedAt > patience) {
            Bookie next = choose(read.untried, patience, now);
            if (next != null) {
                ask(next, read, now);
            }
        }
    }

    /** How slow a bookie was before it fell silent says nothing about the link now. */
    private static long patienceFor(Read read, long now) {
        long patience = LEAST_PATIENCE_NANOS;
        for (Bookie bookie : read.holders) {
            if (now - bookie.quietSince < bookie.pace.patienceNanos()) {
                patience = Math.max(patience, bookie.pace.patienceNanos());
            }
        }
        return patience;
    }

    private static boolean areSilentFor(long nanos, List<Bookie> some, long now) {
        for (Bookie bookie : some) {
            if (!bookie.isSilentFor(nanos, now)) {
                return false;
            }
        }
        return true;
    }

    /** It rather waits for room at a bookie that answers than asks one that doesn't. */
    private static @Nullable Bookie choose(List<Bookie> untried, long patience, long now) {
        Bookie doubtful = null;
        boolean anyAnswers = false;
        for (Bookie bookie : untried) {
            boolean answers = now - bookie.shunnedUntil >= 0 && !bookie.isSilentFor(patience, now);
            anyAnswers |= answers;
            if (bookie.unanswered < bookie.pace.readsAtOnce()) {
                if (answers) {
                    return bookie;
                }
                doubtful = bookie;
            }
        }
        return anyAnswers ? null : doubtful;
    }

    private void ask(Bookie bookie, Read read, long now) {
        read.untried.remove(bookie);
        read.awaited.add(bookie);
        read.askedAt = now;
        if (bookie.unanswered++ == 0) {
            bookie.quietSince = now;
        }
        var unused = CompletableFuture.completedFuture(bookie.id)
                .thenCompose(read.ask)
                .whenCompleteAsync(
                        Bugs.guarded((entry, failure) -> {
                            bookie.unanswered--;
                            read.awaited.remove(bookie);
                            if (failure == null) {
                                answered(bookie, read, entry, now);
                            } else {
                                read.failure = failure;
                                bookie.shunnedUntil = loop.nanos() + SHUN_NANOS;
                                bookie.pace.timedOut();
                            }
                            advanceAll();
                        }),
                        loop);
    }

    private void answered(Bookie bookie, Read read, Optional<ByteBuf> entry, long askedAt) {
        bookie.quietSince = loop.nanos();
        if (entry.isEmpty()) {
            read.inDoubt = true;
            return;
        }
        bookie.pace.arrived(entry.get().readableBytes(), bookie.quietSince - askedAt);
        reads.remove(read);
        if (!read.result.complete(entry.get())) {
            entry.get().release();
        }
    }
}
