package io.cleave.server.kafka.fetch;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.core.Bugs;
import io.cleave.core.log.LogReader;
import io.cleave.core.topic.TopicView;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;

/**
 * Where partitions start, for Fetch responses. Finding that out may take reads, which no fetch waits for, so it is
 * remembered for a while. A deletion of records shows at once, and expiry up to that much later. Thread-safe.
 */
public final class LowWatermarks {
    static final long UNKNOWN = -1;

    private static final Duration MAX_AGE = Duration.ofSeconds(30);
    private static final int HEAP_SHARE = 64;
    private static final int ENTRY_BYTES = 160;
    private static final int MAX_SEARCHES = 64;

    /** It says nothing about another topic of that name, or about an earlier moment. */
    private record Known(long life, long start, long end, long deletedBefore) {
        boolean appliesTo(TopicView view) {
            return view.life() == life && view.end() >= end && view.deletedBefore() >= deletedBefore;
        }
    }

    private final LogReader logs;
    private final Semaphore searches = new Semaphore(MAX_SEARCHES);
    private final Cache<Long, Known> known = CacheBuilder.newBuilder()
            .maximumSize(Runtime.getRuntime().maxMemory() / HEAP_SHARE / ENTRY_BYTES)
            .expireAfterWrite(MAX_AGE)
            .build();

    public LowWatermarks(LogReader logs) {
        this.logs = logs;
    }

    /** {@link #UNKNOWN} while it is being found. */
    long of(long hash, TopicView view) {
        if (view.deletedBefore() == view.end()) {
            return view.end();
        }
        Known found = known.getIfPresent(hash);
        if (found == null || !found.appliesTo(view)) {
            search(hash, view);
            found = known.getIfPresent(hash);
        }
        return found != null && found.appliesTo(view) ? Math.max(found.start(), view.deletedBefore()) : UNKNOWN;
    }

    private void search(long hash, TopicView view) {
        if (searches.tryAcquire()) {
            var unused = CompletableFuture.completedFuture(logs)
                    .thenCompose(view::start)
                    .whenComplete(Bugs.guarded((start, failure) -> {
                        searches.release();
                        if (failure == null) {
                            known.put(hash, new Known(view.life(), start, view.end(), view.deletedBefore()));
                        }
                    }));
        }
    }
}
