package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * The four rules of a hand-over that are easy to miss. Without any one of them, an append is lost or has two writers.
 */
class HandoverRulesTest {
    @Test
    void rule1_withoutAnAdoptionTheChildIsRebuiltFromTheSourcesLogAndNotFromTheStagedCopy() {
        Scenario.idle(s -> {
            s.loseSealRequests();
            s.startSplit(0, false);
            s.runTo(ProtocolStep.SEAL_ASKED);
            assertThat(s.append(s.source(), s.movingTopic())).isEqualTo(Outcome.OK);

            s.source().crash();
            s.destination().crash();

            s.awaitRest();
        });
    }

    @Test
    void rule1_aStuckHandOverIsCompletedByForceWithAllThatTheSourceAcknowledged() {
        Scenario.busy(s -> {
            s.loseSealRequests();
            s.startSplit(0, false);
            s.awaitPhase(Phase.CUTOVER);

            s.cluster.await(
                    "the deadline ends it",
                    () -> s.split().phase() == Phase.DONE,
                    s.cluster.shape.patience().splitDeadline().toNanos() + SECOND);

            s.awaitRest();
            assertThat(s.table().isLive(s.split().source())).isFalse();
        });
    }

    @ParameterizedTest
    @EnumSource(names = {"LAST_CHUNK_SENT", "SEALED"})
    void rule1_theSourceKeepsARangeThatItHasSealedUntilTheAdoptionIsRecorded(ProtocolStep sealed) {
        Scenario.busy(s -> {
            s.startSplitThatReaches(sealed);
            s.runTo(sealed);

            s.destination().crash();

            s.awaitRest();
            assertThat(s.table().isLive(s.split().source())).isTrue();
        });
    }

    @Test
    void rule2_heirsMayDieBeforeTheyHaveWrittenAnything() {
        Scenario.busy(s -> {
            String topic = s.cluster.traffic.topics().get(0);

            for (int deaths = 1; deaths <= 3; deaths++) {
                Incarnation owner = s.partitionOf(topic).owner();
                s.ownerOf(topic).crash();
                s.await("there is an heir", () -> !s.partitionOf(topic).owner().equals(owner));
                assertThat(s.partitionOf(topic).lineage()).hasSize(deaths);
            }

            s.awaitRest();
        });
    }

    @Test
    void rule2_recoveryUsesTheNewestLogThatHoldsTheRange() {
        Scenario.idle(s -> {
            s.loseAdoptionReports();
            s.startSplit(0, false);
            s.runTo(ProtocolStep.ADOPTED);
            // Enough for checkpoints to leave the ADOPT record behind.
            for (int i = 0; i < 40; i++) {
                assertThat(s.append(s.destination(), s.movingTopic())).isEqualTo(Outcome.OK);
            }
            assertThat(s.partitionOf(s.movingTopic()).isSettled()).isFalse();

            s.destination().crash();
            s.loseNothing();

            s.awaitRest();
        });
    }

    @Test
    void rule3_theSourcesHeirDoesNotUndoASealThatTheTableHasNotHeardOf() {
        Scenario.busy(s -> {
            s.loseAdoptionReports();
            s.startSplit(0, false);
            s.runTo(ProtocolStep.ADOPTED);

            s.source().crash();
            s.source().start();
            s.runTo(ProtocolStep.INHERITED);
            s.world.runFor(50 * MS);

            assertThat(s.append(s.source(), s.movingTopic())).isEqualTo(Outcome.NOT_OWNER);
            assertThat(s.append(s.destination(), s.movingTopic())).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void aDeletionsMarkHoldsForOneLifeOnly() {
        Scenario.busy(s -> {
            s.startSplit(0, false);
            String topic = s.spareTopicIn(s.child().range());
            s.manage(s.source(), TopicAction.CREATE, topic);
            s.awaitRest();
            NodeHost owner = s.ownerOf(topic);
            PartitionRef earlier = s.order(owner, TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic)))
                    .found()
                    .partition(0);
            assertThat(s.delete(owner, topic)).isEqualTo(Outcome.OK);
            s.manage(owner, TopicAction.CREATE, topic);

            assertThat(s.order(owner, TopicOrder.of(TopicAction.DELETE, earlier))
                            .outcome())
                    .isEqualTo(Outcome.NO_SUCH_TOPIC);
            assertThat(s.manage(owner, TopicAction.DELETE, topic)).isEqualTo(Outcome.NO_SUCH_TOPIC);
            assertThat(s.manage(owner, TopicAction.CHECK, topic)).isEqualTo(Outcome.OK);
        });
    }

    @Test
    void rule3_anAbortedSplitsStagedCopyIsNotMistakenForALaterOnes() {
        Scenario.busy(s -> {
            s.startSplit(0, true);
            String topic = s.spareTopicIn(s.child().range());
            s.manage(s.source(), TopicAction.CREATE, topic);
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.ask(new OperatorRequest.Abort(s.split().id(), "operator"));
            s.delete(s.source(), topic);
            s.world.runFor(2 * SECOND);

            Split.Terms terms = new Split.Terms(0, false, -1, "operator", "");
            s.ask(new OperatorRequest.Move(0, List.of(s.destination().id()), terms, false));
            s.awaitRest();

            assertThat(s.manage(s.destination(), TopicAction.CHECK, topic)).isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    @Test
    void rule4_metadataThatIsNotDurableIsNotCopied() {
        Scenario.idle(s -> {
            s.startPulledSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.wire.cut(s.source().address(), SimulatedNetwork.LOGS);
            s.send(s.source(), s.movingTopic(), Broker.NO_RING);
            s.world.runFor(10 * MS);
            List<Message> sent = new ArrayList<>();
            s.wire.tap(packet -> sent.add(packet.message()));

            s.world.runFor(500 * MS);

            assertThat(sent).anyMatch(Handover.Pull.class::isInstance).noneMatch(Handover.Chunk.class::isInstance);
            s.source().crash();
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitPhase(Phase.DONE);
        });
    }

    @Test
    void rule4_aPullFromTheSourcesHeirGetsChangesAndDeletionsFromBeforeItsCheckpoints() {
        Scenario.idle(s -> {
            s.startPulledSplit(0, true);
            String deleted = s.spareTopicIn(s.child().range());
            s.manage(s.source(), TopicAction.CREATE, deleted);
            s.runTo(ProtocolStep.CAUGHT_UP);
            s.wire.drop(packet -> packet.message() instanceof Handover);
            s.world.runFor(10 * MS);
            s.delete(s.source(), deleted);
            s.append(s.source(), s.movingTopic());
            for (int i = 0; i < 40; i++) {
                s.manage(s.source(), TopicAction.CHECK, deleted);
            }

            s.source().crash();
            s.loseNothing();
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitPhase(Phase.DONE);

            assertThat(s.manage(s.ownerOf(deleted), TopicAction.CHECK, deleted)).isEqualTo(Outcome.NO_SUCH_TOPIC);
        });
    }

    /**
     * The simulated logs refuse to replay what a writer has let go of, so the restart at the end checks the other half.
     */
    @Test
    void rule6_anIdleOwnerLetsGoOfItsOldEntriesButNotOfItsCheckpoint() {
        Scenario.idle(s -> {
            s.startSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            Incarnation source = s.split().source();
            long written = s.cluster.fakeLogs().entriesWritten(source);

            s.world.runFor(2 * ClusterShape.CHECKPOINT_AGE.toNanos());

            assertThat(s.cluster.fakeLogs().entriesLetGo(source)).isGreaterThanOrEqualTo(written);
            s.source().crash();
            s.destination().crash();
            s.world.runFor(3 * SECOND);
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
        });
    }
}
