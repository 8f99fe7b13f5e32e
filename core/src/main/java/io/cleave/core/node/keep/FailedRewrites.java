package io.cleave.core.node.keep;

import io.cleave.core.Futures;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.Collectors;

/** The topics whose last rewrite failed, and when each may be tried again. */
final class FailedRewrites {
    private static final long FIRST_WAIT_NANOS = Duration.ofMillis(50).toNanos();
    private static final int MAX_DOUBLINGS = 6;

    /** What a failed rewrite wrote stays on disk. So one that keeps failing may waste only 64 KB a second. */
    private static final long WAIT_NANOS_PER_BYTE = 16_000;

    private static final int FAILURES_BY_CHANCE = 2;
    static final int MOST_NAMED = 4;
    private static final long REPORT_INTERVAL_NANOS = Duration.ofMinutes(1).toNanos();

    private record Failure(Topic topic, long start, int count, long retryAtNanos, String cause) {
        String describe() {
            return FailedRewrites.describe(topic, cause);
        }
    }

    private final OwnerState state;
    private final Map<Long, Failure> failures = new LinkedHashMap<>();
    private final Set<Long> waiting = new HashSet<>();
    private final Consumer<String> events;
    private long nextReportNanos = Long.MIN_VALUE;

    FailedRewrites(OwnerState state, Consumer<String> events) {
        this.events = events;
        this.state = state;
    }

    void add(Topic topic, long bytesWritten, Throwable failure, long nowNanos) {
        topic.hold();
        Failure last = failures.get(topic.hash());
        if (last != null) {
            state.topics.release(last.topic());
        }
        int count = last == null ? 1 : last.count() + 1;
        long wait = (FIRST_WAIT_NANOS << Math.min(count, MAX_DOUBLINGS))
                + (count > FAILURES_BY_CHANCE ? bytesWritten * WAIT_NANOS_PER_BYTE : 0);

        failures.put(
                topic.hash(), new Failure(topic, topic.start(), count, nowNanos + wait, Futures.messageOf(failure)));
        waiting.add(topic.hash());
        if (count > FAILURES_BY_CHANCE && nowNanos >= nextReportNanos) {
            nextReportNanos = nowNanos + REPORT_INTERVAL_NANOS;
            events.accept(describeAmong(Set.of(topic.hash())));
        }
    }

    static String describe(Topic topic, String cause) {
        return "the topic " + topic.ref().label() + " can't be rewritten: " + cause;
    }

    void remove(long hash) {
        Failure last = failures.remove(hash);
        if (last != null) {
            state.topics.release(last.topic());
        }
    }

    boolean has(long hash) {
        return failures.containsKey(hash);
    }

    boolean keepsFailing(long hash) {
        Failure last = failures.get(hash);
        return last != null && last.count() > FAILURES_BY_CHANCE;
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
            if (hasGone) {
                state.topics.release(topic);
            }
            return hasGone;
        });
    }

    /** The first that is among these hashes, in words for an operator, or nothing. */
    String describeAmong(Set<Long> hashes) {
        return failures.values().stream()
                .filter(failure -> hashes.contains(failure.topic().hash()))
                .findFirst()
                .map(Failure::describe)
                .orElse("");
    }

    /** The same, of those that have failed too often for it to be chance. */
    String describeLastingAmong(Set<Long> hashes) {
        return failures.values().stream()
                .filter(failure -> failure.count() > FAILURES_BY_CHANCE
                        && hashes.contains(failure.topic().hash()))
                .limit(MOST_NAMED)
                .map(Failure::describe)
                .collect(Collectors.joining("; "));
    }
}
