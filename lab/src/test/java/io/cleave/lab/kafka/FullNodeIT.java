package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class FullNodeIT {
    private static final TopicMemory FOR_ONE_TOPIC = new TopicMemory(400);

    @Test
    void aStockProducerIsToldWhyItsTopicWasRefusedAndCarriesOnWithItsOthers() throws Exception {
        try (HurriedNode node = new HurriedNode(Duration.ZERO, FOR_ONE_TOPIC);
                var producer = new KafkaProducer<>(
                        Map.of("bootstrap.servers", node.address.toString()),
                        new StringSerializer(),
                        new StringSerializer())) {
            producer.send(new ProducerRecord<>("first", "before")).get();

            assertThatThrownBy(producer.send(new ProducerRecord<>("second", "refused"))::get)
                    .cause()
                    .isInstanceOf(PolicyViolationException.class)
                    .hasMessageContaining("no memory for more topics");

            producer.send(new ProducerRecord<>("first", "after")).get();
            assertThat(node.values("first")).containsExactly("before", "after");
            assertThat(node.values("second")).isEmpty();
        }
    }
}
