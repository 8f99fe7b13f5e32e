package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCopyTest {
    @Test
    void aCopyOverASlowNetworkDoesNotTakeARoundTripForEachChunk() {
        NodeSettings chunksOf64 = new NodeSettings(Duration.ofMillis(1), 4 << 20, Duration.ofHours(1), 64);
        ClusterShape shape = new ClusterShape(
                5, 5, 1, 5, 100, Duration.ZERO, chunksOf64, ClusterShape.plain().patience());
        Scenario.idle(shape, s -> {
            HashRange parent = s.cluster.store.table().partitions().get(0).range();
            List<String> topics = Stream.iterate(0, i -> i + 1)
                    .map(i -> "many/" + i)
                    .filter(topic -> parent.contains(TopicNames.hash(topic)))
                    .limit(5000)
                    .toList();
            assertThat(s.manageAll(s.ownerOf(topics.get(0)), TopicAction.CREATE, topics))
                    .containsOnly(Outcome.OK);
            s.wire.setWeather(new BackgroundFaults(0, 0, 0, 0, 60 * MS));
            Split.Terms unpacedAndHeld = new Split.Terms(0, true, -1, "operator", "");
            s.start(new OperatorRequest.Divide(0, new Cut.ByTopics(2), List.of(), unpacedAndHeld, false));
            long began = s.world.now();
            s.runTo(ProtocolStep.CAUGHT_UP);

            // Some forty chunks, whose round trips take 100 ms on average. This is simulated time.
            assertThat(s.world.now() - began).isLessThan(1200 * MS);
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitRest();
            assertThat(s.manageAll(s.ownerOf(topics.get(0)), TopicAction.CHECK, topics.subList(0, 1)))
                    .containsOnly(Outcome.OK);
        });
    }

    /** The pace is shared among the children, so each of them rests for longer than a split may go without progress. */
    @Test
    void aCopyThatOnlyWaitsForItsPaceIsNotAborted() {
        Scenario.idle(s -> {
            Split.Terms oneTopicASecond = new Split.Terms(1, false, -1, "operator", "");
            s.start(new OperatorRequest.Divide(0, new Cut.ByTopics(8), List.of(), oneTopicASecond, false));
            assertThat(s.split().moving().size()).isGreaterThan((int)
                    ClusterShape.plain().patience().splitDeadline().toSeconds());

            s.cluster.await("the split ends", () -> !s.split().phase().isOpen(), 120 * SECOND);

            assertThat(s.split().phase()).isEqualTo(Phase.DONE);
        });
    }

    @Test
    void aPacedSplitThatShowsAllAsCopiedWaitsForNothingButTopics() {
        Scenario.idle(s -> {
            HashRange range = s.table().partitions().get(0).range();
            NodeHost owner = s.cluster.hostOf(s.table().partitions().get(0).owner());
            List<String> gone = Stream.iterate(0, i -> i + 1)
                    .map(i -> "gone/" + i)
                    .filter(topic -> range.contains(TopicNames.hash(topic)))
                    .limit(60)
                    .toList();
            s.manageAll(owner, TopicAction.CREATE, gone);
            gone.forEach(topic -> s.delete(owner, topic));
            s.start(new OperatorRequest.Move(0, List.of(), new Split.Terms(4, false, -1, "operator", ""), false));
            s.await("all is shown as copied", () -> s.split().progress() == 1);

            s.world.runFor(SECOND);

            assertThat(s.split().phase()).isNotEqualTo(Phase.INTENT);
        });
    }

    @Test
    void aPacedCopyThatGetsNoAnswersIsStillAborted() {
        Scenario.idle(s -> {
            Split.Terms oneTopicASecond = new Split.Terms(1, false, -1, "operator", "");
            s.start(new OperatorRequest.Divide(0, new Cut.ByTopics(8), List.of(), oneTopicASecond, false));
            s.world.runFor(SECOND);

            s.wire.drop(packet -> packet.message() instanceof Handover);

            s.awaitPhase(Phase.ABORTED);
        });
    }

    /** The random runs' limits are too small to fill a chunk, so only this meets one of the shipped size. */
    @Test
    void theLargestChunksLoseNoTopicAndFitInTheDestinationsLog() {
        NodeSettings shipped = NodeSettings.of(Duration.ofMillis(1), Duration.ofHours(1));
        ClusterShape shape = new ClusterShape(
                5, 5, 1, 5, 100, Duration.ZERO, shipped, ClusterShape.plain().patience());
        Scenario.idle(shape, s -> {
            s.cluster.fakeLogs().hidesLiveEnds = true;
            s.startPulledSplit(0, true);
            s.runTo(ProtocolStep.CAUGHT_UP);
            List<String> topics = Stream.iterate(0, i -> i + 1)
                    .map(i -> i + "x".repeat(240))
                    .filter(topic -> s.child().range().contains(TopicNames.hash(topic)))
                    .limit(10_000)
                    .toList();
            List<Integer> sizes = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Chunk chunk) {
                    sizes.add(chunk.topics().length);
                }
            });

            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            assertThat(s.manageAll(s.source(), TopicAction.CREATE, topics)).containsOnly(Outcome.OK);
            s.world.runFor(600 * MS);
            s.loseNothing();
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitRest();
            assertThat(s.split().phase()).isEqualTo(Phase.DONE);
            assertThat(sizes).anyMatch(size -> size >= 160 << 10);

            s.cluster.fakeLogs().hidesLiveEnds = false;
            s.destination().crash();
            s.destination().start();
            s.runTo(ProtocolStep.INHERITED);
            s.awaitRest();
            assertThat(s.manageAll(s.ownerOf(topics.get(0)), TopicAction.CHECK, topics))
                    .containsOnly(Outcome.OK);
        });
    }
}
