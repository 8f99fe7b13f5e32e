package io.cleave.server.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets a home, by the first request of a connection that has named no software and has a client id of its own. */
class ClientTest {
    @ParameterizedTest
    @CsvSource({
        "Sarama 1.22 set to Kafka 0.11, METADATA, 1, 0, true",
        "a later Sarama set to 0.11, METADATA, 4, 9, true",
        "Sarama set to 1.0, METADATA, 5, 9, true",
        "kafkajs, METADATA, 6, 9, true",
        "a later Sarama set to 2.1, METADATA, 7, 9, true",
        "a later Sarama set to 2.8 that doesn't greet, METADATA, 11, 9, true",
        "the same at another broker, FIND_COORDINATOR, 3, 9, true",
        "kafka-python 2.0, METADATA, 1, 1, false",
        "the same, FIND_COORDINATOR, 0, 1, false"
    })
    void everyReleaseOfSaramaGetsAHome(String who, ApiKeys request, short version, int correlationId, boolean getsOne) {
        ClientKind shown = new ClientKind();
        shown.note(request, version, correlationId, 0);

        assertThat(new Client(shown, request, version, () -> "billing").needsOneBroker())
                .as(who)
                .isEqualTo(getsOne);
    }
}
