package io.cleave.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.ClientListener;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.PartitionRef;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.Test;

class PageTest {
    @Test
    void pagesOfACompressedBatchHaveAboutAMegabyteEachAndJoinUp() {
        SimpleRecord[] records = Stream.generate(() -> new SimpleRecord(new byte[100_000]))
                .limit(50)
                .toArray(SimpleRecord[]::new);
        PartitionData answer = new PartitionData()
                .setHighWatermark(50)
                .setRecords(MemoryRecords.withRecords(Compression.gzip().build(), records));

        for (long offset = 0; offset < 50; ) {
            Page page = new Page(PartitionRef.named("t"), offset);
            page.take(answer, ClientListener.NONE, 0, 0);
            List<TopicRecord> got = page.result().getNow(List.of());

            assertThat(got.size()).isBetween(1, 11);
            for (TopicRecord record : got) {
                assertThat(record.offset()).isEqualTo(offset++);
            }
        }
    }
}
