package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pins a topic that has been emptied, has a stock producer, and has the trace of another. */
class SixthLevelTopicExamplesTest {
    private static final String FILE = "sixth-level-topic.txt";
    private static final long NOW = 1_000_000;

    private final Topic topic = Topic.created("orders");

    SixthLevelTopicExamplesTest() {
        AppendRecord record = new AppendRecord(topic.hash(), 0, 1, 7, 0, 500, 11, 0);
        TopicProducers.noteWrite(topic, record, record.maxTimestamp(), 1);
        ProducerState forgotten = new ProducerState(8, 0);
        forgotten.wrote(record, 1);
        PushedOut traces = new PushedOut();
        traces.add(List.of(forgotten));
        topic.forgottenThroughSeconds = 1;
        topic.end = 9;
        topic.deletedBefore = 9;
        topic.rare = topic.rare.withPushedOut(traces).withEmptiedFrom(4);
    }

    @Test
    void theBytesAreThoseCheckedIn_andEveryVersionIsRead() throws IOException {
        Examples written = new Examples(FILE).add("topic", bytesAt(FormatLevel.SIXTH));
        written.saveIfRegenerating();
        written.check();

        for (Path file : Examples.everyVersionOf(FILE)) {
            Topic read = read(Objects.requireNonNull(Examples.readBytes(file).get("topic")));
            assertThat(read.rare.emptiedFrom()).isEqualTo(4);
            assertThat(read.doubtAfterACrowd(firstBatch(8, 0, NOW), NOW)).isEqualTo(Appended.UNPROVABLE_RETRY);
            assertThat(read.answerWithoutStoring(firstBatch(7, 1, 501))).isNull();
            assertThat(read.answerWithoutStoring(firstBatch(7, 1, 500))).isEqualTo(Appended.UNPROVABLE_RETRY);
        }
    }

    @Test
    void noneOfItIsStoredAtALowerLevel() {
        Topic read = read(bytesAt(FormatLevel.FIFTH));

        assertThat(read.rare).isEqualTo(RareParts.NONE);
        assertThat(read.answerWithoutStoring(firstBatch(7, 1, 501))).isEqualTo(Appended.UNPROVABLE_RETRY);
    }

    private Append firstBatch(long producer, int epoch, long timestamp) {
        return new Append(topic.ref(), false, producer, epoch, 0, 1, timestamp, 11, ByteBuffer.allocate(8));
    }

    private byte[] bytesAt(int level) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(topic, 5, level, out);
        return out.toBytes();
    }

    private static Topic read(byte[] stored) {
        return (Topic) ItemCodec.read(new ByteReader(stored)).item();
    }
}
