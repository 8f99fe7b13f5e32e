package io.cleave.server.kafka.produce;

import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * After a lost connection Sarama forms its batches anew, so a retry can be part of a stored batch, or begin in one and run past
 * its end. Digests can't tell that from other records under used numbers. So the stored batch is read back and compared, and
 * whatever lies beyond it is appended as a batch of its own.
 */
final class RebatchedRetries {
    /** Each holds a stored batch in memory. The others wait, and hold nothing but their requests. */
    private static final int AT_ONCE = 8;

    private static final Duration TIMEOUT = Duration.ofSeconds(10);
    private static final Appended DIFFERENT = Appended.without(Outcome.OUT_OF_SEQUENCE);
    private static final Appended UNDECIDED = Appended.without(Outcome.UNKNOWN);

    private final Broker broker;
    private final LogReader logs;
    private final CompletableFuture<?>[] lastInLane = new CompletableFuture<?>[AT_ONCE];
    private int nextLane;

    RebatchedRetries(Broker broker, LogReader logs) {
        this.broker = broker;
        this.logs = logs;
    }

    /** The answer to a batch whose first answer {@link Appended#overlaps}. */
    CompletableFuture<Appended> settle(Append append, Appended first, KafkaRequest request, Executor thread) {
        return inTurn(
                () -> request.hasLostItsClient()
                        ? CompletableFuture.completedFuture(UNDECIDED)
                        : new Retry(request, thread)
                                .compare(append, first.offset())
                                .orTimeout(TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)
                                .exceptionally(RebatchedRetries::answerAfter),
                thread);
    }

    private synchronized CompletableFuture<Appended> inTurn(
            Supplier<CompletableFuture<Appended>> work, Executor thread) {
        nextLane = (nextLane + 1) % AT_ONCE;
        CompletableFuture<?> before =
                lastInLane[nextLane] == null ? CompletableFuture.completedFuture(null) : lastInLane[nextLane];
        CompletableFuture<Appended> result = before.thenComposeAsync(done -> work.get(), thread);
        lastInLane[nextLane] = result.handle((answer, failure) -> true);
        return result;
    }

    /** Records that have been deleted since can never be compared. After any other failure the producer tries again. */
    private static Appended answerAfter(Throwable failure) {
        return Expired.caused(failure) ? DIFFERENT : UNDECIDED;
    }

    private final class Retry {
        private final KafkaRequest request;
        private final Executor thread;

        Retry(KafkaRequest request, Executor thread) {
            this.request = request;
            this.thread = thread;
        }

        /** @param offset where the batch's first sequence number is stored */
        CompletableFuture<Appended> compare(Append append, long offset) {
            CompletableFuture<TopicStateResult> look = new CompletableFuture<>();
            broker.readState(
                    request.tags().route(),
                    request.arrivedAtNanos(),
                    List.of(append.partition()),
                    results -> look.complete(results.get(0)));
            return look.thenComposeAsync(state -> read(append, offset, state), thread);
        }

        private CompletableFuture<Appended> read(Append append, long offset, TopicStateResult state) {
            TopicView view = state.view();
            if (view == null || offset >= view.end()) {
                return CompletableFuture.completedFuture(UNDECIDED);
            }
            return view.read(logs, offset, 1)
                    .thenComposeAsync(
                            stored -> isIntactAt(offset, stored)
                                    ? compareWith(append, offset, stored.get(0))
                                    : compareWithWhatIsLeft(append, offset, view, stored),
                            thread);
        }

        /** Compaction may have taken records out of the batch, or the whole of it. */
        private static boolean isIntactAt(long offset, List<StoredBatch> stored) {
            return !stored.isEmpty()
                    && stored.get(0).offset() <= offset
                    && ByteBuffer.wrap(stored.get(0).batch()).getInt(Batches.RECORD_COUNT)
                            == stored.get(0).records();
        }

        /** A record that compaction has removed was stored, and only its sequence number is left to go by. */
        private CompletableFuture<Appended> compareWithWhatIsLeft(
                Append append, long offset, TopicView view, List<StoredBatch> stored) {
            if (!(view instanceof KeptView kept)
                    || offset >= kept.archive().cleaned().thinnedTo()) {
                return CompletableFuture.completedFuture(UNDECIDED);
            }
            return stored.stream().anyMatch(left -> Overlaps.contradicts(append.batch(), ByteBuffer.wrap(left.batch())))
                    ? CompletableFuture.completedFuture(DIFFERENT)
                    : appendTheNewOnes(append, offset, 1, append.records());
        }

        /**
         * Finds by halving how many of its first records are stored, which is at least and at most so many. The owner takes the rest
         * only from the right record on, and its refusal of any other says on which side that lies.
         */
        private CompletableFuture<Appended> appendTheNewOnes(Append append, long offset, int least, int most) {
            if (least == append.records() || least > most) {
                return CompletableFuture.completedFuture(least > most ? UNDECIDED : new Appended(Outcome.OK, offset));
            }
            int guess = (least + most) >>> 1;
            Append rest = withoutFirst(guess, append);
            if (rest == null) {
                return CompletableFuture.completedFuture(Appended.without(Outcome.TOO_LARGE));
            }
            return append(rest)
                    .thenComposeAsync(
                            result -> {
                                if (result.overlaps() && guess < append.records() - 1) {
                                    return appendTheNewOnes(append, offset, guess + 1, most);
                                }
                                if (result.overlaps()) {
                                    return CompletableFuture.completedFuture(
                                            joined(offset, guess, new Appended(Outcome.OK, result.offset())));
                                }
                                return result.outcome() == Outcome.OUT_OF_SEQUENCE
                                        ? appendTheNewOnes(append, offset, least, guess - 1)
                                        : CompletableFuture.completedFuture(joined(offset, guess, result));
                            },
                            thread);
        }

        private CompletableFuture<Appended> append(Append rest) {
            CompletableFuture<Appended> appended = new CompletableFuture<>();
            broker.append(request.tags().route(), List.of(rest), results -> appended.complete(results.get(0)));
            return appended;
        }

        private CompletableFuture<Appended> compareWith(Append append, long offset, StoredBatch stored) {
            int shared = Overlaps.recordsShared(
                    append.batch(), ByteBuffer.wrap(stored.batch()), (int) (offset - stored.offset()));
            if (shared == 0 || shared == append.records()) {
                return CompletableFuture.completedFuture(shared == 0 ? DIFFERENT : new Appended(Outcome.OK, offset));
            }
            Append rest = withoutFirst(shared, append);
            if (rest == null) {
                return CompletableFuture.completedFuture(Appended.without(Outcome.TOO_LARGE));
            }

            // A topic reports an overlap only within a producer's last five batches, so this ends.
            return append(rest)
                    .thenComposeAsync(
                            result -> result.overlaps()
                                    ? compare(rest, result.offset())
                                    : CompletableFuture.completedFuture(result),
                            thread)
                    .thenApply(result -> joined(offset, shared, result));
        }
    }

    /** Null if the rest has grown too large. */
    private static @Nullable Append withoutFirst(int records, Append append) {
        BatchChecker checker = new BatchChecker(1, true, 0);
        return checker.check(
                                append.partition(),
                                false,
                                append.transaction(),
                                ProducerKind.SARAMA,
                                Overlaps.withoutFirst(records, append.batch()))
                        == null
                ? checker.accepted().get(0)
                : null;
    }

    /** An answer has one offset, so it can name none if another producer's records lie between the two parts. */
    private static Appended joined(long offset, int shared, Appended rest) {
        if (rest.outcome() != Outcome.OK) {
            return rest;
        }
        return rest.offset() == offset + shared
                ? new Appended(Outcome.OK, offset)
                : Appended.without(Outcome.OLD_DUPLICATE);
    }
}
