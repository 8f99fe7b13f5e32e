package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.time.Duration;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.MetadataRequestData;
import org.junit.jupiter.api.Test;

class TooManyToListTest {
    /** Sarama and aiokafka send this as they start. The node lists 1,000 topics at most. */
    @Test
    void aClientThatAsksForAllTopicsIsAnswered() {
        LoneNode node = new LoneNode();
        IntStream.range(0, 1000).forEach(i -> node.create("t" + i, 1));

        CostlyRequestsTest.send(node.channel, new MetadataRequestData().setTopics(null));
        for (int turn = 0;
                node.channel.isOpen() && node.channel.outboundMessages().isEmpty();
                turn++) {
            assertThat(turn).isLessThan(500);
            node.pass(Duration.ofMillis(10));
        }

        KnownBug.stillShows(
                "many-topics-lock-clients-out",
                () -> assertThat(node.channel.isOpen()).isTrue());
    }
}
