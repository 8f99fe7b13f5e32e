package io.cleave.core.sim;

import static io.cleave.core.topic.RecordDeletion.END;
import static io.cleave.core.topic.RecordDeletion.UNDO_EMPTYING;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.TopicSetting;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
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

    @Test
    void aPackedTopicGetsBackWhatTheLogsStillHaveAndKeepsIt() {
        Scenario.idle(0, null, ClusterShape.plain(), s -> {
            ScriptedKeptTopic topic = new ScriptedKeptTopic(s, "t");
            s.cluster.fakeLogs().expiry.start(s.cluster, Duration.ofSeconds(8));
            topic.append(0);
            topic.configure(Map.of(TopicSetting.RETENTION_MS, -1L));
            s.world.runFor(40 * World.SECOND);
            topic.append(1);
            assertThat(startAfter(s, END)).isEqualTo(2);
            topic.append(2);

            startAfter(s, UNDO_EMPTYING);
            s.world.runFor(40 * World.SECOND);

            assertThat(topic.view().archive().archivedTo()).isEqualTo(3);
            assertThat(topic.view().deletedBefore()).isOne();
            assertThat(topic.view()
                            .read(s.cluster.fakeLogs().unreleased(), 1, 1 << 20)
                            .join())
                    .extracting(StoredBatch::offset)
                    .containsExactly(1L, 2L);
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
