package io.cleave.core.sim;

import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.topic.TopicAction;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** While a move waits for its pace, the table shows that it advances, whatever has happened to it. */
class PacedProgressTest {
    private static final int TOPICS = 200;
    private static final int TOPICS_PER_SECOND = 10;

    @Test
    void aNewDestinationGoesOnFromTheCount() {
        interrupt((s, topics) -> {
            Incarnation first = s.child().destination();
            s.destination().crash();
            s.await("it has another destination", () -> !s.child().destination().equals(first));
        });
    }

    @Test
    void soDoesTheCopyFromANewSource() {
        interrupt((s, topics) -> {
            Incarnation first = s.split().source();
            s.source().crash();
            s.await("it has another source", () -> !s.split().source().equals(first));
        });
    }

    @Test
    void andOneWhoseTopicsHaveBeenDeleted() {
        interrupt((s, topics) -> topics.forEach(topic -> s.delete(s.source(), topic)));
    }

    private static void interrupt(BiConsumer<Scenario, List<String>> interruption) {
        Scenario.idle(s -> {
            HashRange range = s.table().partitions().get(0).range();
            List<String> topics = Stream.iterate(0, i -> i + 1)
                    .map(i -> "paced/" + i)
                    .filter(topic -> range.contains(TopicNames.hash(topic)))
                    .limit(TOPICS)
                    .toList();
            s.manageAll(s.ownerOf(topics.get(0)), TopicAction.CREATE, topics);
            Split.Terms paced = new Split.Terms(TOPICS_PER_SECOND, false, Split.Terms.NO_NEIGHBOUR, "operator", "");
            s.start(new OperatorRequest.Move(0, List.of(), paced, false));
            s.await("a quarter is copied", () -> s.child().copied() >= TOPICS / 4);

            interruption.accept(s, topics);

            assertThat(s.split().phase()).isEqualTo(Phase.INTENT);
            while (s.split().phase() == Phase.INTENT) {
                double before = s.split().progress();
                s.world.runFor(2 * SECOND);
                assertThat(s.split().progress()).isGreaterThan(Math.min(before, 0.99));
            }
            s.awaitPhase(Phase.DONE);
        });
    }
}
