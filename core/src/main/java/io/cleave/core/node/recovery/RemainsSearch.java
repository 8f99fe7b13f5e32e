package io.cleave.core.node.recovery;

import io.cleave.core.Bugs;
import io.cleave.core.Futures;
import io.cleave.core.lifecycle.Losses;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.Remains;
import io.cleave.core.table.Table;
import java.io.IOException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link LogReader#remainsOf} for one process. One {@link SearchPass} runs at a time, and the partitions that are asked
 * for meanwhile share the next. Thread-safe.
 */
public final class RemainsSearch {
    private static final int MOST_IN_A_PASS = 4096;
    private static final int MOST_REMEMBERED = 2 * MOST_IN_A_PASS;

    /** Only a further loss can make a further entry lost, so a result holds until then. */
    private record Key(long hash, long life, long losses) {}

    private final LogReader logs;
    private final Supplier<CompletableFuture<Map<Long, Long>>> ends;
    private final Supplier<Table> tables;
    private final Executor background;
    /** Least recently used first. */
    private final Map<Key, Remains> found = new LinkedHashMap<>(16, 0.75f, true);
    /** Lives by hash. */
    private Map<Long, Long> wanted = new HashMap<>();

    private boolean isSearching;
    private String lastFailure = "";

    /** @param ends as {@link io.cleave.core.log.Logs#durableEnds} */
    public RemainsSearch(
            LogReader logs,
            Supplier<CompletableFuture<Map<Long, Long>>> ends,
            Supplier<Table> tables,
            Executor background) {
        this.logs = logs;
        this.ends = ends;
        this.tables = tables;
        this.background = background;
    }

    public synchronized CompletableFuture<Remains> remainsOf(long hash, long life) {
        Remains remains = found.get(new Key(hash, life, Losses.firstSettingsVersion(tables.get())));
        if (remains != null) {
            return CompletableFuture.completedFuture(remains);
        }
        if (wanted.size() < MOST_IN_A_PASS) {
            wanted.put(hash, life);
        }
        if (!isSearching) {
            isSearching = true;
            background.execute(this::search);
        }
        return CompletableFuture.failedFuture(new IOException(
                "a part of it is lost, and the logs are being searched for the records that are left" + lastFailure));
    }

    private void search() {
        long losses = Losses.firstSettingsVersion(tables.get());
        var unused = ends.get()
                .thenComposeAsync(
                        all -> {
                            Map<Long, Long> lives = takeWanted(losses);
                            return new SearchPass(logs, background, lives)
                                    .run(lives.isEmpty() ? Map.of() : all)
                                    .thenAccept(remains -> remember(lives, losses, remains));
                        },
                        background)
                .whenComplete(Bugs.guarded((done, failure) -> ended(failure)));
    }

    private synchronized Map<Long, Long> takeWanted(long losses) {
        Map<Long, Long> lives = wanted;
        wanted = new HashMap<>();
        lives.entrySet().removeIf(each -> found.containsKey(new Key(each.getKey(), each.getValue(), losses)));
        return lives;
    }

    private synchronized void remember(Map<Long, Long> lives, long losses, Map<Long, Remains> remains) {
        lives.forEach((hash, life) -> found.put(new Key(hash, life, losses), remains.get(hash)));
        while (found.size() > MOST_REMEMBERED) {
            found.remove(found.keySet().iterator().next());
        }
    }

    /** Whoever is still waiting asks again, which begins the next pass. */
    private synchronized void ended(@Nullable Throwable failure) {
        isSearching = false;
        lastFailure = failure == null ? "" : " (" + Futures.messageOf(failure) + ")";
    }
}
