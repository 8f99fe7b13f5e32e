package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.ListOffsetsRequest;
import org.junit.jupiter.api.Test;

class SearchByTimeTest {
    private final StockCalls calls = new StockCalls(new LoneNode());

    @Test
    void aDeletedRecordWithALateTimestampMisleadsNoSearch() {
        write(9000, 10);
        write(20, 50, 30);
        write(70);
        write(70, 60);
        calls.call(
                new DeleteRecordsRequestData()
                        .setTimeoutMs(1000)
                        .setTopics(List.of(new DeleteRecordsTopic()
                                .setName("t")
                                .setPartitions(List.of(new DeleteRecordsPartition().setOffset(1))))),
                1);

        assertThat(offsetAt(0)).isEqualTo(1);
        assertThat(offsetAt(25)).isEqualTo(3);
        assertThat(offsetAt(51)).isEqualTo(5);
        assertThat(offsetAt(71)).isEqualTo(-1);
        assertThat(offsetAt(ListOffsetsRequest.MAX_TIMESTAMP)).isEqualTo(5);
    }

    @Test
    void everySearchGivesTheFirstRecordAtOrAfterItsTime_whateverIsStampedWrongly() {
        Random random = new Random(1);
        long yearsAhead = System.currentTimeMillis() + Duration.ofDays(3650).toMillis();
        long[] stamps = LongStream.range(0, 900)
                .map(offset -> 10 * offset + random.nextInt(40))
                .toArray();
        stamps[200] = 1;
        stamps[301] = 5000;
        stamps[700] = yearsAhead;
        for (int first = 0; first < stamps.length; first += 3) {
            write(Arrays.copyOfRange(stamps, first, first + 3));
        }

        LongStream.concat(random.longs(200, 0, 10_000), LongStream.of(yearsAhead, yearsAhead + 1))
                .forEach(time -> assertThat(offsetAt(time))
                        .isEqualTo(IntStream.range(0, stamps.length)
                                .filter(offset -> stamps[offset] >= time)
                                .findFirst()
                                .orElse(-1)));
    }

    private void write(long... timestamps) {
        SimpleRecord[] records = LongStream.of(timestamps)
                .mapToObj(timestamp -> new SimpleRecord(timestamp, new byte[1]))
                .toArray(SimpleRecord[]::new);
        assertThat(calls.produce(MemoryRecords.withRecords(Compression.NONE, records))
                        .errorCode())
                .isZero();
    }

    private long offsetAt(long timestamp) {
        var request = new ListOffsetsRequestData()
                .setTopics(List.of(new ListOffsetsTopic()
                        .setName("t")
                        .setPartitions(List.of(new ListOffsetsPartition().setTimestamp(timestamp)))));
        var answer = ((ListOffsetsResponseData) calls.call(request, 7))
                .topics()
                .get(0)
                .partitions()
                .get(0);
        assertThat(answer.errorCode()).isZero();
        return answer.offset();
    }
}
