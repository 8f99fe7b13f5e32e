package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.protocol.Handover;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Bugs that random seeds found, scripted so that they stay found when the seeds' courses change. */
class FoundBySimulationTest {
    /**
     * A destination inherits the very partition that it is copying, and drops its copy. A checkpoint then leaves out
     * the copy's topics but not its cursor, and the next destination resumes from a copy with holes.
     */
    @Test
    void aCopyThatItsDestinationDroppedIsNotResumed() {
        // The drop has to fall in a checkpoint, so it is tried at many distances from the last.
        IntStream.range(0, 8)
                .forEach(step -> Scenario.idle(s -> {
                    s.startSplit(0, true);
                    s.runTo(ProtocolStep.CAUGHT_UP);
                    NodeHost source = s.source();
                    NodeHost destination = s.destination();
                    s.cluster.nodes.stream()
                            .filter(node -> node != source && node != destination)
                            .forEach(Host::crash);
                    s.await(
                            "the others' partitions are inherited",
                            () -> s.table().partitions().stream()
                                    .allMatch(each -> each.isSettled()
                                            && s.cluster.hostOf(each.owner()).isRunning()));
                    s.world.runFor(step * 100 * MS);

                    source.crash();
                    s.await("the destination is the source", () -> s.source() == destination);
                    s.runTo(ProtocolStep.ADOPTED);
                    for (int i = 0; i < 4; i++) {
                        s.append(destination, s.movingTopic()); // Until that checkpoint is complete.
                    }
                    destination.crash();
                    s.cluster.nodes.forEach(Host::start);

                    s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
                    s.awaitPhase(Phase.DONE);
                }));
    }

    /**
     * Only the first pass counted as progress, so the deadline ran out on a copy that was working through its second.
     */
    @Test
    void aCopyThatIsStillCatchingUpIsNotAborted() {
        Scenario.idle(s -> {
            int[] pulls = {0};
            s.wire.drop(packet ->
                    packet.message() instanceof Handover.Pull pull && pull.limit() > 0 && pulls[0]++ % 12 != 0);
            s.cluster.fakeLogs().hidesLiveEnds = true;
            s.startPulledSplit(0, false);
            s.runTo(ProtocolStep.CHUNK_SENT);
            s.cluster.traffic.touchAll();

            s.await("the copy ends", () -> s.split().phase() != Phase.INTENT);

            assertThat(s.split().phase()).isEqualTo(Phase.CUTOVER);
            s.cluster.fakeLogs().hidesLiveEnds = false;
        });
    }

    /** The copy's cursor had the stamps of an heir in the lost history, so the copy missed the new source's writes. */
    @Test
    void aNewEpochDoesNotResumeACopyThatTheLostHistoryWentOnWith() {
        Scenario.idle(s -> {
            s.startSplit(0, true);
            s.await("progress is noted", () -> s.child().copied() > 0);
            FakeStore snapshot = s.cluster.store.copy();
            String moving = s.movingTopic();
            NodeHost source = s.source();
            source.crash();
            s.await(
                    "an heir serves",
                    () -> s.ownerOf(moving) != source && s.partitionOf(moving).isSettled());
            for (int i = 0; i < 50; i++) {
                s.append(s.ownerOf(moving), moving);
            }
            s.world.runFor(2 * World.SECOND);

            s.cluster.hosts().forEach(Host::crash);
            s.cluster.traffic.giveUpTopics();
            s.cluster.fakeLogs().giveUpHistory();
            s.cluster.store.takeDataOf(snapshot);
            Table first = new Table(EpochChange.after(s.table().snapshot(), TableMark.NONE, 1000));
            s.cluster.meanings.epochBegan(first);
            s.cluster.store.beginEpoch(first);
            s.cluster.heal();
            s.wire.drop(packet -> packet.message() instanceof Handover.Pull);
            String fresh = s.spareTopicIn(s.child().range());
            s.await(
                    "the range is served",
                    () -> s.partitionOf(fresh).epoch() > first.ringVersion()
                            && s.partitionOf(fresh).isSettled());

            assertThat(s.append(s.ownerOf(fresh), fresh)).isEqualTo(Outcome.OK);
            s.loseNothing();
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
        });
    }
}
