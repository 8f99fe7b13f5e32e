package io.cleave.core.coordinator.failover;

import io.cleave.core.Bugs;
import io.cleave.core.coordinator.state.Pacing;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/** Has every evicted incarnation's log fenced and closed, and keeps trying until it is. */
public final class LogClosings {
    private static final int AT_ONCE = 64;
    private static final long RETRY_MS = 100;
    private static final long GIVE_UP_ATTEMPT_MS = 20_000;

    private static final class Closing {
        final long evictedAt;
        long nextAttemptAt;
        int attempt;
        boolean underWay;
        boolean closed;
        long tookMs;
        String obstacle = "";

        Closing(long now) {
            evictedAt = now;
            nextAttemptAt = now;
        }
    }

    private final Pacing pacing;
    private final TermClock time;
    private final LogEnds logs;
    private final Executor thread;
    private final Map<Incarnation, Closing> closings = new LinkedHashMap<>();
    private final Set<Closing> unfinished = new HashSet<>();

    public LogClosings(TermClock time, LogEnds logs, Executor thread) {
        this.time = time;
        pacing = new Pacing(time);
        this.logs = logs;
        this.thread = thread;
    }

    public void follow(Table table) {
        closings.keySet().retainAll(new HashSet<>(table.evicted()));
        table.evicted().forEach(evicted -> closings.computeIfAbsent(evicted, key -> new Closing(time.now())));
        unfinished.clear();
        closings.values().stream().filter(closing -> !closing.closed).forEach(unfinished::add);
        attemptOverdue();
    }

    public void tick() {
        if (pacing.isDue()) {
            attemptOverdue();
        }
    }

    /** The longest overdue go first, so that logs which can't be closed yet don't keep the others waiting. */
    private void attemptOverdue() {
        pacing.visited(closings.size());
        long underWay = closings.values().stream()
                .filter(closing -> closing.underWay && closing.nextAttemptAt > time.now())
                .count();
        closings.entrySet().stream()
                .filter(entry -> !entry.getValue().closed && entry.getValue().nextAttemptAt <= time.now())
                .sorted(Comparator.comparingLong(entry -> entry.getValue().nextAttemptAt))
                .limit(Math.max(0, AT_ONCE - underWay))
                .toList()
                .forEach(entry -> attempt(entry.getKey(), entry.getValue()));
    }

    public boolean areAllClosed() {
        return unfinished.isEmpty();
    }

    boolean isClosed(Incarnation evicted) {
        Closing closing = closings.get(evicted);
        return closing != null && closing.closed;
    }

    long evictedForMs(Incarnation evicted) {
        Closing closing = closings.get(evicted);
        return closing == null ? 0 : time.since(closing.evictedAt);
    }

    /** From the eviction until the log was closed. */
    long tookMs(Incarnation closed) {
        return Objects.requireNonNull(closings.get(closed)).tookMs;
    }

    /** Why the last attempt failed. */
    Optional<String> obstacle(Incarnation evicted) {
        return Optional.ofNullable(closings.get(evicted))
                .map(closing -> closing.obstacle)
                .filter(why -> !why.isEmpty());
    }

    private void attempt(Incarnation evicted, Closing closing) {
        int attempt = ++closing.attempt;
        closing.underWay = true;
        closing.nextAttemptAt = time.now() + GIVE_UP_ATTEMPT_MS;
        logs.close(evicted.logId())
                .whenComplete(
                        Bugs.guarded((entries, failure) -> thread.execute(() -> ended(closing, attempt, failure))));
    }

    private void ended(Closing closing, int attempt, @Nullable Throwable failure) {
        if (failure == null) {
            closing.tookMs = closing.closed ? closing.tookMs : time.since(closing.evictedAt);
            closing.closed = true;
            unfinished.remove(closing);
            closing.underWay = false;
        } else if (attempt == closing.attempt) {
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            closing.obstacle = cause == null ? "" : String.valueOf(cause.getMessage());
            closing.underWay = false;
            closing.nextAttemptAt = time.now() + RETRY_MS * Math.min(attempt, 5);
        }
    }
}
