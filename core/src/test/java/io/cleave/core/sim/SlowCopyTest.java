package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.Request;
import io.cleave.core.node.NodeSettings;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SlowCopyTest {
    @Test
    void aPullAsksForMoreAfterASlowRoundTripAndForLessAgainAfterAPromptOne() {
        Scenario.idle(s -> {
            s.startSplit(0, true);
            s.runTo(Moment.CAUGHT_UP);
            s.world.runFor(SECOND);
            List<Integer> limits = new ArrayList<>();
            s.wire.tap(packet -> {
                if (packet.message() instanceof Handover.Pull pull) {
                    limits.add(pull.limit());
                }
            });

            s.wire.drop(packet -> packet.message() instanceof Handover.Chunk);
            s.world.runFor(600 * MS);
            s.loseNothing();
            s.world.runFor(SECOND);

            int usual = limits.get(0);
            assertThat(limits).containsOnly(usual, 8 * usual).endsWith(usual);
            s.ask(new Request.Hold(s.split().id(), false, "operator"));
        });
    }

    /** The random runs' limits are too small to fill a chunk, so only this meets one of the shipped size. */
    @Test
    void theLargestChunksLoseNoTopicAndFitInTheTakersLog() {
        NodeSettings shipped = NodeSettings.of(Duration.ofMillis(1), Duration.ofHours(1));
        Shape shape =
                new Shape(5, 5, 1, 5, 100, Duration.ZERO, shipped, Shape.plain().patience());
        Scenario.idle(shape, s -> {
            s.startSplit(0, true);
            s.runTo(Moment.CAUGHT_UP);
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
            assertThat(manageAll(s, s.source(), TopicAction.CREATE, topics)).containsOnly(Outcome.OK);
            s.world.runFor(600 * MS);
            s.loseNothing();
            s.ask(new Request.Hold(s.split().id(), false, "operator"));
            s.awaitRest();
            assertThat(s.split().phase()).isEqualTo(Phase.DONE);
            assertThat(sizes).anyMatch(size -> size >= 1 << 20);

            s.destination().crash();
            s.destination().start();
            s.runTo(Moment.INHERITED);
            s.awaitRest();
            assertThat(manageAll(s, s.ownerOf(topics.get(0)), TopicAction.CHECK, topics))
                    .containsOnly(Outcome.OK);
        });
    }

    private static List<Outcome> manageAll(Scenario s, NodeHost node, TopicAction action, List<String> topics) {
        List<Outcome> outcomes = new ArrayList<>();
        node.call(broker -> broker.manage(action, Topic.NO_MARK, topics, outcomes::addAll));
        s.await("every topic is answered for", () -> outcomes.size() == topics.size());
        return outcomes;
    }
}
