package io.cleave.server.kafka.clients;

import static org.assertj.core.api.Assertions.assertThat;

import org.apache.kafka.common.protocol.ApiKeys;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Who gets a home, by the first request of a connection that has named no software and has a client id of its own. */
class ClientTest {
    @ParameterizedTest
    @CsvSource({
        "Sarama 1.22 set to Kafka 0.11, METADATA, 1, 0, true",
        "a later Sarama set to 0.11, METADATA, 4, 9, true",
        "any other client of that age, METADATA, 4, 1, true",
        "an older client, METADATA, 3, 1, false",
        "a client that is newer than any Sarama, METADATA, 12, 1, false",
        "the same at another broker, FIND_COORDINATOR, 4, 1, false",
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

    /** With a login, which takes two requests. */
    @ParameterizedTest
    @CsvSource({
        "kafka-python 2.3, 8, 3, true",
        "kafka-python 2.1, 7, 3, true",
        "Sarama, 7, 2, false",
        "Sarama again, 7, 5, false"
    })
    void aNewerKafkaPythonIsKnownWithoutItsGreeting(String who, short version, int correlationId, boolean isKnown) {
        ClientKind shown = new ClientKind();
        shown.noteLogin(ClientKind.Greeted.NOT_AT_ALL);
        shown.note(ApiKeys.METADATA, version, correlationId, 0);

        assertThat(new Client(shown, ApiKeys.METADATA, version, () -> "billing").asksOnlyListedBrokers())
                .as(who)
                .isEqualTo(isKnown);
    }

    @Test
    void itHasItsHomeOnTheConnectionThatGreetsToo() {
        ClientKind shown = new ClientKind();
        shown.note(ApiKeys.API_VERSIONS, (short) 4, 1, 0);
        shown.noteSoftware("kafka-python");
        shown.note(ApiKeys.METADATA, (short) 8, 2, 0);

        assertThat(new Client(shown, ApiKeys.METADATA, (short) 8, () -> "billing").needsOneBroker())
                .isTrue();
    }

    /** franz-go calls itself kgo. */
    @ParameterizedTest
    @CsvSource({"apache-kafka-java, true, true", "librdkafka, true, false", "kgo, false, false", "'', false, false"})
    void onlyClientsThatAreKnownToBearItAreToldOfLeadersInRefusals(
            String software, boolean ofAppends, boolean ofFetches) {
        ClientKind shown = new ClientKind();
        shown.noteSoftware(software);

        assertThat(new Client(shown, ApiKeys.PRODUCE, (short) 12, () -> "").takesLeadersFromAppends())
                .isEqualTo(ofAppends);
        assertThat(new Client(shown, ApiKeys.FETCH, (short) 16, () -> "").takesLeadersFromFetches())
                .isEqualTo(ofFetches);
    }

    /** Both find a coordinator and ask for metadata in version 1, but only aiokafka greets. */
    @ParameterizedTest
    @CsvSource({"Sarama, false", "aiokafka, true"})
    void onlySaramaIsShownEvictedNodesAtAnotherAddress(String who, boolean greets) {
        ClientKind shown = new ClientKind();
        if (greets) {
            shown.note(ApiKeys.API_VERSIONS, (short) 0, 1, 0);
        }
        shown.note(ApiKeys.FIND_COORDINATOR, (short) 1, 2, 0);
        shown.note(ApiKeys.METADATA, (short) 1, 3, 0);

        assertThat(new Client(shown, ApiKeys.METADATA, (short) 1, () -> "billing").needsEvictedNodesListed())
                .as(who)
                .isEqualTo(!greets);
    }

    @ParameterizedTest
    @CsvSource({"'', '', 3", "billing, some-library, 3", "billing, '', 0"})
    void inVersion4AClientThatCannotBeSaramaGetsNone(String clientId, String software, short greeting) {
        ClientKind shown = new ClientKind();
        shown.note(ApiKeys.API_VERSIONS, greeting, 0, 0);
        shown.noteSoftware(software);
        shown.note(ApiKeys.METADATA, (short) 4, 1, 0);

        assertThat(new Client(shown, ApiKeys.METADATA, (short) 4, () -> clientId).needsOneBroker())
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "librdkafka, 2.0.2, true",
        "librdkafka, 1.9.2, false",
        "confluent-kafka-python, 2.14.0-rdkafka-2.14.1, true",
        "confluent-kafka-python, 2.0.2-rdkafka-1.9.2, false",
        "rust-rdkafka, 0.36.2-librdkafka-2.3.0, true",
        "apache-kafka-java, 3.9.1, false"
    })
    void onlyLibrdkafkaFromRelease2OnIsSentForAnEpoch(String software, String release, boolean isSent) {
        ClientKind shown = new ClientKind();
        shown.noteSoftware(software);
        shown.noteRelease(release);

        assertThat(shown.client().canBeSentForAnEpochAfterAnAbort()).isEqualTo(isSent);
    }
}
