package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.passing.ClientConnection;
import io.cleave.core.passing.Lane;
import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PassingScenariosTest {
    @Test
    void aBatchWithAGapIsAnsweredAlthoughItsRangeHasBeenBackMeanwhile() {
        Scenario.idle(s -> {
            String topic = s.cluster.traffic.topics().get(0);
            NodeHost first = s.ownerOf(topic);
            int other = (first.id() + 1) % s.cluster.nodes.size();
            move(s, topic, other);
            s.wire.drop(packet -> packet.message() instanceof Passed.Results);
            Lane lane = first.passing().connected(1, new Connection(first));
            var batch = s.cluster.history.newBatch(topic, 1L << 40, 0, 5, 1).attempt(s.cluster.history.newAttempt(), 0);
            List<Appended> told = new ArrayList<>();
            first.execute(() -> lane.append(List.of(batch), Lane.Producer.WAITING, told::addAll));

            move(s, topic, first.id());
            move(s, topic, other);
            assertThat(told).isEmpty();
            s.loseNothing();

            s.await("the batch is answered", () -> !told.isEmpty());
            assertThat(told.get(0).outcome()).isIn(Outcome.OUT_OF_SEQUENCE, Outcome.FIRST_BATCH_MISSING);
        });
    }

    /** The former owner can't get rid of its batch for as long as the new one doesn't serve. */
    @ParameterizedTest
    @ValueSource(ints = {3200, 3300, 3400, 3500})
    void aLongPauseKeepsTheOrderOfAProducerThatTurnsInIt(int pauseMs) {
        var evictsLate =
                new CoordinatorSettings(Duration.ofSeconds(5), Duration.ofSeconds(5), Duration.ofSeconds(30), 5);
        var shape = new ClusterShape(
                5, 5, 1, 5, 100, Duration.ZERO, ClusterShape.plain().limits(), evictsLate);
        Scenario.idle(shape, s -> {
            s.loseSealRequests();
            s.startPulledSplit(0, false);
            s.awaitPhase(Phase.CUTOVER);
            s.world.runFor(50 * MS);
            List<Appended> earlier = sendPlain(s, s.source(), s.movingTopic());
            s.world.runFor(100 * MS);
            List<Appended> later = sendPlain(s, s.destination(), s.movingTopic());
            s.world.runFor(pauseMs * MS);
            assertThat(earlier).isEmpty();
            s.loseNothing();

            s.await("both are answered", () -> !earlier.isEmpty() && !later.isEmpty());
            assertThat(List.of(earlier.get(0).outcome(), later.get(0).outcome()))
                    .containsOnly(Outcome.OK);
            assertThat(earlier.get(0).offset()).isLessThan(later.get(0).offset());
        });
    }

    private static List<Appended> sendPlain(Scenario s, NodeHost node, String topic) {
        Lane lane = node.passing().connected(1, new Connection(node));
        Batch batch = s.cluster.history.newUnnumberedBatch(topic);
        int attempt = s.cluster.history.newAttempt();
        List<Appended> told = new ArrayList<>();
        node.execute(() -> lane.append(List.of(batch.attempt(attempt)), Lane.Producer.WAITING, results -> {
            s.cluster.history.answered(batch, attempt, results.get(0));
            told.addAll(results);
        }));
        return told;
    }

    private static void move(Scenario s, String topic, int node) {
        s.start(new OperatorRequest.Move(
                s.partitionOf(topic).id(), List.of(node), new Split.Terms(0, false, -1, "operator", ""), false));
        s.awaitRest();
    }

    private record Connection(NodeHost node) implements ClientConnection {
        @Override
        public void execute(Runnable task) {
            node.execute(task);
        }

        @Override
        public void schedule(Duration delay, Runnable task) {
            node.after(delay.toNanos(), task);
        }

        @Override
        public boolean isOpen() {
            return true;
        }

        @Override
        public boolean catchUp() {
            return true;
        }
    }
}
