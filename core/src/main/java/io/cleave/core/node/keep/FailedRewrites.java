package io.cleave.core.node.keep;

import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.LongConsumer;

/** The topics whose last rewrite failed, and when each may be tried again. */
final class FailedRewrites {
    private static final long FIRST_WAIT_NANOS = Duration.ofMillis(50).toNanos();
    private static final int MAX_DOUBLINGS = 6;

    /** What a failed rewrite wrote stays on disk. So one that keeps failing may waste only 64 KB a second. */
    private static final long WAIT_NANOS_PER_BYTE = 16_000;

    private static final int FAILURES_BY_CHANCE = 2;

    private record Failure(Topic topic, long start, int count, long retryAtNanos, String cause) {}

    private final OwnerState state;
    private final Map<Long, Failure> failures = new LinkedHashMap<>();
    private final Set<Long> waiting = new HashSet<>();

    FailedRewrites(OwnerState state) {
        this.state = state;
    }

    void add(Topic topic, long bytesWritten, Throwable failure, long nowNanos) {
        Failure last = failures.get(topic.hash());
        int count = last == null ? 1 : last.count() + 1;
        long wait = (FIRST_WAIT_NANOS << Math.min(count, MAX_DOUBLINGS))
                + (count > FAILURES_BY_CHANCE ? bytesWritten * WAIT_NANOS_PER_BYTE : 0);
        Throwable cause =
                failure instanceof CompletionException && failure.getCause() != null ? failure.getCause() : failure;
        failures.put(
                topic.hash(),
                new Failure(
                        topic,
                        topic.start(),
                        count,
                        nowNanos + wait,
                        Objects.requireNonNullElse(cause.getMessage(), cause.toString())));
        waiting.add(topic.hash());
    }

    void remove(long hash) {
        failures.remove(hash);
    }

    boolean has(long hash) {
        return failures.containsKey(hash);
    }

    boolean mustWait(long hash) {
        return waiting.contains(hash);
    }

    /** A topic whose records have been deleted meanwhile needn't wait, since that is how an operator gets past a loss. */
    void release(long nowNanos, LongConsumer mayRetry) {
        failures.values().removeIf(failure -> {
            Topic topic = failure.topic();
            boolean hasGone = !topic.equals(state.served(topic.hash()));
            if ((hasGone || topic.start() != failure.start() || nowNanos - failure.retryAtNanos() >= 0)
                    && waiting.remove(topic.hash())) {
                mayRetry.accept(topic.hash());
            }
            return hasGone;
        });
    }

    /** The first that is among these hashes, in words for an operator, or nothing. */
    String describeAmong(Set<Long> hashes) {
        return failures.values().stream()
                .filter(failure -> hashes.contains(failure.topic().hash()))
                .findFirst()
                .map(failure ->
                        "the topic " + failure.topic().ref().label() + " can't be rewritten: " + failure.cause())
                .orElse("");
    }
}
