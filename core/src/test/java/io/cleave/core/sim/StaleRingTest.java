package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.Ring;
import io.cleave.core.table.Child;
import io.cleave.core.table.Phase;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What nodes do when they, their clients or their coordinators are out of date. */
class StaleRingTest {
    @Test
    void aNodeThatCannotLearnTheClientsRingRefusesEvenItsOwnTopics() {
        Scenario.idle(s -> {
            s.startSplit(0, false);
            NodeHost deaf = s.cluster.nodes.stream()
                    .filter(node -> node != s.source() && node != s.destination())
                    .findFirst()
                    .orElseThrow();
            String topic = s.spareTopicIn(s.table().partitions().get(deaf.id()).range());
            s.wire.drop(packet -> packet.to().equals(deaf.address()));
            s.wire.cut(SimulatedNetwork.STORE, deaf.address());
            s.awaitPhase(Phase.DONE);

            assertThat(s.append(deaf, topic, s.table().ringVersion())).isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.append(deaf, topic, deaf.table().ringVersion())).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aCutoverNeedsOnlyItsTwoNodesToHaveHeardOfIt() {
        Scenario.idle(s -> {
            Ring before = Ring.UNKNOWN.apply(s.table().ringSince(0));
            s.startSplit(0, false);
            NodeHost deaf = s.cluster.nodes.stream()
                    .filter(node -> node != s.source() && node != s.destination())
                    .findFirst()
                    .orElseThrow();
            String topic = s.spareTopicIn(s.table().partitions().get(deaf.id()).range());
            s.wire.drop(packet -> packet.to().equals(deaf.address()));
            s.wire.cut(SimulatedNetwork.STORE, deaf.address());
            s.awaitPhase(Phase.DONE);
            Ring after = before.apply(s.table().ringSince(before.version()));

            assertThat(s.append(deaf, topic, after.routeVersion(deaf.id()))).isEqualTo(Outcome.OK);
            assertThat(deaf.table().ringVersion()).isLessThan(after.version());
            assertThat(after.routeVersion(s.destination().id())).isEqualTo(after.version());
            for (Ring ring : List.of(before, after)) {
                assertThat(s.append(
                                s.source(),
                                s.movingTopic(),
                                ring.routeVersion(s.source().id())))
                        .isEqualTo(Outcome.NOT_OWNER);
            }
            NodeHost destination = s.destination();
            assertThat(s.append(destination, s.movingTopic(), before.routeVersion(destination.id())))
                    .isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.append(destination, s.movingTopic(), after.routeVersion(destination.id())))
                    .isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aClientsOldRingIsRefusedForAMovedTopicAndServedForOneThatStayed() {
        Scenario.idle(s -> {
            long old = s.table().ringVersion();
            s.startSplit(0, false);
            s.awaitPhase(Phase.DONE);
            Child staying = s.split().children().stream()
                    .filter(child -> !child.moves())
                    .findFirst()
                    .orElseThrow();

            assertThat(s.append(s.source(), s.movingTopic(), old)).isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.append(s.destination(), s.movingTopic(), old)).isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.append(s.source(), s.spareTopicIn(staying.range()), old))
                    .isEqualTo(Outcome.OK);
        });
    }

    @Test
    void anOwnerThatWakesAfterItsHeirHasServedNeitherAcknowledgesNorSaysWhereATopicEnds() {
        Scenario.idle(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            NodeHost frozen = s.ownerOf(topic);
            frozen.pause();
            s.wire.drop(packet -> packet.to().equals(frozen.address()));
            s.wire.cut(SimulatedNetwork.STORE, frozen.address());
            s.runTo(ProtocolStep.INHERITED);
            s.awaitRest();
            assertThat(s.append(s.ownerOf(topic), topic)).isEqualTo(Outcome.OK);
            List<TopicStateResult> results = new ArrayList<>();
            s.look(frozen, topic, results::add);
            s.world.runFor(10 * MS);
            List<Outcome> answer = s.send(frozen, topic, Broker.NO_RING);
            s.world.runFor(10 * MS);

            frozen.resume();
            s.world.runFor(SECOND);

            assertThat(results).extracting(TopicStateResult::outcome).containsExactly(Outcome.NOT_OWNER);
            assertThat(answer).hasSize(1).doesNotContain(Outcome.OK);
        });
    }

    @Test
    void appendsGoOnWithNoCoordinatorAndNoStore() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            s.runTo(ProtocolStep.PROGRESS_RECORDED);

            s.cluster.nemesis.strike(Nemesis.Fault.STORE_OUTAGE, s.source(), 8 * SECOND);
            s.cluster.coordinators.forEach(Host::pause);

            for (String topic : s.cluster.traffic.topics()) {
                assertThat(s.append(s.ownerOf(topic), topic)).isEqualTo(Outcome.OK);
                s.world.runFor(50 * MS);
            }
        });
    }
}
