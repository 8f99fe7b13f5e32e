package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.security.Throttle;
import io.cleave.server.security.Throttles;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A topic has many tiny records and then a few large ones, so its average says nothing about its end. */
class FetchSizeTest {
    private static final int TINY = 20_000;
    private static final int LARGE = 20;
    private static final int LARGE_BYTES = 20_000;

    private final LoneNode node = new LoneNode();
    private final StockCalls calls = new StockCalls(node);

    @BeforeEach
    void fill() {
        SimpleRecord[] tiny = new SimpleRecord[TINY];
        Arrays.fill(tiny, new SimpleRecord(new byte[1]));
        calls.produce(MemoryRecords.withRecords(Compression.NONE, tiny));
        for (int i = 0; i < LARGE; i++) {
            calls.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[LARGE_BYTES])));
        }
    }

    @Test
    void aReaderThatIsFarEnoughBehindDoesNotWaitForMinBytes() {
        assertThat(bytesOf(fetch(100_000))).isGreaterThan(LARGE * LARGE_BYTES);
    }

    @Test
    void oneThatIsNotWaitsAndHoldsNoMemoryMeanwhile() {
        calls.send(fetch(500_000), 12);
        node.pass(Duration.ofSeconds(1));
        assertThat(node.channel.outboundMessages()).isEmpty();
        assertThat(node.budgets.responses().used()).isZero();

        node.pass(Duration.ofSeconds(20));
        assertThat(node.channel.releaseOutbound()).isTrue();
    }

    @Test
    void aResponseHasASecondOfItsTokensReadRateAtMost() {
        Throttle reads = new Throttle() {
            @Override
            public long charge(int bytes) {
                return 0;
            }

            @Override
            public long bytesPerSecond() {
                return 100_000;
            }
        };
        node.principal.setThrottles(new Throttles(bytes -> 0, reads, bytes -> 0));

        assertThat(bytesOf(fetch(1))).isBetween(LARGE_BYTES, 100_000);
    }

    @Test
    void whileMemoryIsShortAReaderBeginsWithLittle() {
        node.budgets.responses().charge(Limits.SMALL.responseBytes() / 2);

        assertThat(bytesOf(fetch(1))).isBetween(LARGE_BYTES, 64 << 10);
    }

    private static FetchRequestData fetch(int minBytes) {
        FetchPartition place = new FetchPartition().setFetchOffset(TINY).setPartitionMaxBytes(1 << 20);
        return new FetchRequestData()
                .setMinBytes(minBytes)
                .setMaxWaitMs(20_000)
                .setTopics(List.of(new FetchTopic().setTopic("t").setPartitions(List.of(place))));
    }

    private int bytesOf(FetchRequestData request) {
        FetchResponseData response = (FetchResponseData) calls.call(request, 12);
        return response.responses().get(0).partitions().get(0).records().sizeInBytes();
    }
}
