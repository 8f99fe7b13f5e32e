package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.security.Throttles;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.apache.kafka.common.message.CreateTopicsRequestData;
import org.apache.kafka.common.message.CreateTopicsRequestData.CreatableTopic;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.protocol.ApiMessage;
import org.junit.jupiter.api.Test;

/** A token pays for what its changes to topics put into the log. */
class TopicWritesTest {
    private final LoneNode node = new LoneNode();
    private long charged;

    @Test
    void aCreationIsChargedAndTheNextWaitsUntilThatIsPaidFor() {
        chargeWithDebt(Duration.ofHours(1));

        create("first");
        create("second");

        assertThat(charged).isBetween(50L, 500L);
        assertThat(node.started).hasSize(1);
    }

    @Test
    void aWideDeletionWaitsBetweenItsSteps() {
        chargeWithDebt(Duration.ofHours(1));

        deleteNothing(1024);

        assertThat(charged).isBetween(256 * 40L, 256 * 100L);
        assertThat(node.channel.outboundMessages()).isEmpty();
    }

    @Test
    void withoutADebtItIsAnsweredAndChargedForEveryStep() {
        chargeWithDebt(Duration.ZERO);

        deleteNothing(1024);

        assertThat(charged).isBetween(1024 * 40L, 1024 * 100L);
        assertThat(node.channel.outboundMessages()).isNotEmpty();
    }

    private void chargeWithDebt(Duration debt) {
        node.raiseFormatLevel();
        node.principal.setThrottles(new Throttles(
                bytes -> 0,
                bytes -> 0,
                bytes -> 0,
                bytes -> 0,
                bytes -> {
                    charged += bytes;
                    return charged == 0 ? 0 : debt.toNanos();
                },
                bytes -> 0));
    }

    private void create(String topic) {
        CreateTopicsRequestData request = new CreateTopicsRequestData();
        request.topics()
                .add(new CreatableTopic().setName(topic).setNumPartitions(1).setReplicationFactor((short) -1));
        send(request);
    }

    private void deleteNothing(int times) {
        send(new DeleteRecordsRequestData()
                .setTopics(List.of(new DeleteRecordsTopic()
                        .setName("t")
                        .setPartitions(Collections.nCopies(times, new DeleteRecordsPartition())))));
    }

    private void send(ApiMessage request) {
        CostlyRequestsTest.send(node.channel, request);
        for (int turn = 0; turn < 100; turn++) {
            node.pass(Duration.ofMillis(10));
        }
    }
}
