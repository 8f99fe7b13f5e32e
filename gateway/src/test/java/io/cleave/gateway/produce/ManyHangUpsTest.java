package io.cleave.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.produce.ProduceRequest;
import io.cleave.server.kafka.produce.ProducerKind;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class ManyHangUpsTest {
    private static final int PARTITIONS = 1000;

    /** It counts how often it is examined, which shows the work without a clock. */
    private static final class Source {
        int looks;

        @Override
        public boolean equals(@Nullable Object other) {
            looks++;
            return this == other;
        }

        @Override
        public int hashCode() {
            looks++;
            return 1;
        }
    }

    @Test
    void theyShareOnePassOverTheWaitingBatches() {
        ModelOwners owners = new ModelOwners();
        AtomicLong held = new AtomicLong();
        AppendRouter router = new AppendRouter(owners.transport(0), owners, held, Long.MAX_VALUE);
        Source wide = new Source();
        TopicProduceData topic = new TopicProduceData()
                .setName("t")
                .setPartitionData(IntStream.range(0, PARTITIONS)
                        .mapToObj(index -> new PartitionProduceData().setIndex(index))
                        .toList());
        ProduceRequest request = ProduceRequests.of(topic);
        router.add(new PendingProduce(wide, request, ProducerKind.OTHER, false, 1, owners.nanos, response -> {}));
        wide.looks = 0;

        IntStream.range(0, 500).forEach(i -> router.disconnected(new Object()));
        router.disconnected(wide);
        router.poll();

        assertThat(wide.looks).isLessThan(10 * PARTITIONS);
        assertThat(held).hasValue(0);
    }
}
