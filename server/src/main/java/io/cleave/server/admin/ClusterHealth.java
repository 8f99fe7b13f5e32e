package io.cleave.server.admin;

import io.cleave.core.coordinator.state.Overview;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.health.ClusterSymptoms;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.store.health.MemberHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * All that the lease holder can find out about the cluster. The status and the metrics are both made from it, so that an
 * alert and {@code cleave status} can't disagree.
 *
 * @param confirmed whether the store has said that this process still holds the lease
 * @param copies empty if the store doesn't answer, or the count takes too long
 */
record ClusterHealth(
        Views views,
        boolean confirmed,
        Optional<CopyReport> copies,
        List<MemberHealth> storeMembers,
        Optional<String> storeObstacle,
        ClusterSymptoms symptoms) {
    /** It blocks for a few seconds at most, and throws as {@link LeaseHolder#overview} does. */
    static ClusterHealth gather(Candidate candidate, LeaseHolder leaseHolder) {
        Optional<Overview> confirmed = leaseHolder.overviewIfConfirmed();
        Overview overview = confirmed.orElseGet(leaseHolder::overviewFromMemory);
        return new ClusterHealth(
                leaseHolder.viewsOf(overview),
                confirmed.isPresent(),
                leaseHolder.countCopies(overview),
                candidate.storeMembers(),
                candidate.storeObstacle(),
                candidate.symptoms());
    }

    /** An operator takes a healthy status as leave to stop the next machine, so that one mustn't rest on an old poll. */
    StatusView statusForOperator(Candidate candidate) {
        StatusView status = status();
        return status.healthy() ? status.withProblems(MemberHealth.problems(candidate.storeMembersAfresh())) : status;
    }

    /** The problems that make it unsafe to stop another process. Any other may be what the restart is meant to mend. */
    List<String> obstaclesToRestart(Candidate candidate) {
        StatusView status = views.status();
        List<String> obstacles = new ArrayList<>(confirmed ? copyProblems() : List.of(LeaseHolder.UNCOUNTED));
        if (!status.serving()) {
            obstacles.add("not every partition is served");
        }
        HealthDiagnosis.name(
                "node",
                status.nodes().stream()
                        .filter(node -> node.live() ? !HealthDiagnosis.isHeard(node.silentMs()) : !node.draining())
                        .map(NodeView::id)
                        .toList(),
                "down or silent",
                obstacles);
        storeObstacle.ifPresent(obstacles::add);
        obstacles.addAll(MemberHealth.problems(obstacles.isEmpty() ? candidate.storeMembersAfresh() : storeMembers));
        return obstacles;
    }

    private List<String> copyProblems() {
        return copies.map(CopyReport::problems)
                .orElse(List.of(confirmed ? LeaseHolder.STILL_COUNTING : LeaseHolder.UNCOUNTED));
    }

    StatusView status() {
        StatusView status = views.status();
        return (confirmed ? status : status.unconfirmed())
                .withProblems(copyProblems())
                .withProblems(storeObstacle.stream().toList())
                .withProblems(MemberHealth.problems(storeMembers))
                .withProblems(HealthDiagnosis.ofSymptoms(symptoms))
                .withProblems(HealthDiagnosis.causesOfSlowWrites(
                        symptoms, views.overview().waits()))
                .withProblems(ZoneDiagnosis.problems(status.nodes(), storeMembers));
    }
}
