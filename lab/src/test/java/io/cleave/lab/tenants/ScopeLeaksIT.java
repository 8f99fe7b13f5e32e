package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenLimits;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ways in which a tenant could keep, or learn, what its scope doesn't give it. */
@Timeout(180)
class ScopeLeaksIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static KeyFolder keys;
    private static LocalCluster cluster;
    private static Address gateway;
    private static CleaveClient owner;
    private static TenantCluster tenants;

    @BeforeAll
    static void start() {
        keys = new KeyFolder(folder.resolve("keys"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                ClusterSpec.ofNodes(3).with(Setting.NODE_TIMEOUT, "10m").securedBy(keys.path()));
        gateway = cluster.startGateway().address();
        owner = cluster.endpoints().connect(ClientOptions.DEFAULTS);
        tenants = new TenantCluster(cluster, keys, gateway, owner);
    }

    @AfterAll
    static void stop() {
        owner.close();
        cluster.close();
    }

    @Test
    void aNewScopeClosesConnectionsAtAGatewayToo() throws Exception {
        owner.append("shared.news", new byte[] {1}).join();
        Credentials tenant = tenants.add("rescoped", Scope.under("shared."), Quota.NONE);
        try (TenantSocket socket = new TenantSocket(gateway, tenant)) {
            socket.call(Trespasses.fetch("shared.news"), 12);

            cluster.admin().limitToken("rescoped", new TokenLimits(ScopeView.of(Scope.under("rescoped.")), null));

            assertThat(socket.isClosedByServer()).isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void theConsumerProtocolMatchesAndDescribesOnlyWhatATokenMaySee(boolean throughGateway) throws Exception {
        String prefix = "matching" + throughGateway + ".";
        List<String> group = List.of(prefix + "group");
        owner.create(prefix + "own").join();
        owner.create("hidden.topic").join();
        Credentials member = tenants.add(prefix + "member", Scope.under(prefix), Quota.NONE);
        Credentials onlooker = tenants.add(
                prefix + "onlooker", new Scope(List.of(), List.of(), List.of(), List.of(), group), Quota.NONE);
        Map<String, Object> settings = new HashMap<>(tenants.settings(member, throughGateway));
        settings.putAll(Map.of("group.id", group.get(0), "group.protocol", "consumer"));

        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(new SubscriptionPattern(".*"));
            while (consumer.assignment().isEmpty()) {
                consumer.poll(Duration.ofMillis(100));
            }

            assertThat(assignedIn(cluster.endpoints().stockSettings(cluster.kafkaAddresses()), group))
                    .containsExactly(new TopicPartition(prefix + "own", 0));
            assertThat(assignedIn(tenants.settings(onlooker, throughGateway), group))
                    .isEmpty();
        }
    }

    private static Set<TopicPartition> assignedIn(Map<String, Object> settings, List<String> group) throws Exception {
        try (Admin admin = Admin.create(settings)) {
            var described = admin.describeConsumerGroups(group).all().get().values();
            return Iterables.getOnlyElement(Iterables.getOnlyElement(described).members())
                    .assignment()
                    .topicPartitions();
        }
    }

    @Test
    void aMadeUpIdDoesNotShowWhenAnotherTenantsTopicIsWritten() throws Exception {
        Credentials tenant = tenants.add("watcher", Scope.under("watcher."), Quota.NONE);
        owner.append("payroll.bonuses", new byte[] {1}).join();
        Uuid id = new Uuid(TopicNames.hash("payroll.bonuses"), TopicId.NO_LIFE);
        var fetch = new FetchRequestData()
                .setSessionEpoch(0)
                .setTopics(List.of(new FetchTopic().setTopicId(id).setPartitions(List.of(new FetchPartition()))));
        try (TenantSocket socket = new TenantSocket(tenants.ownerOf("payroll.bonuses"), tenant)) {
            var opened = (FetchResponseData) socket.call(fetch, 13).data();
            owner.append("payroll.bonuses", new byte[] {2}).join();

            var poll = new FetchRequestData()
                    .setSessionId(opened.sessionId())
                    .setSessionEpoch(1)
                    .setMinBytes(1)
                    .setMaxWaitMs(500);
            var polled = (FetchResponseData) socket.call(poll, 13).data();

            assertThat(polled.errorCode()).isZero();
            assertThat(polled.responses()).isEmpty();
        }
    }
}
