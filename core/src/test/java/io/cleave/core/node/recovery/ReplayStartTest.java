package io.cleave.core.node.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.ListWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.node.state.Stage;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/**
 * Stages come and go at every point of a checkpoint, and a replay from wherever each entry says must find every topic.
 * The simulator's checkpoints are too short to meet some of these cases.
 */
class ReplayStartTest {
    @Test
    void everyEntryNamesAStartFromWhichNothingIsMissing() {
        for (long seed = 0; seed < 40; seed++) {
            new Run(seed).play();
        }
    }

    private static final class Run {
        private final ListWriter written = new ListWriter(new ArrayList<>());
        private final OwnLog log = new OwnLog(1, written, written, Duration.ofMillis(1));
        private final OwnerState state = new OwnerState(new Incarnation(0, 1), log);
        private final Checkpointer checkpointer;
        private final SplittableRandom random;
        private int names;

        Run(long seed) {
            random = new SplittableRandom(seed);
            int leastGrowth = random.nextInt(4 << 10, 64 << 10);
            checkpointer = new Checkpointer(
                    state, written, new NodeSettings(Duration.ZERO, leastGrowth, Duration.ofDays(1), 1));
        }

        void play() {
            for (int entry = 0; entry < 300; entry++) {
                Stage stage = state.stages.get(0L);
                if (stage == null && random.nextInt(12) == 0) {
                    stage(HashRange.evenShare(random.nextInt(4), 4));
                } else if (stage != null && random.nextInt(5) == 0) {
                    adopt(stage);
                }
                checkpointer.cutEntry();
                assertThat(replayed().count(HashRange.ALL)).isEqualTo(state.topics.count(HashRange.ALL));
            }
        }

        private void stage(HashRange range) {
            ItemMap topics = new ItemMap();
            Stream.generate(() -> Topic.created("topic-" + names++))
                    .filter(topic -> range.contains(topic.hash()))
                    .limit(random.nextInt(20, 100))
                    .forEach(topic -> topics.put(topic, log.stamp()));
            Stage stage = new Stage(0, range, topics, log);
            stage.writeSome(range.first(), Integer.MAX_VALUE);
            state.stages.put(stage.partition, stage);
        }

        private void adopt(Stage stage) {
            log.begin(RecordKind.ADOPT)
                    .varint(stage.partition)
                    .varint(1)
                    .int64(stage.range.first())
                    .int64(stage.range.last());
            log.end();
            state.stages.remove(stage.partition);
            state.topics.paste(stage.range, stage.topics);
            checkpointer.adopted(stage.range);
        }

        private ItemMap replayed() {
            List<byte[]> entries = written.entries();
            long start = EntryHeader.read(new ByteReader(entries.get(entries.size() - 1)))
                    .replayFrom();
            Replay replay = new Replay(1, HashRanges.ALL);
            for (long entry = start; entry < entries.size(); entry++) {
                replay.apply(entry, entries.get((int) entry));
            }
            return replay.takeTopics(HashRange.ALL);
        }
    }
}
