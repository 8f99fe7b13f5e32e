package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.passing.ClientConnection;
import io.cleave.core.passing.Lane;
import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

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
