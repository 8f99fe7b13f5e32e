package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Nine machines with one node each. Node n is in zone n % 3. */
class ZoneTest {
    private final ScriptedCluster stage = inZones(3, FormatLevel.THIRD);

    @Test
    void aSilentZoneIsOneFailure() {
        silence(stage, 0, 3, 6);
        stage.run(1200);

        assertThat(stage.down()).containsExactly(0, 3, 6);
        assertThat(stage.table.partitions())
                .noneMatch(partition -> partition.owner().node() % 3 == 0);
    }

    @Test
    void twoSilentZonesKeepTheirGrace() {
        silence(stage, 0, 3, 6, 1, 4, 7);
        stage.run(10_000);

        assertThat(stage.down()).isEmpty();
    }

    @Test
    void soDoesOneZoneOfTwoWhoseLogsCouldNotBeClosed() {
        ScriptedCluster halves = inZones(2, FormatLevel.THIRD);
        silence(halves, 1, 3, 5, 7);
        halves.run(10_000);

        assertThat(halves.down()).isEmpty();
    }

    @Test
    void aNewTermDoesNotWaitForTheZoneThatWentWithTheLastHolder() {
        stage.replaceCoordinator();
        silence(stage, 0, 3, 6);
        List.of(0, 3, 6).forEach(stage::vanish);
        stage.run(300);

        assertThat(stage.table.partitions())
                .noneMatch(partition -> partition.owner().node() % 3 == 0);
    }

    @Test
    void aBusyNodesFollowerAndHeirsAreInOtherZonesThoughItsOwnIsIdler() {
        stage.table.partitions().stream()
                .filter(partition -> partition.owner().node() % 3 != 0)
                .forEach(partition -> stage.heat.put(partition.id(), 100.0));
        long hot = stage.ownedBy(0).get(0).id();
        stage.heat.put(hot, 40_000.0);
        stage.runUntil(() -> stage.nodes.stream().anyMatch(node -> node.following.node() == 0));
        silence(stage, 0);
        stage.run(2200);

        assertThat(stage.partition(hot).owner().node() % 3).isNotZero();
    }

    @Test
    void zonesEnterTheTableOnlyAtLevelThreeAndThenWithoutARestart() {
        ScriptedCluster old = inZones(3, FormatLevel.SECOND);
        Incarnation first = old.member(1).incarnation();
        old.receive(new Control.InZone(first, "z1"));
        old.run(2000);
        assertThat(old.table.zoneOf(1)).isEmpty();

        old.run(20_000);
        old.ask(new OperatorRequest.RaiseFormatLevel(FormatLevel.THIRD, "ada"));
        old.receive(new Control.InZone(first, "z1"));
        old.run(2000);

        assertThat(old.table.zoneOf(1)).isEqualTo("z1");
        assertThat(old.table.isLive(first)).isTrue();
    }

    private static ScriptedCluster inZones(int zones, int formatLevel) {
        return new ScriptedCluster(
                IntStream.range(0, 9)
                        .mapToObj(id -> new ScriptedCluster.Actor(id, Address.ANY_DISK, "m" + id, "z" + id % zones))
                        .toList(),
                36,
                formatLevel);
    }

    private static void silence(ScriptedCluster cluster, int... nodes) {
        for (int node : nodes) {
            cluster.nodes.get(node).silent = true;
        }
    }
}
