package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.Attempt;
import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.ClientOptions;
import io.cleave.client.RecordHandler;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.common.Credentials;
import io.cleave.common.RelayTags;
import io.cleave.common.Secrets;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.TopicId;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.kafka.RawClient;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenLimits;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.admin.api.TokenView;
import io.cleave.server.config.Setting;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Tokens;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Tenants of one secure cluster, who come directly and through a gateway. */
@Timeout(180)
class TenantsIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);
    private static final int KIB = 1024;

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
        owner.append("other.secrets", new byte[] {1}).join();
        owner.append("shared.news", new byte[] {2}).join();
        owner.commit("other.group", Map.of("other.secrets", 1L)).join();
    }

    @AfterAll
    static void stop() {
        owner.close();
        try (LocalCluster ending = cluster) {
            assertThat(tenants.audited("changes") + tenants.audited("refusals")).doesNotContain(Secrets.PREFIX);
            assertThat(ending.processes()).noneMatch(ServerProcess::hasCrashed);
        }
    }

    @Test
    void everyVersionOfEveryRequestIsRefusedForAnotherTenantsNames() throws Exception {
        Credentials tenant = tenants.add("prying", Scope.under("prying."), Quota.NONE);
        owner.create("prying.own").join();
        owner.commit("prying.own", Map.of("prying.own", 0L, "other.secrets", 1L))
                .join();
        Uuid id;
        try (Admin admin = Admin.create(cluster.endpoints().stockSettings(cluster.kafkaAddresses()))) {
            id = admin.describeTopics(List.of("other.secrets"))
                    .allTopicNames()
                    .get()
                    .values()
                    .iterator()
                    .next()
                    .topicId();
        }
        Trespasses trespasses = new Trespasses("other.secrets", id, "other.group", "prying.own");
        List<Address> doors = new ArrayList<>(cluster.kafkaAddresses());
        doors.add(gateway);

        for (Address door : doors) {
            try (TenantSocket socket = new TenantSocket(door, tenant)) {
                for (Api api : Stream.of(Api.values())
                        .filter(each -> each.access() == Api.Access.BY_NAME)
                        .toList()) {
                    var versions = Api.advertised().apiKeys().find(api.key().id);
                    for (int version = Math.max(versions.minVersion(), api.key().oldestVersion());
                            version <= versions.maxVersion();
                            version++) {
                        for (ApiMessage request : trespasses.of(api, version)) {
                            tenants.expectRefusal(socket, request, version);
                        }
                    }
                }
            }
        }

        assertThat(owner.read("other.secrets", 0).join()).hasSize(1);
        assertThat(owner.committed("other.group").join()).isEqualTo(Map.of("other.secrets", 1L));
        assertThat(owner.listTopics("other.").join().names()).containsExactly("other.secrets");
        await().atMost(TIMEOUT).until(() -> tenants.audited("refusals").contains("\"who\":\"prying\",\"from\":\"127."));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stockClientsWorkWithinTheirScopeAndSeeNothingElse(boolean throughGateway) throws Exception {
        String prefix = "stock" + throughGateway + ".";
        List<String> own = List.of(prefix);
        Scope scope = new Scope(List.of(prefix, "shared."), own, own, own, List.of());
        Map<String, Object> settings =
                tenants.settings(tenants.add("stock" + throughGateway, scope, Quota.NONE), throughGateway);
        Map<String, Object> consuming = new HashMap<>(settings);
        consuming.putAll(
                Map.of("group.id", prefix + "group", "auto.offset.reset", "earliest", "enable.auto.commit", "false"));

        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
                var consumer = new KafkaConsumer<>(consuming, new StringDeserializer(), new StringDeserializer());
                Admin admin = Admin.create(settings)) {
            producer.send(new ProducerRecord<>(prefix + "orders", "mine")).get();
            consumer.subscribe(Pattern.compile(".*"));
            Set<String> read = new HashSet<>();
            while (read.size() < 2) {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> read.add(record.topic()));
            }
            consumer.commitSync();

            assertThat(read).containsExactlyInAnyOrder(prefix + "orders", "shared.news");
            assertThat(admin.listTopics().names().get()).isEqualTo(read);
            assertThat(admin.listGroups().all().get())
                    .map(GroupListing::groupId)
                    .containsExactly(prefix + "group");
            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("shared.news", "graffiti"))
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() ->
                            admin.deleteTopics(List.of("shared.news")).all().get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> admin.describeTopics(List.of("other.secrets"))
                            .allTopicNames()
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            consumer.partitionsFor("shared.missing");
            assertThat(owner.listTopics("shared.").join().names()).containsExactly("shared.news");
            admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.TOPIC, prefix + "orders"),
                            List.of(new AlterConfigOp(
                                    new ConfigEntry("retention.ms", "60000"), AlterConfigOp.OpType.SET))))
                    .all()
                    .get();
            admin.deleteRecords(Map.of(new TopicPartition(prefix + "orders", 0), RecordsToDelete.beforeOffset(1)))
                    .all()
                    .get();
            assertThatThrownBy(() -> admin.deleteRecords(
                                    Map.of(new TopicPartition("shared.news", 0), RecordsToDelete.beforeOffset(1)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            assertThatThrownBy(() -> admin.describeLogDirs(List.of(
                                    admin.describeCluster().controller().get().id()))
                            .allDescriptions()
                            .get())
                    .hasCauseInstanceOf(ClusterAuthorizationException.class);
            admin.deleteTopics(List.of(prefix + "orders")).all().get();
        }
        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(tenants.audited("changes"))
                        .contains(prefix + "orders retention.ms=60000", prefix + "orders before=1"));
        await().atMost(TIMEOUT)
                .until(() -> tenants.audited("changes")
                        .contains("\"action\":\"DeleteTopics\",\"target\":\"" + prefix + "orders\",\"result\":\"OK\""));
    }

    @Test
    void cleavesClientKeepsToItsScope() {
        try (CleaveClient client =
                tenants.connect(tenants.add("native", Scope.under("native."), Quota.NONE), ClientListener.NONE)) {
            client.append("native.a", new byte[1]).join();
            owner.commit("native.group", Map.of("native.a", 1L, "other.secrets", 1L))
                    .join();

            assertThat(client.listTopics("").join().names()).containsExactly("native.a");
            assertThat(client.listTopics("other.").join().names()).isEmpty();
            assertThat(client.committed("native.group").join()).containsOnlyKeys("native.a");
            assertThatThrownBy(client.append("other.secrets", new byte[1])::join)
                    .hasMessageContaining("was not stored");
            CompletableFuture<Object> tailed = new CompletableFuture<>();
            Tail tail = client.tail(new RecordHandler() {
                @Override
                public void onRecord(TopicRecord record) {
                    tailed.complete(record);
                }

                @Override
                public void onFailure(String topic, CleaveException failure) {
                    tailed.completeExceptionally(failure);
                }
            });
            tail.follow("other.secrets", 0);
            assertThat(List.<CompletableFuture<?>>of(
                            tailed,
                            client.read("other.secrets", 0),
                            client.readAll(List.of("other.secrets"), record -> {}),
                            client.endOffset("other.secrets"),
                            client.create("other.new"),
                            client.delete("other.secrets"),
                            client.committed("other.group")))
                    .allSatisfy(call ->
                            assertThatThrownBy(call::join).message().containsIgnoringCase("authorization failed"));
        }
    }

    /** The relay is where the token is known, so it must refuse before it passes anything on. */
    @Test
    void aRelayChecksTheScopeAndChargesTheQuota() throws Exception {
        Credentials tenant = tenants.add("relayed", Scope.under("relayed."), new Quota(KIB, 0, 0));
        try (TenantSocket relay = new TenantSocket(cluster.kafkaAddresses().get(0), tenant)) {
            ProduceRequestData request =
                    RawClient.onRing(owner.ring().version(), Trespasses.produce("other.secrets", 64 * KIB));
            request.unknownTaggedFields().add(RelayTags.of(new Relayed.Ticket(1, 1)));

            AbstractResponse response = relay.call(request, 12);

            assertThat(response.errorCounts()).containsOnlyKeys(Errors.TOPIC_AUTHORIZATION_FAILED);
            assertThat(response.throttleTimeMs()).isPositive();
        }
    }

    @Test
    void revokingClosesOpenConnectionsEverywhere() throws Exception {
        Credentials added = tenants.add("leaving", Scope.under("leaving."), Quota.NONE);
        Credentials inFile = Credentials.read(keys.authority(), keys.addToken("filed", Right.CLIENT));
        List<TenantSocket> sockets = new ArrayList<>();
        for (Credentials tenant : List.of(added, inFile)) {
            for (Address door : Stream.concat(cluster.kafkaAddresses().stream(), Stream.of(gateway))
                    .toList()) {
                sockets.add(new TenantSocket(door, tenant));
                sockets.get(sockets.size() - 1).call(new MetadataRequestData(), 12);
            }
        }

        cluster.admin().revokeToken("leaving");
        cluster.admin().revokeToken("filed");

        for (TenantSocket socket : sockets) {
            try (socket) {
                assertThat(socket.isClosedByServer()).isTrue();
            }
        }
        for (Credentials tenant : List.of(added, inFile)) {
            try (Admin admin = Admin.create(tenants.settings(tenant, tenant.equals(added)))) {
                assertThatThrownBy(() -> admin.listTopics().names().get())
                        .hasCauseInstanceOf(SaslAuthenticationException.class);
            }
        }
        assertThat(cluster.admin().revokeToken("leaving").token().revoked()).isTrue();
        assertThat(cluster.admin().tokens())
                .map(TokenView::name)
                .contains("operator")
                .doesNotContain("leaving", "filed");
        assertThatThrownBy(() -> cluster.admin()
                        .addToken(new TokenOrder(
                                "back", null, Tokens.digest(added.token()), ScopeView.of(Scope.EVERYTHING), null)))
                .hasMessageContaining("revoked token 'leaving'");
        await().atMost(TIMEOUT).until(() -> tenants.audited("changes").contains("POST /v1/tokens/filed/revoke"));
    }

    @Test
    void aNarrowerScopeEndsAFetchSession() throws Exception {
        Credentials tenant = tenants.add("narrowed", Scope.under("shared."), Quota.NONE);
        Address door = tenants.ownerOf("shared.news");
        try (TenantSocket socket = new TenantSocket(door, tenant)) {
            assertThat(socket.call(Trespasses.fetch("shared.news").setSessionEpoch(0), 12)
                            .errorCounts())
                    .containsOnlyKeys(Errors.NONE);

            cluster.admin().limitToken("narrowed", new TokenLimits(ScopeView.of(Scope.under("narrowed.")), null));

            assertThat(socket.isClosedByServer()).isTrue();
        }
        try (TenantSocket socket = new TenantSocket(door, tenant)) {
            tenants.expectRefusal(socket, Trespasses.fetch("shared.news"), 12);
        }
    }

    /** Only a least time is asserted, which a slow machine can't spoil. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aClientThatIgnoresThrottlingIsSlowedAllTheSame(boolean throughGateway) throws Exception {
        String topic = "deaf" + throughGateway;
        Credentials tenant = tenants.add(topic, Scope.under(topic), new Quota(64 * KIB, 64 * KIB, 0));
        owner.append(topic, new byte[64 * KIB]).join();
        Address door = throughGateway ? gateway : tenants.ownerOf(topic);

        for (Supplier<ApiMessage> request : List.<Supplier<ApiMessage>>of(
                () -> Trespasses.fetch(topic), () -> Trespasses.produce(topic, 64 * KIB))) {
            try (TenantSocket socket = new TenantSocket(door, tenant)) {
                long start = System.nanoTime();
                for (int i = 0; i < 4; i++) {
                    assertThat(socket.call(request.get(), 12).errorCounts()).containsOnlyKeys(Errors.NONE);
                }
                // The first is within the burst, and the last is paid for afterwards.
                assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(1900));
            }
        }
    }

    @Test
    void reconnectingEvadesNoQuota() throws Exception {
        Credentials tenant = tenants.add("restless", Scope.under("restless"), new Quota(64 * KIB, 0, 0));
        long start = System.nanoTime();

        for (int bytes : List.of(8 * 64 * KIB, 1)) {
            try (TenantSocket socket = new TenantSocket(cluster.kafkaAddresses().get(0), tenant)) {
                socket.call(Trespasses.produce("restless", bytes), 12);
            }
        }

        assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(1900));
    }

    @Test
    void requestsOtherThanAppendsAndFetchesAreThrottledToo() throws Exception {
        Credentials tenant = tenants.add("chatty", Scope.under("chatty."), new Quota(KIB, 0, 0));
        List<String> groups = Collections.nCopies(100, "chatty." + "x".repeat(20 * KIB));
        try (TenantSocket socket = new TenantSocket(cluster.kafkaAddresses().get(0), tenant)) {
            long start = System.nanoTime();

            socket.call(new FindCoordinatorRequestData().setCoordinatorKeys(groups), 4);
            // Version 0 has no field for the time to wait.
            socket.call(new FindCoordinatorRequestData().setKey("chatty.a"), 0);

            // Nearly 4 MiB went in and out, of which one is within the burst.
            assertThat(Duration.ofNanos(System.nanoTime() - start)).isGreaterThan(Duration.ofMillis(2500));
        }
    }

    @Test
    void aMadeUpIdDoesNotRevealWhetherAnotherTenantsTopicExists() throws Exception {
        Credentials tenant = tenants.add("guesser", Scope.under("guesser."), Quota.NONE);
        for (String topic : List.of("other.secrets", "other.absent")) {
            for (long life : List.of(TopicId.TWIN_LIFE, TopicId.NO_LIFE, 1L)) {
                Uuid id = new Uuid(TopicNames.hash(topic), life);
                ApiMessage append =
                        new Trespasses(topic, id, "", "").of(Api.PRODUCE, 13).get(0);
                try (TenantSocket socket = new TenantSocket(tenants.ownerOf(topic), tenant)) {
                    assertThat(socket.call(append, 13).errorCounts())
                            .as("%s in life %d", topic, life)
                            .containsOnlyKeys(Errors.UNKNOWN_TOPIC_ID);
                }
            }
        }
    }

    @Test
    void throttledClientsLoseNothingAndKeepTheirConnections() throws Exception {
        Credentials tenant = tenants.add("slow", Scope.under("slow."), new Quota(64 * KIB, 0, 0));
        List<Duration> pauses = new CopyOnWriteArrayList<>();
        List<Attempt.Result> attempts = new CopyOnWriteArrayList<>();
        ClientListener listener = new ClientListener() {
            @Override
            public void throttled(int node, boolean reads, Duration pause) {
                pauses.add(pause);
            }

            @Override
            public void attemptEnded(String topic, byte[] value, Attempt attempt, long offset) {
                attempts.add(attempt.result());
            }
        };
        try (CleaveClient client = tenants.connect(tenant, listener)) {
            client.create("slow.a").join();
            // The pause after this is longer than the client would put up with a silent node.
            client.append("slow.a", new byte[448 * KIB]).join();

            assertThat(client.append("slow.a", new byte[1]).join()).isEqualTo(1);
        }

        assertThat(pauses).isNotEmpty();
        assertThat(attempts).doesNotContain(Attempt.Result.UNKNOWN);
    }

    @Test
    void aQuotaOnTopicsIsExactAndHoldsOnEveryPath() throws Exception {
        Credentials tenant = tenants.add("hoarder", Scope.under("hoarder."), new Quota(0, 0, 10));
        try (CleaveClient client = tenants.connect(tenant, ClientListener.NONE);
                Admin admin = Admin.create(tenants.settings(tenant, true));
                var producer = new KafkaProducer<>(
                        tenants.settings(tenant, false), new StringSerializer(), new StringSerializer())) {
            List<CompletableFuture<Boolean>> stored = IntStream.range(0, 100)
                    .mapToObj(i ->
                            client.append("hoarder." + i, new byte[1]).handle((offset, failure) -> failure == null))
                    .toList();

            assertThat(stored.stream().filter(CompletableFuture::join)).hasSize(10);
            assertThatThrownBy(() -> admin.createTopics(List.of(new NewTopic("hoarder.x", 1, (short) 3)))
                            .all()
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            assertThatThrownBy(() ->
                            producer.send(new ProducerRecord<>("hoarder.y", "")).get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
            List<String> names = client.listTopics("").join().names();
            assertThat(names).hasSize(10);
            var growth = admin.createPartitions(Map.of(names.get(0), NewPartitions.increaseTo(2)));
            assertThatThrownBy(growth.all()::get).hasCauseInstanceOf(PolicyViolationException.class);

            client.delete(names.get(0)).join();
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> client.create("hoarder.z").join());

            names.forEach(name -> client.delete(name).join());
            await().atMost(TIMEOUT)
                    .ignoreExceptions()
                    .until(() -> client.create("hoarder.w", 9).join());
            assertThat(client.create("hoarder.v")).failsWithin(TIMEOUT);
        }
    }

    @Test
    void aClientTokenOpensNothingInTheAdminApi() {
        AdminClient admin = new AdminClient(
                cluster.adminAddresses(), TIMEOUT, tenants.add("curious", Scope.under("curious."), Quota.NONE));

        assertThatThrownBy(() -> admin.topics("", "")).hasMessageContaining("needs 'viewer'");
        assertThatThrownBy(() -> admin.limitToken("curious", new TokenLimits(ScopeView.of(Scope.EVERYTHING), null)))
                .hasMessageContaining("needs 'operator'");
        await().atMost(TIMEOUT).until(() -> tenants.audited("refusals").contains("POST /v1/tokens/curious/limit"));
    }
}
