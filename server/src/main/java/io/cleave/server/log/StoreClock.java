package io.cleave.server.log;

import io.cleave.core.Clock;
import io.cleave.server.log.chain.ChainStore;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the store's time while the store is out of reach, by this process's monotonic clock. Thread-safe. */
final class StoreClock {
    private static final long READ_EVERY_NANOS = TimeUnit.MINUTES.toNanos(30);

    private record Reading(long storeMillis, long atNanos) {}

    private final ChainStore chains;
    private final Clock clock;
    private CompletableFuture<?> asked = CompletableFuture.completedFuture(null);
    private volatile @Nullable Reading last;

    StoreClock(ChainStore chains, Clock clock) {
        this.chains = chains;
        this.clock = clock;
    }

    /** The result never fails. */
    synchronized CompletableFuture<?> readIfDue() {
        Reading known = last;
        if (asked.isDone() && (known == null || clock.nanos() - known.atNanos() > READ_EVERY_NANOS)) {
            asked = chains.storeMillis()
                    .thenAccept(millis -> last = new Reading(millis, clock.nanos()))
                    .exceptionally(storeAway -> null);
        }
        return asked;
    }

    /** 0 until it has been read. */
    long millis() {
        Reading known = last;
        return known == null ? 0 : known.storeMillis() + TimeUnit.NANOSECONDS.toMillis(clock.nanos() - known.atNanos());
    }
}
