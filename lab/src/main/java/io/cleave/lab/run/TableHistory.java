package io.cleave.lab.run;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord.SeenCommit;
import io.cleave.lab.os.Threads;
import io.cleave.server.config.Config;
import io.cleave.server.store.StoreException;
import io.cleave.server.store.StoreSession;
import io.cleave.server.store.TableReader;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Follows the table in the store, commit by commit from the first, on a thread of its own. */
final class TableHistory implements AutoCloseable {
    private static final int COMMITS_AT_ONCE = 1000;
    private static final Duration WATCH = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofMillis(20);

    /** @param splits the last record of every split that has a key, by key; the table itself forgets old ones */
    record View(Table table, Map<String, Split> splits) {}

    private final StoreSession session;
    private final TableReader reader;
    private final List<SeenCommit> seen = new ArrayList<>();
    private View view = new View(Table.UNSEEDED, Map.of());
    private Optional<Table> dealt = Optional.empty();
    private volatile boolean closed;

    TableHistory(Config store) {
        session = new StoreSession(store);
        reader = new TableReader(session);
        Threads.start("table", this::follow);
    }

    synchronized View view() {
        return view;
    }

    synchronized List<SeenCommit> commits() {
        return List.copyOf(seen);
    }

    /** The first view that passes the test, or the current one if the {@link LabClock} reaches {@code deadline}. */
    synchronized View await(Predicate<View> test, long deadline) throws InterruptedException {
        while (!test.test(view) && LabClock.now() < deadline) {
            TimeUnit.MICROSECONDS.timedWait(this, deadline - LabClock.now());
        }
        return view;
    }

    /** The first table in which every partition had an owner, which is the same one whoever asks, and whenever. */
    synchronized Optional<Table> awaitDealt(long deadline) throws InterruptedException {
        await(unused -> dealt.isPresent(), deadline);
        return dealt;
    }

    /** The whole history as the store tells it now, or nothing if it can't be read. */
    List<Commit> readAfresh() {
        try {
            return reader.commitsAfter(0, Integer.MAX_VALUE);
        } catch (StoreException e) {
            return List.of();
        }
    }

    private void follow() {
        long version = 0;
        while (!closed) {
            try {
                if (reader.awaitAfter(version, WATCH)) {
                    List<Commit> commits = reader.commitsAfter(version, COMMITS_AT_ONCE);
                    version += commits.size();
                    take(commits, LabClock.now());
                }
            } catch (StoreException outOfReach) {
                LockSupport.parkNanos(RETRY.toNanos());
            }
        }
    }

    private synchronized void take(List<Commit> commits, long now) {
        for (Commit commit : commits) {
            seen.add(new SeenCommit(commit, now));
            try {
                view = after(commit);
                if (dealt.isEmpty()
                        && view.table().partitions().stream()
                                .noneMatch(partition -> partition.owner().equals(Incarnation.NONE))) {
                    dealt = Optional.of(view.table());
                }
            } catch (IllegalStateException illegal) {
                // The view ends here, but the record goes on, so that the checker can say what was wrong.
            }
        }
        notifyAll();
    }

    private View after(Commit commit) {
        Map<String, Split> splits = new HashMap<>(view.splits());
        for (Change change : commit.changes()) {
            if (change instanceof Change.PutSplit put
                    && !put.split().terms().key().isEmpty()) {
                splits.put(put.split().terms().key(), put.split());
            }
        }
        return new View(view.table().apply(commit), splits);
    }

    @Override
    public void close() {
        closed = true;
        session.close();
    }
}
