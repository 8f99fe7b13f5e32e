package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Release;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.api.OwnerlessTopics;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.message.InitProducerIdResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Who is given metadata that lists no partitions for a topic. */
class OwnerlessTopicsTest {
    private static final short VERSION = 4;
    private static final String JAVA = "apache-kafka-java";
    private static final String LIBRDKAFKA = "librdkafka";

    private final List<KafkaRequest> askedAgain = new ArrayList<>();

    @ParameterizedTest
    @ValueSource(strings = {JAVA, LIBRDKAFKA, "sarama", ""})
    void nobodyWhoMayBeAConsumer_whateverItsRequestWants(String software) {
        assertThat(isTold(connect(software), true)).isFalse();
        assertThat(isTold(connect(software), false)).isFalse();
        assertThat(askedAgain).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {JAVA, LIBRDKAFKA})
    void aConnectionThatIsKnownToBeAProducersAlone(String software) {
        ClientEnd client = connect(software);
        assertThat(askForId(client)).isEqualTo(Errors.NONE);

        assertThat(isTold(client, false)).isTrue();
    }

    @Test
    void notAProducerThatMayShareItsConnectionWithAConsumer() {
        ClientEnd client = connect("sarama");
        askForId(client);

        assertThat(isTold(client, true)).isFalse();
    }

    @Test
    void aGateway_whichNamesItselfOnlyOnce() {
        ClientEnd gateway = connect(Release.SOFTWARE_NAME);
        greet(gateway, "");

        assertThat(isTold(gateway, false)).isTrue();
    }

    @Test
    void heldRequestsNeitherFillTheirConnectionNorHoldUpItsOtherAnswers() {
        ClientEnd client = connect(LIBRDKAFKA);
        for (int i = 0; i < 20; i++) {
            assertThat(isTold(client, false)).isFalse();
        }

        greet(client, LIBRDKAFKA);
        askedAgain.get(0).answer(new MetadataResponseData());
        assertThat(client.receive(new MetadataResponseData(), VERSION)).isPresent();
    }

    /** A joining consumer tries three times, each over a new connection, and then waits for its next periodic refresh. */
    @Test
    void librdkafkasLastTryIsAnswered() {
        List<Boolean> tries = Stream.generate(() -> isTold(connect(LIBRDKAFKA), false))
                .limit(3)
                .toList();

        KnownBug.stillShows(
                "rdkafka-consumer-stalls-after-outage", () -> assertThat(tries).contains(true));
    }

    private ClientEnd connect(String software) {
        OwnerlessTopics ownerless = new OwnerlessTopics();
        ClientEnd client = new ClientEnd(request -> {
            switch (request.api()) {
                case API_VERSIONS -> new ApiVersionsApi().answer(request, "cluster", 0);
                case INIT_PRODUCER_ID -> CoordinatorApis.initProducerId(request);
                default -> {
                    if (!ownerless.withhold(request, true, () -> askedAgain.add(request))) {
                        request.answer(new MetadataResponseData());
                    }
                }
            }
        });
        greet(client, software);
        return client;
    }

    private static void greet(ClientEnd client, String software) {
        client.send(new ApiVersionsRequestData().setClientSoftwareName(software), VERSION);
        assertThat(client.receive(new ApiVersionsResponseData(), VERSION)).isPresent();
    }

    private static boolean isTold(ClientEnd client, boolean wantsTopicsCreated) {
        client.send(new MetadataRequestData().setAllowAutoTopicCreation(wantsTopicsCreated), VERSION);
        return client.receive(new MetadataResponseData(), VERSION).isPresent();
    }

    private static Errors askForId(ClientEnd client) {
        client.send(new InitProducerIdRequestData().setTransactionalId(null), VERSION);
        return Errors.forCode(client.receive(new InitProducerIdResponseData(), VERSION)
                .orElseThrow()
                .errorCode());
    }
}
