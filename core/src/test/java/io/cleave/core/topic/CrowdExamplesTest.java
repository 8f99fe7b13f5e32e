package io.cleave.core.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.table.FormatLevel;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Test;

/** Pins a topic whose producers fill two blocks, in the brief form and in the long one, with digests and without. */
class CrowdExamplesTest {
    private static final String FILE = "crowd.txt";
    private static final long SECONDS = 1_800_000_000;

    private final Topic topic = Topic.created("orders");

    CrowdExamplesTest() {
        for (int batch = 0; batch < 90; batch++) {
            int producer = batch % 70;
            long millis = (SECONDS + batch) * 1000 - 7;
            AppendRecord record = new AppendRecord(
                    topic.hash(),
                    topic.end,
                    1 + producer % 3,
                    producer * 0x0101_0101_0101_0101L >>> (producer % 8 * 8),
                    producer % 10 / 9,
                    millis,
                    producer % 2 * (batch + 1));
            TopicProducers.noteWrite(topic, record, millis, SECONDS + batch);
            topic.end += record.records();
        }
    }

    @Test
    void theBytesAreThoseCheckedInAndEveryVersionIsRead() throws IOException {
        Examples written = new Examples(FILE).add("topic", bytesAt(FormatLevel.SEVENTH));
        written.saveIfRegenerating();
        written.check();

        for (Path file : Examples.everyVersionOf(FILE)) {
            assertHasAllProducers(
                    Objects.requireNonNull(Examples.readBytes(file).get("topic")));
        }
    }

    @Test
    void aLowerLevelStoresThemOneByOne() {
        assertThat(topic.flags(FormatLevel.SIXTH)).isZero();
        assertHasAllProducers(bytesAt(FormatLevel.SIXTH));
    }

    private byte[] bytesAt(int level) {
        ByteWriter out = new ByteWriter(0);
        ItemCodec.write(topic, 5, level, out);
        return out.toBytes();
    }

    private void assertHasAllProducers(byte[] stored) {
        Topic read = (Topic) ItemCodec.read(new ByteReader(stored)).item();
        assertThat(read.producers.all()).hasSize(70).usingRecursiveComparison().isEqualTo(topic.producers.all());
    }
}
