package io.cleave.server.admin;

import io.cleave.core.table.Commit;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.http.HttpCall;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.Supplier;

/** The table's newest commits, read from the store. Any candidate can answer, with or without the lease.
 * An open console asks every few seconds, so each commit is read only once. */
final class History {
    private static final int PAGE = 250;
    private static final int MAX_READ = 10_000;
    private static final int MAX_SHOWN = 1000;

    /** What has been read, by version. A new epoch may use versions again. */
    private record Known(long tableEpoch, NavigableMap<Long, CommitView> commits) {}

    private final Candidate candidate;
    private Known known = new Known(0, new ConcurrentSkipListMap<>());

    History(Candidate candidate) {
        this.candidate = candidate;
    }

    List<CommitView> newest(HttpCall call) {
        long limit = Math.min(MAX_SHOWN, HttpCall.number(call.parameter("limit").orElse("50"), "the limit"));
        boolean all = call.parameter("all").orElse("false").equals("true");
        long newest = fromStore(candidate::committedVersion);
        NavigableMap<Long, CommitView> commits = knownUpTo(newest);
        Deque<CommitView> found = new ArrayDeque<>();
        for (long last = newest; last > Math.max(0, newest - MAX_READ) && found.size() < limit; last -= PAGE) {
            for (CommitView commit : page(Math.max(0, last - PAGE), last, commits)
                    .descendingMap()
                    .values()) {
                if (found.size() < limit && (all || !commit.why().startsWith(Commit.NOTED))) {
                    found.addFirst(commit);
                }
            }
        }
        return List.copyOf(found);
    }

    private synchronized NavigableMap<Long, CommitView> knownUpTo(long newest) {
        long tableEpoch = candidate.table().tableEpoch();
        if (known.tableEpoch() != tableEpoch) {
            known = new Known(tableEpoch, new ConcurrentSkipListMap<>());
        }
        known.commits().headMap(newest - MAX_READ, true).clear();
        return known.commits();
    }

    private NavigableMap<Long, CommitView> page(long after, long last, NavigableMap<Long, CommitView> commits) {
        long knownTo = after;
        while (knownTo < last && commits.containsKey(knownTo + 1)) {
            knownTo++;
        }
        for (Commit commit : knownTo < last ? read(knownTo, (int) (last - knownTo)) : List.<Commit>of()) {
            commits.put(
                    commit.version(),
                    new CommitView(
                            commit.version(),
                            commit.ringVersion(),
                            commit.fence(),
                            commit.atMs(),
                            commit.who(),
                            commit.why(),
                            commit.changes().size()));
        }
        return commits.subMap(after, false, last, true);
    }

    private List<Commit> read(long after, int limit) {
        return fromStore(() -> candidate.commitsAfter(after, limit));
    }

    private static <T> T fromStore(Supplier<T> read) {
        try {
            return read.get();
        } catch (RuntimeException e) {
            throw AdminException.unavailable("the history is in the store, which doesn't answer: " + e.getMessage());
        }
    }
}
