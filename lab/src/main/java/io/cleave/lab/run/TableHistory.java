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
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Predicate;

/** Follows the table in the store, commit by commit from the first, on a thread of its own. */
final class TableHistory implements AutoCloseable {
    private static final int COMMITS_AT_ONCE = 1000;
    private static final Duration WATCH = Duration.ofSeconds(1);
    private static final Duration RETRY = Duration.ofMillis(20);

    /** ZooKeeper's client takes 100 ms to report a refused connection, which is longer than a cutover. So attempts overlap. */
    private static final int STAND_INS = 4;

    /** @param splits the last record of every split that has a key, by key; the table itself forgets old ones */
    record View(Table table, Map<String, Split> splits) {}

    private final StoreSession session;
    private final TableReader reader;
    private final List<SeenCommit> seen = new ArrayList<>();
    private View view = new View(Table.UNSEEDED, Map.of());
    private Optional<Table> dealt = Optional.empty();
    private volatile boolean urgent;
    private volatile boolean closed;

    TableHistory(Config store) {
        session = new StoreSession(store);
        reader = new TableReader(session);
        Threads.start("table", this::follow);
        for (int i = 0; i < STAND_INS; i++) {
            Threads.start("table-stand-in", () -> standIn(store));
        }
    }

    StoreSession session() {
        return session;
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

    /** While this is on, a lost connection to the store is replaced at once, at the cost of many attempts. */
    void setUrgent(boolean urgent) {
        this.urgent = urgent;
    }

    private void follow() {
        while (!closed) {
            try {
                readNext(reader);
            } catch (StoreException outOfReach) {
                LockSupport.parkNanos(RETRY.toNanos());
            }
        }
    }

    /**
     * ZooKeeper's client sleeps for up to a second before it reconnects, and the coordinator may be luckier and finish a
     * whole cutover meanwhile. A new client connects without that sleep, so new ones fill the gap.
     */
    private void standIn(Config store) {
        while (!closed) {
            if (urgent && !session.isConnected()) {
                StoreSession spare = new StoreSession(store);
                try {
                    TableReader spareReader = new TableReader(spare);
                    while (!closed && !session.isConnected()) {
                        readNext(spareReader);
                    }
                } catch (StoreException outOfReach) {
                    // The next one may be given another member.
                } finally {
                    Threads.start("table-closing", spare::close);
                }
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(STAND_INS * RETRY.toNanos()));
        }
    }

    private void readNext(TableReader from) {
        long version = version();
        if (from.awaitAfter(version, WATCH)) {
            take(from.commitsAfter(version, COMMITS_AT_ONCE), LabClock.now());
        }
    }

    private synchronized long version() {
        return seen.size();
    }

    private synchronized void take(List<Commit> commits, long now) {
        for (Commit commit : commits) {
            if (commit.version() <= version()) {
                continue;
            }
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
