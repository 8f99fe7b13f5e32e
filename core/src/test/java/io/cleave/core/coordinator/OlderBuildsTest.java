package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.ScriptedCluster.Actor;
import io.cleave.core.protocol.Control;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.OlderBuilds;
import org.junit.jupiter.api.Test;

/** Nodes of builds before commit dd0c27e and nodes of this one are never admitted beside each other. */
class OlderBuildsTest {
    private final ScriptedCluster cluster = new ScriptedCluster();

    @Test
    void anUpgradedNodeWaitsWhileAnOlderOneRunsAndJoinsWithItsSuccessor() {
        listAsOlder(0);
        listAsOlder(1);
        Incarnation before = cluster.member(0).incarnation();

        cluster.nodes.get(0).run++;
        cluster.run(5000);
        assertThat(cluster.member(0).incarnation()).isEqualTo(before);
        assertThat(cluster.overview().waitingFor()).anyMatch(why -> why.contains("node 1") && why.contains("dd0c27e"));

        cluster.nodes.get(1).run++;
        cluster.run(3000);
        assertThat(cluster.member(0).incarnation()).isNotEqualTo(before);
        assertThat(OlderBuilds.liveIn(cluster.table)).isEmpty();
        assertThat(cluster.down()).isEmpty();
    }

    @Test
    void anOlderNodeThatNeverComesBackHoldsNobodyUpOnceItIsEvicted() {
        listAsOlder(0);
        listAsOlder(1);
        cluster.nodes.get(0).run++;
        cluster.nodes.get(1).silent = true;

        cluster.runUntil(() -> OlderBuilds.liveIn(cluster.table).isEmpty());

        assertThat(cluster.down()).containsExactly(1);
    }

    @Test
    void anOlderNodeIsNotAdmitted() {
        int id = cluster.nodes.size();
        Actor newcomer = new Actor(id);
        newcomer.silent = true;
        cluster.nodes.add(newcomer);
        cluster.receive(new Control.Join(older(newcomer.info), 1, Incarnation.NONE));
        cluster.run(2000);

        assertThat(cluster.table.member(id)).isNull();
        assertThat(cluster.overview().waitingFor()).anyMatch(why -> why.contains("node " + id + " is of a build"));
    }

    @Test
    void aNodeCanTellWhetherAnotherLeaseHolderHasLetAnOlderOneInAfterIt() {
        listAsOlder(0);
        long joinedAt = cluster.member(0).incarnation().joinedAt();

        assertThat(OlderBuilds.haveJoinedAfter(new Incarnation(1, joinedAt - 1), cluster.table))
                .isTrue();
        assertThat(OlderBuilds.haveJoinedAfter(new Incarnation(1, joinedAt + 1), cluster.table))
                .isFalse();
    }

    private void listAsOlder(int node) {
        Member listed = cluster.member(node);
        cluster.commit(
                new Change.PutMember(new Member(older(listed.info()), listed.run(), listed.incarnation(), true, false)),
                cluster.table.ringVersion());
        cluster.replaceCoordinator();
    }

    private static NodeInfo older(NodeInfo info) {
        return new NodeInfo(info.id(), info.machine(), info.kafka(), info.peer(), info.bookie(), FormatLevel.FIFTH, "");
    }
}
