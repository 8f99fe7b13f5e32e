package io.cleave.core.coordinator.membership;

import io.cleave.core.Bugs;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a node that has come back with another disk waiting until the logs have no objection. The logs' answer rests on
 * which disks the table lists, so it admits one node, and the next needs a new answer.
 */
public final class DiskAdmission {
    /** An answer costs a read of every chain. */
    private static final long ASK_AGAIN_MS = 2_000;

    private static final String UNANSWERED = "has another disk than before, and the logs' copies are being checked";

    private record Question(Map<Integer, Long> listedDisks, List<NodeInfo> applicants, Set<Integer> awaited) {}

    /** A node's wish to replace the disk that the table lists. It outlasts restarts, whatever disk each one brings. */
    private record Replacement(int node, long listedDisk) {}

    private final Map<Replacement, Long> lastSeenAt = new HashMap<>();
    private final TermClock time;
    private final Duration grace;
    private final FailureDetector failureDetector;
    private final LogEnds logs;
    private final Executor thread;
    private @Nullable Question asked;
    private long askedAt;
    private long lastAppliedAt;
    private boolean answered;
    private Map<Integer, String> objections = Map.of();

    public DiskAdmission(
            TermClock time, Duration grace, FailureDetector failureDetector, LogEnds logs, Executor thread) {
        this.time = time;
        this.grace = grace;
        this.failureDetector = failureDetector;
        this.logs = logs;
        this.thread = thread;
    }

    static boolean changesDisk(NodeInfo applicant, Table table) {
        Member listed = table.member(applicant.id());
        return listed != null && listed.info().disk() != applicant.disk();
    }

    /** Takes every applicant that {@link #changesDisk}, and returns the one that may join now. */
    Optional<NodeInfo> next(Table table, List<NodeInfo> applicants) {
        if (applicants.isEmpty()) {
            asked = null;
            lastSeenAt.clear();
            objections = Map.of();
            return Optional.empty();
        }
        Map<Integer, Long> disks = new HashMap<>();
        table.members().forEach(member -> disks.put(member.id(), member.info().disk()));
        lastSeenAt.values().removeIf(then -> time.since(then) > grace.toMillis());
        for (NodeInfo applicant : applicants) {
            Replacement replacement = new Replacement(applicant.id(), disks.getOrDefault(applicant.id(), 0L));
            if (lastSeenAt.put(replacement, time.now()) == null) {
                lastAppliedAt = time.now();
            }
        }
        Question question = new Question(disks, applicants, awaited(table));
        if (!question.equals(asked) || time.since(askedAt) > ASK_AGAIN_MS) {
            ask(question, table);
        }
        return applicants.stream()
                .filter(applicant -> answered && !objections.containsKey(applicant.id()))
                .findFirst();
    }

    /** A phrase that follows the node's name. */
    String objectionTo(int node) {
        return objections.getOrDefault(node, UNANSWERED);
    }

    /** A node that is merely restarting will soon show which disk it has. One that stays away mustn't hold others up for good. */
    private Set<Integer> awaited(Table table) {
        return time.since(lastAppliedAt) > grace.toMillis()
                ? Set.of()
                : table.members().stream()
                        .filter(member -> !failureDetector.isHeard(member.incarnation()))
                        .map(Member::id)
                        .collect(Collectors.toSet());
    }

    private void ask(Question question, Table table) {
        answered &= question.equals(asked);
        asked = question;
        askedAt = time.now();
        var unused = logs.objectionsToDisks(table, question.applicants(), question.awaited())
                .thenAccept(found -> thread.execute(() -> {
                    if (question.equals(asked)) {
                        objections = found;
                        answered = true;
                    }
                }))
                .exceptionally(Bugs::report);
    }
}
