package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Control;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.topic.Outcome;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The work that a failover is spared, or does ahead of time. The simulator's checks show that no append pays for it. */
class HeadStartTest {
    @Test
    void aSuspectsLogIsReadBeforeItsEvictionAndNotAgain() {
        Scenario.busy(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            Incarnation owner = s.partitionOf(topic).owner();
            s.world.runFor(SECOND);
            s.ownerOf(topic).pause();
            s.runTo(ProtocolStep.EVICTED);
            long readAhead = s.cluster.fakeLogs().entriesRead(owner);

            s.await(
                    "the heir has adopted",
                    () -> s.table().isBuried(owner) && s.partitionOf(topic).isSettled());
            assertThat(s.cluster.fakeLogs().entriesRead(owner) - readAhead).isLessThan(readAhead);
        });
    }

    @Test
    void aKilledOwnersHeirServesBeforeTheTimeoutWouldHaveEnded() {
        Scenario.busy(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            s.world.runFor(3 * SECOND);
            NodeHost owner = s.ownerOf(topic);
            owner.crash();
            s.cluster.showVanishing(owner);

            s.world.runFor(SECOND / 2);

            assertThat(s.ownerOf(topic)).isNotSameAs(owner);
            assertThat(s.partitionOf(topic).isSettled()).isTrue();
        });
    }

    @Test
    void whatASuspectAcknowledgesAfterItsLogWasReadIsInherited() {
        Scenario.idle(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            NodeHost suspect = s.ownerOf(topic);
            Incarnation owner = s.partitionOf(topic).owner();
            s.wire.drop(packet -> packet.from().equals(suspect.address()));
            s.runTo(ProtocolStep.SUSPECTED);
            s.await("the log is read", () -> s.cluster.fakeLogs().entriesRead(owner) > 0);
            s.world.runFor(50 * MS);

            assertThat(s.append(suspect, topic)).isEqualTo(Outcome.OK);
            suspect.crash();
            s.loseNothing();
            s.runTo(ProtocolStep.INHERITED);
            s.awaitRest();
        });
    }

    @Test
    void anHeirServesItsBacklogInOrderThoughItTakesManySteps() {
        Scenario.idle(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            s.ownerOf(topic).crash();
            s.runTo(ProtocolStep.INHERITED);
            NodeHost heir = s.ownerOf(topic);
            long ring = s.table().ringVersion();
            List<Integer> answered = new ArrayList<>();
            for (int i = 0; i < 400; i++) {
                int request = i;
                heir.after(
                        i * MS / 4,
                        () -> heir.callNow(broker -> broker.readState(
                                ring, heir.nanos(), Collections.nCopies(20, PartitionRef.named(topic)), seen -> {
                                    assertThat(seen).allMatch(result -> result.outcome() == Outcome.OK);
                                    answered.add(request);
                                })));
            }
            s.await("all are answered", () -> answered.size() == 400);
            assertThat(answered).isSorted();
        });
    }

    @Test
    void anHeirTellsTheCoordinatorHowFarItsReplayHasGot() {
        Scenario.busy(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            Incarnation owner = s.partitionOf(topic).owner();
            s.world.runFor(SECOND);
            s.ownerOf(topic).pause();
            s.runTo(ProtocolStep.EVICTED);
            s.await("the log is closed", () -> s.cluster.fakeLogs().isClosed(owner));
            List<Runnable> healings = s.cluster.nodes.stream()
                    .map(node -> s.wire.cut(SimulatedNetwork.LOGS, node.address()))
                    .toList();
            List<Control.CopyProgress> reports = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Control.Heartbeat heartbeat) {
                    reports.addAll(heartbeat.copies());
                }
            });
            s.world.runFor(SECOND);
            healings.forEach(Runnable::run);

            assertThat(reports).anyMatch(report -> report.steps() > 0);
            s.awaitRest();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"CUTOVER", "SERVING"})
    void aDestinationsHeirReadsNothingOfALiveSourcesLog(ProtocolStep diesAt) {
        Scenario.busy(s -> {
            s.startPulledSplit(0, false);
            s.runTo(diesAt);
            s.destination().crash();
            s.awaitPhase(Phase.DONE);

            assertThat(s.cluster.fakeLogs().entriesRead(s.split().source())).isZero();
        });
    }
}
