package io.cleave.core.gossip;

import io.cleave.core.table.Commit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** The consecutive commits that led to a follower's table, as many as are cheaper to send than the table itself. */
public final class RecentCommits {
    private static final int MAX_COMMITS = 256;
    private static final int CHANGES_IN_ANY_TABLE = 4096;

    private final Deque<Commit> commits = new ArrayDeque<>();
    private int changes;

    public void add(Commit commit, int rowsInTable) {
        if (!commits.isEmpty() && commits.getLast().version() + 1 != commit.version()) {
            clear();
        }
        commits.addLast(commit);
        changes += commit.changes().size();
        while (commits.size() > MAX_COMMITS || changes > Math.max(CHANGES_IN_ANY_TABLE, rowsInTable)) {
            changes -= commits.removeFirst().changes().size();
        }
    }

    void clear() {
        commits.clear();
        changes = 0;
    }

    /** All that follow {@code version}, or none if the first of them is forgotten. */
    public List<Commit> after(long version) {
        if (commits.isEmpty() || commits.getFirst().version() > version + 1) {
            return List.of();
        }
        return commits.stream().filter(commit -> commit.version() > version).toList();
    }
}
