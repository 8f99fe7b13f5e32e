package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Incarnation;
import org.junit.jupiter.api.Test;

class FollowerPlannerTest {
    private final ScriptedCluster stage = new ScriptedCluster();
    private final Incarnation writer = stage.partition(0).owner();

    FollowerPlannerTest() {
        stage.heat.put(0L, 40_000.0);
        stage.run(3000);
    }

    @Test
    void aBusyNodeGetsOneFollowerOnAnotherMachine() {
        assertThat(stage.nodes)
                .filteredOn(node -> !node.following.equals(Incarnation.NONE))
                .singleElement()
                .satisfies(node -> assertThat(node.info.machine())
                        .isNotEqualTo(stage.node(writer).info.machine()));
    }

    @Test
    void theFollowerInheritsThoughItIsNotTheLightestAndTheLeaseHolderIsNew() {
        int follower = follower();
        stage.heat.put(stage.ownedBy(follower).get(0).id(), 3000.0);
        stage.run(1500);

        stage.node(writer).silent = true;
        stage.replaceCoordinator();
        stage.vanish(writer.node());
        stage.run(300);

        assertThat(stage.partition(0).owner().node()).isEqualTo(follower);
    }

    @Test
    void aSplitGoesToTheFollower() {
        int follower = follower();

        assertThat(stage.split(0).moving())
                .allMatch(child -> child.destination().node() == follower);
    }

    @Test
    void aFollowerThatHasBecomeBusyIsReplaced() {
        int first = follower();
        stage.ownedBy(first).forEach(partition -> stage.heat.put(partition.id(), 4000.0));
        stage.run(2500);

        assertThat(follower()).isNotEqualTo(first);
    }

    @Test
    void followingEndsWithTheLoad() {
        stage.heat.clear();
        stage.run(1500);

        assertThat(stage.nodes).allMatch(node -> node.following.equals(Incarnation.NONE));
    }

    @Test
    void nobodyFollowsWhereAllAreBusy() {
        stage.table.partitions().forEach(partition -> stage.heat.put(partition.id(), 10_000.0));
        stage.run(3000);

        assertThat(stage.nodes).allMatch(node -> node.following.equals(Incarnation.NONE));
    }

    @Test
    void aBusyNodeThatStallsForAMomentIsNotTakenForAQuietOne() {
        stage.table.partitions().forEach(partition -> stage.heat.put(partition.id(), 10_000.0));
        stage.run(60_000);
        stage.ownedBy(1).forEach(partition -> stage.heat.remove(partition.id()));
        stage.run(2500);

        assertThat(stage.nodes).allMatch(node -> node.following.equals(Incarnation.NONE));
    }

    private int follower() {
        return stage.nodes.stream()
                .filter(node -> node.following.equals(writer))
                .findFirst()
                .orElseThrow()
                .info
                .id();
    }
}
