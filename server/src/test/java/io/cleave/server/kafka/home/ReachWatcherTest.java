package io.cleave.server.kafka.home;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.server.kafka.home.ReachWatcher.Fitness;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** When a home, which is node 0, sends its clients away. */
class ReachWatcherTest {
    private static final Address THERE = new Address("there", 1);
    private static final List<Member> NODES = IntStream.range(0, 40)
            .mapToObj(
                    id -> new Member(new NodeInfo(id, "", THERE, THERE, THERE), 0, new Incarnation(id, 1), true, false))
            .toList();

    private Set<Integer> unreached = Set.of();
    private boolean othersReachAll = true;
    private long nanos;
    private int size = 4;
    private final ReachWatcher watcher = new ReachWatcher(
            0,
            () -> nanos,
            node -> completedFuture(!unreached.contains(node.id())),
            (other, node) -> completedFuture(othersReachAll));

    @Test
    void oneThatIsCutOffIsUnfitUntilTheCutEnds() {
        unreached = Set.of(1, 2, 3);
        assertThat(after(Reach.PATIENCE).isCutOff()).isTrue();

        unreached = Set.of();
        assertThat(after(Duration.ZERO).isFit()).isTrue();
    }

    @Test
    void oneThatHasLostANodeGivesWayOnlyToOneThatReachesIt() {
        unreached = Set.of(2);
        othersReachAll = false;
        assertThat(after(Reach.PATIENCE.multipliedBy(3)).isFit()).isTrue();

        othersReachAll = true;
        Fitness found = after(Duration.ZERO);

        assertThat(found.isCutOff()).isFalse();
        assertThat(found.better().orElseThrow().id()).isIn(1, 3);
    }

    @Test
    void neitherAFailoverNorAPauseSendsClientsAway() {
        unreached = Set.of(1, 2, 3);
        assertThat(after(Reach.PATIENCE.minusSeconds(1)).isFit()).isTrue();
        unreached = Set.of();
        after(Duration.ZERO);

        unreached = Set.of(1, 2, 3);
        after(Duration.ZERO);
        nanos += Duration.ofMinutes(1).toNanos();
        assertThat(after(Duration.ZERO).isFit()).isTrue();
    }

    @Test
    void inALargeClusterACutToAnyOneNodeIsFound() {
        size = NODES.size();
        for (int node = 1; node < size; node++) {
            unreached = Set.of(node);

            assertThat(after(Reach.PATIENCE.plusSeconds(4)).better())
                    .as("node %d", node)
                    .isPresent();
        }
    }

    /** With a check now, and then one a second. */
    private Fitness after(Duration time) {
        for (long left = time.toSeconds(); left > 0; left--) {
            watcher.check(NODES.subList(0, size)).join();
            nanos += Duration.ofSeconds(1).toNanos();
        }
        return watcher.check(NODES.subList(0, size)).join();
    }
}
