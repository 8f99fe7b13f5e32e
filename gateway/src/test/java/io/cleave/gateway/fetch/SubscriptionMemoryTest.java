package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.memory.Limits;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;

class SubscriptionMemoryTest {
    private static final PartitionRef TOPIC = PartitionRef.named("t");
    private static final int RECORD_BYTES = 900_000;

    /** As after a pause, when the gateway reads all its sockets before it answers any reader. */
    @Test
    void answersForManyWaitingReadersAtOnceStayWithinTheMemoryForResponses() {
        FetchMemory memory = new FetchMemory(Limits.SMALL);
        long kept = 0;
        for (int reader = 0; reader < 100; reader++) {
            Subscription subscription = new Subscription(new ModelOwners().transport(0), SystemClock.INSTANCE, memory);
            subscription.follow(TOPIC, 0, RECORD_BYTES);
            OwnerSession session = subscription.sessions().iterator().next();
            session.nextRequest(0, 1, RECORD_BYTES);
            FetchResponseData response = new FetchResponseData();
            FetchMessages.add(
                    response,
                    TOPIC,
                    new PartitionData().setRecords(MemoryRecords.readableRecords(ByteBuffer.allocate(RECORD_BYTES))));

            subscription.take(session, response, 0, true);

            kept += (long) subscription.ready().size() * RECORD_BYTES;
            assertThat(session.hasChanges())
                    .as("it will ask again")
                    .isEqualTo(subscription.ready().isEmpty());
        }

        assertThat(kept).isBetween(Limits.SMALL.responseBytes() / 2L, (long) Limits.SMALL.responseBytes());
    }
}
