package io.cleave.server.store;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * How far a process may believe the store that it is connected to. Any new connection may be to a store that has gone
 * back, so each begins a new round, and a finding counts only in the round in which its check began. Thread-safe.
 */
public final class StoreTrust {
    /** Less than callers wait, so that they fail with the reason. */
    private static final Duration MAX_WAIT = Duration.ofMillis(1500);

    public enum Level {
        /** The store is known or suspected not to be the true one. */
        REFUSED,
        UNCHECKED,
        /** It has all that this process remembers, so it may be read. */
        CHECKED,
        /** It also has all that enough nodes remember, so it may be changed. */
        CONFIRMED
    }

    private final Map<CompletableFuture<Void>, Level> waiting = new HashMap<>();
    private volatile Level level = Level.CONFIRMED;
    private volatile String why = "";
    private volatile StoreRecord.@Nullable Stored checkedRecord;
    private boolean verified;
    private long round;
    private Runnable onDoubt = () -> {};
    private volatile Runnable onDismissal = () -> {};

    /** Until this is called the store is believed, as a tool does. The listener hears of each new round. */
    public synchronized void requireChecks(Runnable listener) {
        verified = true;
        onDoubt = listener;
        doubt();
    }

    /** @param stop returns once this process will acknowledge nothing more */
    public void onDismissal(Runnable stop) {
        onDismissal = stop;
    }

    /** The epoch is about to end. It blocks. */
    public void dismiss() {
        onDismissal.run();
    }

    /** Begins a new round. A refusal stands until a check lifts it. */
    public synchronized void doubt() {
        round++;
        if (verified && level != Level.REFUSED) {
            level = Level.UNCHECKED;
            why = "the store hasn't answered, or hasn't been checked yet";
        }
        onDoubt.run();
    }

    public synchronized long round() {
        return round;
    }

    /** @param obstacle what stands in the way of the next level, as a sentence for an operator */
    public void found(long inRound, Level finding, String obstacle) {
        List<CompletableFuture<Void>> ready = new ArrayList<>();
        synchronized (this) {
            if (inRound != round) {
                return;
            }
            why = obstacle;
            level = finding;
            waiting.forEach((waiter, needed) -> {
                if (isAtLeast(needed)) {
                    ready.add(waiter);
                }
            });
        }
        ready.forEach(waiter -> waiter.complete(null));
    }

    /** To be called by a check that finds nothing wrong, before it says so. */
    public void checked(StoreRecord.Stored record) {
        checkedRecord = record;
    }

    public boolean wasEverChecked() {
        return checkedRecord != null;
    }

    Optional<StoreRecord.Stored> checkedRecord() {
        return Optional.ofNullable(checkedRecord);
    }

    /** The first table version of the epoch that the store was last found in. 0 in the first epoch, and before any check. */
    public long epochBeganAt() {
        return checkedRecord().map(record -> record.value().epochBeganAt()).orElse(0L);
    }

    public boolean isAtLeast(Level needed) {
        return level.compareTo(needed) >= 0;
    }

    public Optional<String> refusal() {
        return level == Level.REFUSED ? Optional.of(why) : Optional.empty();
    }

    /** What a check found in the way of using the store, if anything. */
    public Optional<String> obstacle() {
        return level == Level.REFUSED || level == Level.CHECKED ? Optional.of(why) : Optional.empty();
    }

    /** Fails with a {@link StoreException} unless that level is reached soon. */
    public CompletableFuture<Void> reached(Level needed) {
        CompletableFuture<Void> waiter = new CompletableFuture<>();
        synchronized (this) {
            if (isAtLeast(needed)) {
                return CompletableFuture.completedFuture(null);
            }
            if (level == Level.REFUSED) {
                return CompletableFuture.failedFuture(new StoreException(why));
            }
            waiting.put(waiter, needed);
        }
        return waiter.orTimeout(MAX_WAIT.toMillis(), TimeUnit.MILLISECONDS).handle((done, timeout) -> {
            forget(waiter);
            if (timeout != null) {
                throw new StoreException(why);
            }
            return null;
        });
    }

    /** Blocks briefly, and says whether that level has been reached. */
    public boolean await(Level needed) {
        return reached(needed).handle((done, failure) -> failure == null).join();
    }

    private synchronized void forget(CompletableFuture<Void> waiter) {
        waiting.remove(waiter);
    }
}
