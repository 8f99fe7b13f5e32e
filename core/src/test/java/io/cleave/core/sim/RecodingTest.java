package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Batches that must be compressed anew for their topic. Here those have an odd length, and that doubles them. */
class RecodingTest {
    private static final String TOPIC = "zipped";
    private static final int FOREIGN = 9;
    private static final int NATIVE = 10;

    private final TreeMap<Integer, Appended> answers = new TreeMap<>();
    private int sent;

    @Test
    void noBatchOvertakesOneThatIsBeingRecoded_andTheLimitOfSizeAppliesAfterwards() {
        Scenario.idle(s -> {
            NodeHost owner = create(s);
            send(owner, 200);
            s.await("all are answered", () -> answers.size() == 200);
            answers.forEach((sequence, answer) -> assertThat(answer).isEqualTo(new Appended(Outcome.OK, sequence)));

            assertThat(s.appendAll(owner, List.of(batch(200, 51), batch(200, 52))))
                    .containsExactly(Appended.without(Outcome.TOO_LARGE), new Appended(Outcome.OK, 200));
        });
    }

    @Test
    void batchesThatWaitWhileTheirPartitionLeavesAreRefusedAndNotStored() {
        Scenario.idle(s -> {
            NodeHost source = create(s);
            s.startMerge(s.partitionOf(TOPIC).id(), -1);
            while (answers.isEmpty() || answers.lastEntry().getValue().outcome() == Outcome.OK) {
                send(source, 1);
                s.world.runFor(2 * World.MS);
            }
            s.await("all are answered", () -> answers.size() == sent);
            s.awaitRest();

            int stored = (int) answers.values().stream()
                    .takeWhile(answer -> answer.outcome() == Outcome.OK)
                    .count();
            assertThat(answers.values().stream()
                            .skip(stored)
                            .map(Appended::outcome)
                            .distinct())
                    .containsExactly(Outcome.NOT_OWNER);
            assertThat(s.appendAll(s.ownerOf(TOPIC), List.of(batch(stored + 1, NATIVE), batch(stored, FOREIGN))))
                    .containsExactly(Appended.without(Outcome.OUT_OF_SEQUENCE), new Appended(Outcome.OK, stored));
        });
    }

    private NodeHost create(Scenario s) {
        answers.clear();
        sent = 0;
        TopicSettings settings = TopicSettings.NONE.changedTo(
                Map.of(TopicSetting.COMPRESSION_TYPE, 2L, TopicSetting.MAX_MESSAGE_BYTES, 100L));
        s.order(
                s.ownerOf(TOPIC),
                TopicOrder.of(TopicAction.CREATE, PartitionRef.named(TOPIC)).with(settings));
        return s.ownerOf(TOPIC);
    }

    private void send(NodeHost node, int count) {
        IntStream sequences = IntStream.range(sent, sent + count);
        sent += count;
        node.call(broker -> sequences.forEach(sequence -> broker.append(
                Broker.NO_RING,
                List.of(batch(sequence, sequence % 3 == 0 ? FOREIGN : NATIVE)),
                all -> answers.put(sequence, all.get(0)))));
    }

    private static Append batch(int sequence, int bytes) {
        return new Append(PartitionRef.named(TOPIC), false, 1, 0, sequence, 1, 0, ByteBuffer.allocate(bytes));
    }
}
