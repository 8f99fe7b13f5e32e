package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.metrics.LatencySummary;
import io.cleave.core.metrics.SplitLatency;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.topic.Outcome;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What the lease holder says of append latency, against what the script did. */
class LatencyTest {
    @Test
    void everyAppendAroundASplitIsCountedOnceAndInItsOwnStage() {
        Scenario.idle(s -> {
            s.world.runFor(15 * SECOND);
            String topic = s.spareTopicIn(s.table().partitions().get(0).range());
            append(s, topic, 3);
            s.startSplit(s.partitionOf(topic).id(), true);
            s.world.runFor(SECOND / 10);
            append(s, topic, 5);
            s.ask(new OperatorRequest.Hold(s.split().id(), false, "operator"));
            s.awaitRest();
            append(s, s.spareTopicIn(s.child().range()), 7);
            s.world.runFor(12 * SECOND);
            append(s, topic, 1);
            s.world.runFor(3 * SECOND);

            SplitLatency latency =
                    s.cluster.leader().latencies().ofSplit(s.split().id()).orElseThrow();
            assertThat(List.of(latency.before(), latency.during(), latency.after()))
                    .extracting(LatencySummary::appends)
                    .containsExactly(3L, 5L, 7L);
            assertThat(latency.complete()).isTrue();
        });
    }

    @Test
    void anAppendThatWaitsForTheHandOverShowsDuringTheSplit() {
        Scenario.idle(s -> {
            s.loseSealRequests();
            s.startPulledSplit(s.table().partitions().get(0).id(), false);
            s.awaitPhase(Phase.CUTOVER);
            // The lost request is sent again after a quarter of a second.
            s.world.runFor(SECOND / 10);
            List<Outcome> answer =
                    s.send(s.destination(), s.movingTopic(), s.table().ringVersion());
            s.loseNothing();
            s.awaitRest();
            s.world.runFor(2 * SECOND);

            assertThat(answer).containsExactly(Outcome.OK);
            assertThat(s.cluster
                            .leader()
                            .latencies()
                            .ofSplit(s.split().id())
                            .orElseThrow()
                            .during()
                            .p99Micros())
                    .isGreaterThan(80_000);
        });
    }

    @Test
    void theClusterItsNodesAndItsPartitionsAddUp() {
        Scenario.idle(s -> {
            s.world.runFor(10 * SECOND);
            long startMs = s.cluster.leader().latencies().after(0).stream()
                    .mapToLong(LatencyHistory.Sample::atMs)
                    .max()
                    .orElseThrow();
            Partition quiet = s.table().partitions().get(0);
            Partition busy = s.table().partitions().get(1);
            append(s, s.spareTopicIn(quiet.range()), 2);
            append(s, s.spareTopicIn(busy.range()), 9);
            s.world.runFor(3 * SECOND);

            LatencyHistory history = s.cluster.leader().latencies();
            LatencyHistory.Recent recent = history.recent(1).get();
            assertThat(recent.cluster().appends()).isEqualTo(11);
            assertThat(recent.partitions()).extracting(LatencyHistory.Entry::id).containsExactly(busy.id());
            assertThat(recent.nodes().get(0).id()).isEqualTo(busy.owner().node());
            assertThat(history.after(startMs).stream()
                            .mapToLong(sample -> sample.cluster().appends())
                            .sum())
                    .isEqualTo(11);
        });
    }

    private static void append(Scenario s, String topic, int times) {
        for (int i = 0; i < times; i++) {
            assertThat(s.append(s.ownerOf(topic), topic)).isEqualTo(Outcome.OK);
        }
    }
}
