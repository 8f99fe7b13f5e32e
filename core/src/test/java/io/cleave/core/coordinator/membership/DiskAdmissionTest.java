package io.cleave.core.coordinator.membership;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.log.LogEnds;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** Node 2 is away for good, and the logs object to new disks for as long as it is awaited. */
class DiskAdmissionTest implements Clock, LogEnds {
    private static final int GRACE_SECONDS = 10;
    private static final CoordinatorSettings SETTINGS =
            new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(GRACE_SECONDS), Duration.ofMinutes(1), 3);

    private long nanos;
    private final Table table = threeNodes();
    private final TermClock time = new TermClock(this);
    private final DiskAdmission admission = new DiskAdmission(
            time,
            SETTINGS.grace(),
            new FailureDetector(SETTINGS, time, new SurgeDetector(SETTINGS, time), table),
            this,
            Runnable::run);

    @Test
    void aNeighbourThatKeepsRestartingWithNewDisksDoesNotProlongTheWait() {
        assertThat(secondsUntilOneIsAdmitted(second ->
                        second % 3 == 2 ? List.of(info(0, 7)) : List.of(info(0, 7), info(1, 10 + second / 3))))
                .isEqualTo(GRACE_SECONDS);
    }

    @Test
    void aNodeThatAppliesLaterGetsItsWholeWait() {
        assertThat(secondsUntilOneIsAdmitted(
                        second -> second < 6 ? List.of(info(0, 7)) : List.of(info(0, 7), info(1, 8))))
                .isEqualTo(6 + GRACE_SECONDS);
    }

    private int secondsUntilOneIsAdmitted(IntFunction<List<NodeInfo>> applicantsBySecond) {
        int tenths = 0;
        for (Optional<NodeInfo> next = Optional.empty(); next.isEmpty() && tenths < 1000; tenths++) {
            next = admission.next(table, applicantsBySecond.apply(tenths / 10));
            nanos += 100_000_000;
            time.tick();
        }
        return tenths / 10;
    }

    private static Table threeNodes() {
        Address leader = new Address("leader", 0);
        List<Change> changes = new ArrayList<>(
                List.of(new Change.Seed("disks", 1), new Change.Lead(new Leader(1, "", leader, leader))));
        for (int node = 0; node < 3; node++) {
            changes.add(new Change.PutMember(new Member(info(node, 1), 0, new Incarnation(node, 1), true, false)));
        }
        return Table.UNSEEDED.apply(new Commit(1, 1, 1, 1, 0, "", "", changes));
    }

    private static NodeInfo info(int node, long disk) {
        Address address = new Address("node", node).onDisk(disk);
        return new NodeInfo(node, "", address, address, address);
    }

    @Override
    public CompletableFuture<Map<Integer, String>> objectionsToDisks(
            Table listed, List<NodeInfo> applicants, Set<Integer> awaited) {
        return CompletableFuture.completedFuture(applicants.stream()
                .filter(applicant -> awaited.contains(2))
                .collect(Collectors.toMap(NodeInfo::id, applicant -> "node 2 is away")));
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / 1_000_000;
    }
}
