package io.cleave.server.kafka.common;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Kafka's own classes read what a feed is given. */
class KafkaFeedBatchTest {
    private static final PartitionRef MEMBER = PartitionRef.named("a.1", 3).inLife(77);

    private final KafkaFeedBatch feed = new KafkaFeedBatch();

    @Test
    void aBatchThatInflatesBeyondOneOfTheFeedsIsCopiedInParts() {
        StoredBatch source = batchOf(
                Compression.gzip().build(),
                40,
                new byte[400_000],
                new byte[400_000],
                new byte[400_000],
                new byte[400_000]);

        assertThat(feed.add(MEMBER, source, 41)).isEqualTo(43);

        assertThat(records()).extracting(Record::valueSize).containsExactly(400_000, 400_000);
        assertThat(records().get(0).headers()[0]).isEqualTo(new RecordHeader(KafkaFeedBatch.KEY, null));
        assertThat(origins()).containsExactly(41L, 42L);
    }

    @Test
    void aRecordThatOnlyFitsCompressedStaysCompressed() {
        StoredBatch source = batchOf(Compression.zstd().build(), 0, new byte[5 << 20], new byte[1]);

        assertThat(feed.add(MEMBER, source, 0)).isEqualTo(1);

        assertThat(feed.build()).hasSizeLessThan(1 << 20);
        assertThat(records()).extracting(Record::valueSize).containsExactly(5 << 20);
        assertThat(origins()).containsExactly(0L);
    }

    @Test
    void noticesStandForWhatCannotBeCopied() {
        byte[] noise = new byte[3 << 20];
        new Random(1).nextBytes(noise);

        assertThat(feed.add(MEMBER, batchOf(Compression.lz4().build(), 4, noise), 4))
                .isEqualTo(5);
        assertThat(feed.addGap(MEMBER, 5, 9, 1000)).isTrue();

        assertThat(records()).extracting(Record::valueSize).containsOnly(0);
        assertThat(records())
                .extracting(each -> each.headers()[0])
                .allMatch(header -> header.key().equals(KafkaFeedBatch.MISSING))
                .extracting(header -> new String(header.value(), UTF_8))
                .containsExactly(
                        "the record is too large to copy; read it from its topic",
                        "the offsets 5 to 8 had expired or were lost");
        assertThat(origins()).containsExactly(4L, 8L);
    }

    @Test
    void noCopyInflatesBeyondWhatTheFeedsNextOwnerCanRead() {
        StoredBatch source = batchOf(Compression.zstd().build(), 0, new byte[Batches.MAX_INFLATED_BYTES - 30]);

        assertThat(feed.add(MEMBER, source, 0)).isEqualTo(1);
        assertThat(origins()).containsExactly(0L);
        assertThat(records().get(0).headers()[0].key()).isEqualTo(KafkaFeedBatch.MISSING);
    }

    private static StoredBatch batchOf(Compression compression, long offset, byte[]... values) {
        SimpleRecord[] records =
                Stream.of(values).map(value -> new SimpleRecord(5, null, value)).toArray(SimpleRecord[]::new);
        return new StoredBatch(
                offset,
                values.length,
                Utils.toArray(MemoryRecords.withRecords(compression, records).buffer()));
    }

    private List<Record> records() {
        MemoryRecords built = MemoryRecords.readableRecords(ByteBuffer.wrap(feed.build()));
        built.firstBatch().ensureValid();
        return Utils.toList(built.records());
    }

    private List<Long> origins() {
        List<Long> offsets = new ArrayList<>();
        KafkaFeedBatch.origins(new StoredBatch(0, feed.records(), feed.build()), (member, offset) -> {
            assertThat(member).isEqualTo(MEMBER);
            offsets.add(offset);
        });
        return offsets;
    }
}
