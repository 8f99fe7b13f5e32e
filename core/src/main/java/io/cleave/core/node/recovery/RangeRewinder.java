package io.cleave.core.node.recovery;

import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.Futures;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Tenure;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the topics of a range whose hand-over the table has forgotten.
 *
 * <p>After a restore or an accepted loss, the table may look for a range in the log of a node that had given it away,
 * and whose last checkpoint leaves it out. The topics are still in that log, further back. So the log is replayed once
 * more, up to the hand-over.
 */
final class RangeRewinder {
    private static final long RETRY_NANOS = Duration.ofMillis(500).toNanos();

    /** @param range whose topics are wanted as they were after that many entries, or null for the hand-overs until then */
    private record Request(
            Replay whole, long entries, @Nullable HashRange range) {
        @Override
        public String toString() {
            Incarnation writer = Incarnation.ofLog(whole.logId());
            return range == null
                    ? "the earlier hand-overs of " + writer
                    : "the topics that " + writer + " had in " + range + " before a hand-over that the table has lost";
        }
    }

    private final Replayer replayer;
    private final Clock clock;
    private final Executor mailbox;
    private final Consumer<String> events;

    /** The first is being read. Hundreds of partitions may each need a replay, and one that fails mustn't hold up the rest. */
    private final Queue<Request> requests = new ArrayDeque<>();

    private String lastEvent = "";
    private String lastFailure = "";
    private long retryAtNanos = Long.MIN_VALUE;

    RangeRewinder(Replayer replayer, Clock clock, Executor mailbox, Consumer<String> events) {
        this.replayer = replayer;
        this.clock = clock;
        this.mailbox = mailbox;
        this.events = events;
    }

    /** See {@link ReplayCache#rewind}. */
    boolean rewind(Replay whole, Tenure tenure, HashRange range, long tableEpoch) {
        OptionalLong older = whole.entriesWithOlderTransfers(tenure.epoch(), tableEpoch);
        Optional<Request> needed = older.isPresent()
                ? Optional.of(new Request(whole, older.getAsLong(), null))
                : whole.firstForgottenTransfer(range, tenure.epoch(), tableEpoch)
                        .map(forgotten -> new Request(whole, forgotten.entriesBefore(), forgotten.range()));
        if (clock.nanos() >= retryAtNanos) {
            needed.ifPresent(this::enqueue);
        }
        return needed.isEmpty();
    }

    /** Why it is waiting, or nothing. */
    String failure() {
        return lastFailure;
    }

    private void enqueue(Request request) {
        if (!requests.contains(request)) {
            requests.add(request);
            if (requests.size() == 1) {
                read(request);
            }
        }
    }

    private void read(Request request) {
        Replay earlier = new Replay(
                request.whole().logId(),
                new HashRanges(Stream.ofNullable(request.range()).toList()));
        replayer.advance(earlier, request.entries())
                .whenCompleteAsync(
                        Bugs.guarded((unused, failure) -> {
                            finish(requests.remove(), earlier, failure);
                            if (!requests.isEmpty()) {
                                read(requests.element());
                            }
                        }),
                        mailbox);
    }

    private void finish(Request request, Replay earlier, @Nullable Throwable failure) {
        HashRange range = request.range();
        if (failure != null && !Expired.caused(failure) && !LostEntryException.caused(failure)) {
            report("waiting to read " + request + ": " + failure);
            lastFailure = Futures.messageOf(failure);
            retryAtNanos = clock.nanos() + RETRY_NANOS;
            return;
        }
        lastFailure = "";
        report(failure == null ? "recovered " + request : "goes on without " + request + ": " + failure);
        if (range == null) {
            request.whole().addTransfersOf(earlier);
        } else {
            request.whole().replace(range, (failure == null ? earlier : request.whole()).takeTopics(range));
        }
    }

    private void report(String event) {
        if (!event.equals(lastEvent)) {
            lastEvent = event;
            events.accept(event);
        }
    }
}
