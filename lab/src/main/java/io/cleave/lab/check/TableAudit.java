package io.cleave.lab.check;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SeenCommit;
import java.math.BigInteger;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Checks the table's history on a model of its own, so that a mistake in the server's rules isn't repeated here. */
final class TableAudit {
    private final Violations violations;

    /** The last hash of each partition, by its first. */
    private final TreeMap<Long, Long> ring = new TreeMap<>();

    private long version;
    private long ringVersion;
    private long fence;
    private long leaderFence = -1;

    private TableAudit(Violations violations) {
        this.violations = violations;
    }

    static void run(RunRecord run, Violations violations) {
        TableAudit audit = new TableAudit(violations);
        run.commits().stream().map(SeenCommit::commit).forEach(audit::follow);
        audit.compare(run.commits().stream().map(SeenCommit::commit).toList(), run.commitsAtEnd());
    }

    private void follow(Commit commit) {
        if (commit.version() != version + 1) {
            report(
                    commit.version() <= version ? Violation.VERSION_WENT_BACK : Violation.TABLE_REWRITTEN,
                    commit,
                    "follows version " + version);
        }
        if (commit.ringVersion() < ringVersion) {
            report(
                    Violation.VERSION_WENT_BACK,
                    commit,
                    "takes the ring from version %d to %d".formatted(ringVersion, commit.ringVersion()));
        }
        if (commit.fence() < fence) {
            report(Violation.FENCE_WENT_BACK, commit, "has fence %d after %d".formatted(commit.fence(), fence));
        }
        version = commit.version();
        ringVersion = commit.ringVersion();
        fence = commit.fence();
        boolean rerouted = false;
        for (Change change : commit.changes()) {
            if (change instanceof Change.Seed seed) {
                seed(commit, seed);
            } else if (change instanceof Change.Lead lead) {
                lead(commit, lead.leader().fence());
            } else if (change instanceof Change.PutPartition put) {
                put(put.partition().range().first(), put.partition().range().last());
                rerouted = true;
            }
        }
        if (rerouted) {
            checkCoverage(commit);
        }
    }

    private void seed(Commit commit, Change.Seed seed) {
        if (!ring.isEmpty()) {
            report(Violation.SEEDED_TWICE, commit, "seeds cluster " + seed.clusterId() + " over an existing ring");
        }
        ring.clear();
        BigInteger hashes = BigInteger.ONE.shiftLeft(Long.SIZE).subtract(BigInteger.ONE);
        long width = hashes.divide(BigInteger.valueOf(seed.partitions())).longValue();
        for (int i = 0; i < seed.partitions(); i++) {
            long first = Long.MIN_VALUE + i * width;
            ring.put(first, i + 1 == seed.partitions() ? Long.MAX_VALUE : first + width - 1);
        }
    }

    private void lead(Commit commit, long newFence) {
        if (newFence <= leaderFence) {
            report(
                    Violation.FENCE_WENT_BACK,
                    commit,
                    "names a leader with fence %d after one with %d".formatted(newFence, leaderFence));
        }
        leaderFence = newFence;
    }

    /** A partition replaces all that it touches, so one that overlaps another in part shows as a gap beside it. */
    private void put(long first, long last) {
        Map.Entry<Long, Long> before = ring.lowerEntry(first);
        if (before != null && before.getValue() >= first) {
            ring.remove(before.getKey());
        }
        ring.subMap(first, true, last, true).clear();
        ring.put(first, last);
    }

    private void checkCoverage(Commit commit) {
        long next = Long.MIN_VALUE;
        for (Map.Entry<Long, Long> partition : ring.entrySet()) {
            if (partition.getKey() != next) {
                reportGap(commit, next);
                return;
            }
            next = partition.getValue() + 1;
        }
        if (next != Long.MIN_VALUE) {
            reportGap(commit, next);
        }
    }

    private void reportGap(Commit commit, long hash) {
        report(
                Violation.RING_GAP_OR_OVERLAP,
                commit,
                "leaves hash " + HashRange.format(hash) + " without exactly one partition");
    }

    private void compare(List<Commit> followed, List<Commit> atEnd) {
        for (int i = 0; i < followed.size() && !atEnd.isEmpty(); i++) {
            Commit commit = followed.get(i);
            if (i >= atEnd.size()) {
                report(
                        Violation.VERSION_WENT_BACK,
                        commit,
                        "was gone at the end, when the table had " + atEnd.size() + " versions");
                return;
            }
            if (!atEnd.get(i).equals(commit)) {
                report(
                        i == 0 ? Violation.SEEDED_TWICE : Violation.TABLE_REWRITTEN,
                        commit,
                        "had been replaced at the end by " + describe(atEnd.get(i)));
                return;
            }
        }
    }

    private void report(Violation kind, Commit commit, String what) {
        violations.add(kind, () -> describe(commit) + " " + what);
    }

    private static String describe(Commit commit) {
        return "table version %d (%s, by %s)".formatted(commit.version(), commit.why(), commit.who());
    }
}
