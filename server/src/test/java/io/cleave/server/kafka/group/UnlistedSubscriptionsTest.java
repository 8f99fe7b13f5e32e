package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.Bytes;
import io.cleave.core.group.Subscriptions;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerPartitionAssignor;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class UnlistedSubscriptionsTest {
    private final UnlistedSubscriptions unlisted = new UnlistedSubscriptions(() -> List.of("shipment."));

    /** A carrier and a feed are listed, so a pattern may have matched them. */
    @ParameterizedTest
    @CsvSource({"shipment.1, true", "shipment., false", "shipment._all, false", "shipments, false"})
    void onlyATopicThatNoListHasCounts(String topic, boolean expected) {
        var subscription = new ConsumerPartitionAssignor.Subscription(List.of("orders", topic));

        assertThat(isMarked(Utils.toArray(ConsumerProtocol.serializeSubscription(subscription))))
                .isEqualTo(expected);
    }

    @Test
    void anUnreadableSubscriptionDoesNot() {
        assertThat(isMarked(new byte[] {0, 0, 1, 1, 1, 1, 9})).isFalse();
    }

    private boolean isMarked(byte[] subscription) {
        return unlisted.marked("consumer", Subscriptions.of(Map.of("range", Bytes.wrap(subscription))))
                .namesUnlistedTopic();
    }
}
