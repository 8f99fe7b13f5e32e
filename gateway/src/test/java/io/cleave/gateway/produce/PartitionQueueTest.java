package io.cleave.gateway.produce;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.produce.ProduceApi;
import io.cleave.server.kafka.produce.ProducerKind;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData.PartitionProduceResponse;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class PartitionQueueTest {
    private static final PartitionProduceResponse STORED = new PartitionProduceResponse();
    private static final PartitionProduceResponse REFUSED =
            new PartitionProduceResponse().setErrorCode(Errors.NOT_LEADER_OR_FOLLOWER.code());

    @Test
    void batchesThatMustBeSentAgainStayAheadOfTheUnsentOnes() {
        PartitionQueue queue = queueOf(5);
        List<Batch> all = List.copyOf(queue.batches);
        queue.carried = 4;

        assertThat(queue.attemptEnded(List.of(STORED, REFUSED, STORED, REFUSED)))
                .isTrue();

        assertThat(queue.batches).containsExactly(all.get(1), all.get(3), all.get(4));
    }

    @Test
    void aBatchThatTheOwnerWantsFromItsProducerAgainIsNotRepeatedByTheGateway() {
        PartitionQueue queue = queueOf(1);
        Batch batch = queue.batches.get(0);
        queue.carried = 1;
        short error = ProduceApi.BACK_THROUGH_GATEWAY.error().code();

        assertThat(queue.attemptEnded(List.of(new PartitionProduceResponse().setErrorCode(error))))
                .isFalse();

        assertThat(batch.answer.errorCode()).isEqualTo(REFUSED.errorCode());
    }

    /** The limit only tells linear work, which takes under a second, from quadratic work, which takes minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void answeringALongQueueIsNotQuadratic() {
        int count = 1_500_000;
        PartitionQueue queue = queueOf(count);
        queue.carried = count;

        assertThat(queue.attemptEnded(Collections.nCopies(count, STORED))).isFalse();

        assertThat(queue.batches).isEmpty();
    }

    /** As above, the limit only tells a second from many minutes. */
    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void keysWithOneHashCodeAreNotQuadratic() {
        int count = 300_000;
        Set<PartitionQueue.Key> keys = new HashSet<>();
        for (int i = 1; i <= count; i++) {
            keys.add(new PartitionQueue.Key(this, new PartitionRef("", 0, i, -i)));
        }
        PartitionRef shared = new PartitionRef("", 0, 1, -1);

        assertThat(keys.add(new PartitionQueue.Key(this, shared))).isFalse();
        assertThat(keys.add(new PartitionQueue.Key(new Object(), shared))).isTrue();
        assertThat(keys.size()).isEqualTo(count + 1);
    }

    private PartitionQueue queueOf(int batches) {
        TopicProduceData topic = new TopicProduceData()
                .setName("t")
                .setPartitionData(Collections.nCopies(batches, new PartitionProduceData()));
        var production =
                new PendingProduce(this, ProduceRequests.of(topic), ProducerKind.OTHER, false, 0, 0, any -> {});
        PartitionQueue queue = new PartitionQueue(new PartitionQueue.Key(this, production.batches.get(0).partition));
        queue.batches.addAll(production.batches);
        return queue;
    }
}
