package io.cleave.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.reflect.Reflection;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.ring.Address;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.produce.ModelOwners;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.api.GatewayRoll;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ClientEnd;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ApiVersionsResponseData;
import org.apache.kafka.common.message.DescribeClusterRequestData;
import org.apache.kafka.common.message.DescribeClusterResponseData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What gateways that announce themselves to one node show each kind of client. */
class TierTest {
    private static final short FIRST = 0;
    private static final short METADATA = 1;
    private static final short GREETING = 3;

    private final GatewayRoll roll = new GatewayRoll();
    private final ModelOwners owners = new ModelOwners();
    private final List<Forwarder> forwarders = new ArrayList<>();
    private final Tier one = gateway("one", "token");
    private final Tier other = gateway("other", "token");

    @ParameterizedTest
    @ValueSource(strings = {"", "kafka-python"})
    void kafkaPythonIsToldOfItsTokensOtherGatewaysInItsNetwork(String software) {
        gateway("strangers", "another token");
        gateway("127.0.0.1", "token");
        one.afterRefreshing(() -> {});
        forwarders.forEach(Forwarder::poll);

        MetadataResponseData shown = shownBy(one, software);

        KnownBug.stillShows(
                "gateway-tier-strands-clients",
                () -> assertThat(shown.brokers())
                        .extracting(MetadataResponseBroker::host)
                        .contains("strangers"));
        assertThat(shown.brokers()).extracting(MetadataResponseBroker::host).containsExactly("one", "other");
        assertThat(shown.controllerId()).isEqualTo(SingleBroker.ID);
    }

    @ParameterizedTest
    @ValueSource(strings = {"librdkafka", "karafka"})
    void librdkafkaIsShownEachGatewayUnderItsOwnId(String software) {
        assertThat(shownBy(one, software).brokers()).hasSize(1);
        assertThat(shownBy(one, software).controllerId())
                .isNotEqualTo(shownBy(other, software).controllerId());
    }

    @ParameterizedTest
    @ValueSource(strings = {"kgo", "librdkafka", "sarama", "kafka-python"})
    void aGreetingMayNameTheIdThatItsClientWasShown(String software) {
        assertThat(greet(one, software, shownBy(one, software).controllerId())).isEqualTo(Errors.NONE);
        assertThat(greet(one, software, SingleBroker.ownIdOf(new Address("other", 9092))))
                .isEqualTo(Errors.REBOOTSTRAP_REQUIRED);
    }

    @Test
    void withoutSecurityNoClientIsLedToAnAddressThatItWasNotGiven() {
        gateway("re-pointed", AuditLog.ANONYMOUS);

        assertThat(shownBy(gateway("own", AuditLog.ANONYMOUS), "kafka-python").brokers())
                .extracting(MetadataResponseBroker::host)
                .containsExactly("own");
    }

    /** An admin client would wait for each of them when it lists groups. */
    @Test
    void aListOfAllTopicsNamesOtherGatewaysOnlyToKafkaPythonsProducer() {
        one.afterRefreshing(() -> {});
        forwarders.forEach(Forwarder::poll);

        assertThat(listedTo("kafka-python-producer-1")).containsExactly(new Address("other", 9092));
        assertThat(listedTo("kafka-python-2.0.2")).isEmpty();
    }

    /** Before release 4.0 it doesn't return to its bootstrap list. */
    @Test
    void javasClientIsToldOfAnotherGateway() {
        one.afterRefreshing(() -> {});
        forwarders.forEach(Forwarder::poll);
        var brokers = shownBy(one, "apache-kafka-java").brokers();

        KnownBug.stillShows("tier-strands-spring", () -> assertThat(brokers).hasSize(2));
    }

    /** It asks every id that it has ever been shown for its groups, and each gateway gives all. */
    @Test
    void librdkafkaKnowsOneBrokerAfterUsingTwoGateways() {
        var ids = Stream.of(one, other)
                .map(gateway -> shownBy(gateway, "librdkafka").controllerId())
                .distinct()
                .toList();

        KnownBug.stillShows("tier-breaks-group-lists", () -> assertThat(ids).hasSize(1));
    }

    /** It follows its coordinator only to a new address. */
    @Test
    void saramaIsShownOneBroker() {
        assertThat(shownBy(other, "sarama").brokers())
                .extracting(MetadataResponseBroker::nodeId)
                .containsExactly(SingleBroker.ID);
    }

    @Test
    void anAnnouncementWithoutAnAddressClosesItsConnection() {
        ClientEnd node = new ClientEnd(request -> request.guarded(() -> roll.handle(request, () -> {})));

        node.send(GatewayRoll.announcement("", new Address("", 1)), FIRST);

        assertThat(node.isOpen()).isFalse();
    }

    private List<Address> listedTo(String clientId) {
        List<Address> others = new ArrayList<>();
        ClientEnd client = new ClientEnd(
                request -> others.addAll(one.brokerForList(request).others()));
        client.send(new MetadataRequestData(), FIRST, clientId);
        return others;
    }

    private Tier gateway(String host, String token) {
        ClientEnd node = new ClientEnd(token, request -> roll.handle(request, () -> {}));
        Transport transport = Reflection.newProxy(Transport.class, (proxy, method, arguments) -> {
            if (!method.getName().equals("send")) {
                return method.invoke(owners.transport(0), arguments);
            }
            node.send(((RawMessage) arguments[1]).parse(new DescribeClusterRequestData()), FIRST);
            var response =
                    node.receive(new DescribeClusterResponseData(), FIRST).orElseThrow();
            ((Transport.Reply) arguments[3]).answered(RawMessage.of(response, FIRST));
            return true;
        });
        Forwarder forwarder = new Forwarder(transport, owners, new Random(0), Runnable::run);
        forwarders.add(forwarder);
        Tier tier = new Tier(new Address(host, 9092), forwarder, !token.equals(AuditLog.ANONYMOUS));
        tier.announce();
        forwarder.poll();
        return tier;
    }

    private static Errors greet(Tier gateway, String software, int id) {
        short version = 5;
        ClientEnd client = new ClientEnd(request -> new ApiVersionsApi().answer(request, "c", gateway::isKnownAs));
        client.send(
                new ApiVersionsRequestData()
                        .setClientSoftwareName(software)
                        .setClusterId("c")
                        .setNodeId(id),
                version);
        return Errors.forCode(client.receive(new ApiVersionsResponseData(), version)
                .orElseThrow()
                .errorCode());
    }

    private static MetadataResponseData shownBy(Tier gateway, String software) {
        ClientEnd client = new ClientEnd(request -> {
            if (request.api() == Api.API_VERSIONS) {
                new ApiVersionsApi().answer(request, "", SingleBroker.ID);
            } else {
                request.answer(gateway.brokerAmongOthersFor(request)
                        .metadata(RawMessage.of(new MetadataResponseData(), METADATA)));
            }
        });
        client.send(new ApiVersionsRequestData().setClientSoftwareName(software), GREETING);
        client.receive(new ApiVersionsResponseData(), GREETING);
        client.send(new MetadataRequestData(), METADATA);
        return client.receive(new MetadataResponseData(), METADATA).orElseThrow();
    }
}
