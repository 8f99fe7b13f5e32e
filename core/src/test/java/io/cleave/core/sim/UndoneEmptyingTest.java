package io.cleave.core.sim;

import static io.cleave.core.topic.RecordDeletion.END;
import static io.cleave.core.topic.RecordDeletion.UNDO_EMPTYING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicStateResult;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class UndoneEmptyingTest {
    private static final PartitionRef TOPIC = PartitionRef.named("t");

    @Test
    void anHeirUndoesADeletionToTheEndButNoEarlierOne() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            appendTen(s);
            startAfter(s, 3);
            assertThat(startAfter(s, END)).isEqualTo(10);
            appendTen(s);
            ProducerMemoryTest.loseOwnerOf(s, "t");

            assertThat(List.of(startAfter(s, UNDO_EMPTYING), startAfter(s, UNDO_EMPTYING)))
                    .containsOnly(3L);
        });
    }

    @Test
    void aDeletionUpToAnOffsetIsFinal_evenIfItsRecordsWereHiddenAlready() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            appendTen(s);
            startAfter(s, END);
            startAfter(s, 6);
            assertThat(startAfter(s, UNDO_EMPTYING)).isEqualTo(6);

            startAfter(s, END);
            appendTen(s);
            startAfter(s, 12);
            assertThat(startAfter(s, UNDO_EMPTYING)).isEqualTo(12);
        });
    }

    private static void appendTen(Scenario s) {
        s.appendAll(
                s.ownerOf("t"),
                List.of(new Append(TOPIC, true, Append.NO_PRODUCER, -1, -1, 10, 0, ByteBuffer.allocate(8))));
    }

    private static long startAfter(Scenario s, long beforeOffset) {
        List<TopicStateResult> results = s.awaitAnswer(answer -> s.ownerOf("t")
                .call(broker -> broker.deleteRecords(
                        Broker.NO_RING, List.of(new RecordDeletion(TOPIC, beforeOffset)), answer)));
        return Objects.requireNonNull(results.get(0).view()).deletedBefore();
    }
}
