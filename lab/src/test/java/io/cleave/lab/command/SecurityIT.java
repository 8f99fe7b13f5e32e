package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.Http;
import io.cleave.server.config.Role;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.cleave.server.store.StoreSession;
import java.io.IOException;
import java.io.Reader;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One secure cluster, as its users find it and as an outsider does. */
@Timeout(120)
class SecurityIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(60);

    private static LocalCluster cluster;
    private static KeyFolder keys;
    private static Outsider outsider;
    private static Keys member;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Invocation.of("keys", "create", folder.resolve("keys").toString(), "--hosts", "127.0.0.1")
                .succeeded();
        keys = new KeyFolder(folder.resolve("keys"));
        member = new Keys(keys.serverFolder("127.0.0.1"));
        outsider = new Outsider(keys.authority(), folder.resolve("forged"));
        cluster = LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(3)
                        .withCoordinators(2)
                        // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                        .with(Setting.NODE_TIMEOUT, "10m")
                        .securedBy(keys.path()));
        // The cluster serves as soon as one coordinator does, and these tests knock at both.
        for (Address admin : cluster.adminAddresses()) {
            new AdminClient(List.of(admin), TIMEOUT, keys.credentials(Right.VIEWER)).status();
        }
    }

    @AfterAll
    static void noSecretWasLoggedOrPassed() throws IOException {
        try (LocalCluster ending = cluster) {
            String commandLines = Invocation.runningIn(
                            keys.path().resolveSibling("").toString())
                    .stream()
                    .map(process -> process.info().commandLine().orElse(""))
                    .collect(Collectors.joining("\n"));
            assertThat(commandLines).contains("ServerMain").doesNotContain("cleave1_", "--insecure");
            String privateKey = Files.readAllLines(member.identityFile()).get(2);
            for (ServerProcess process : ending.processes()) {
                assertThat(process.hasCrashed()).isFalse();
                assertThat(String.join("\n", process.folder().logged("")))
                        .doesNotContain("cleave1_", privateKey, Outsider.hex("cleave1_"));
            }
        }
    }

    @Test
    void noPortAmongMembersAnswersAnOutsider() throws IOException {
        Map<Address, byte[]> questions = new LinkedHashMap<>();
        for (ServerProcess process : cluster.processes()) {
            if (process.has(Role.STORE)) {
                // Clients, followers, elections and startup polls.
                for (int i = 0; i < 4; i++) {
                    questions.put(new Address("127.0.0.1", process.host().firstPort() + i), Outsider.STORE_STATUS);
                }
            } else {
                questions.put(process.config().address(Setting.PEER_PORT), new byte[Long.BYTES]);
                if (process.has(Role.NODE)) {
                    questions.put(process.config().address(Setting.BOOKIE_PORT), new byte[Long.BYTES]);
                }
            }
        }
        questions.entrySet().parallelStream()
                .forEach(question -> assertThat(outsider.learnsAt(question.getKey(), question.getValue()))
                        .as("what %s told", question.getKey())
                        .isEmpty());

        // The same questions do get answers with a member's certificate.
        int store = cluster.storeMembers().get(0).host().firstPort();
        for (Address port : List.of(
                new Address("127.0.0.1", store),
                new Address("127.0.0.1", store + 3),
                cluster.node(0).config().address(Setting.PEER_PORT))) {
            byte[] question = port.port() == store ? Outsider.STORE_STATUS : new byte[0];
            await().atMost(TIMEOUT)
                    .until(() -> !Outsider.ask(member.context(), port, question).isEmpty());
        }
    }

    @Test
    void anOutsiderCannotFenceALog() throws IOException {
        for (ServerProcess node : cluster.nodes()) {
            Address bookie = node.config().address(Setting.BOOKIE_PORT);
            assertThat(Outsider.fence(null, bookie, false)).isEqualTo(Outsider.NO_ANSWER);
            for (var identity : outsider.identities()) {
                assertThat(Outsider.fence(identity, bookie, false)).isEqualTo(Outsider.NO_ANSWER);
            }
            assertThat(Outsider.fence(member.context(), bookie, false))
                    .isNotIn(Outsider.UNAUTHORIZED, Outsider.NO_ANSWER);
            assertThat(Outsider.fence(member.context(), bookie, true))
                    .as("a request that began before TLS did")
                    .isEqualTo(Outsider.NO_ANSWER);
        }
    }

    @Test
    void everythingInTheStoreIsOnlyTheClusters() throws Exception {
        try (StoreSession store = new StoreSession(cluster.storeConfig())) {
            await().atMost(TIMEOUT).until(store::isConnected);
            List<String> paths = ZKUtil.listSubTreeBFS(store.current(), store.root());
            assertThat(paths).contains("/cleave/table", "/cleave/fence", "/cleave/lease", "/cleave/logs");
            for (String path : paths) {
                assertThat(store.current().getACL(path, null))
                        .as(path)
                        .allMatch(acl -> acl.getId().getScheme().equals("x509"));
            }
        }
    }

    @Test
    void theClientPortAnswersNothingBeforeAToken() {
        byte[] metadataOfAllTopics = {0, 0, 0, 14, 0, 3, 0, 0, 0, 0, 0, 1, 0, 0, 0, 0, 0, 0};
        byte[] hugeLength = {127, 0, 0, 0};
        byte[] tokenInPlainText = keys.credentials(Right.CLIENT).token().getBytes(StandardCharsets.UTF_8);
        for (byte[] question : List.of(metadataOfAllTopics, hugeLength, tokenInPlainText)) {
            assertThat(outsider.learnsAt(cluster.kafkaAddresses().get(0), question))
                    .isEmpty();
        }
    }

    @Test
    void kafkasOwnClientNeedsAClientToken() throws Exception {
        Properties settings = settingsOf("client");
        assertThat(send(settings, "stock")).isZero();

        for (String wrong : List.of("guess", keys.credentials(Right.OPERATOR).token())) {
            Properties changed = settingsOf("client");
            changed.replaceAll((key, value) -> value.toString().replaceAll("cleave1_\\w+", wrong));
            assertThatThrownBy(() -> send(changed, "stock")).hasCauseInstanceOf(SaslAuthenticationException.class);
        }
    }

    @Test
    void tokensComeAndGoWithoutARestart() throws Exception {
        keys.addToken("billing", Right.CLIENT);
        assertThat(send(settingsOf("billing"), "billed")).isZero();
        keys.revoke("billing");
        assertThatThrownBy(() -> send(settingsOf("billing"), "billed"))
                .hasCauseInstanceOf(SaslAuthenticationException.class);
    }

    @Test
    void tokensAreAddedLimitedAndRevokedFromTheCommandLine(@TempDir Path folder) throws Exception {
        asOperator("token", "add", "shop", "--prefix", "shop.", "--write-rate", "10MiB", "--dir", folder.toString());
        Files.copy(folder.resolve("shop.properties"), keys.path().resolve("shop.properties"));

        assertThat(send(settingsOf("shop"), "shop.orders")).isZero();
        assertThatThrownBy(() -> send(settingsOf("shop"), "billed"))
                .hasCauseInstanceOf(TopicAuthorizationException.class);
        assertThat(asOperator("token", "limit", "shop", "--max-topics", "5"))
                .contains("write shop.*", "write 10 MiB/s; 5 topics");

        asOperator("token", "revoke", "shop");
        assertThat(asOperator("token", "list")).contains("viewer").doesNotContain("shop");
    }

    @Test
    void aTokenPaysForWhatItsCarrierInflates(@TempDir Path folder) throws Exception {
        asOperator(
                "token", "add", "packer", "--prefix", "packed.", "--write-rate", "100KB", "--dir", folder.toString());
        Files.copy(folder.resolve("packer.properties"), keys.path().resolve("packer.properties"));
        var settings = settingsOf("packer");
        try (Admin admin = Admin.create(settings)) {
            admin.createTopics(List.of(new NewTopic("packed.", 1, (short) 3).configs(Map.of("carrier", "true"))))
                    .all()
                    .get();
        }
        settings.put("compression.type", "zstd");
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            producer.send(new ProducerRecord<>("packed.", "packed.1", "z".repeat(900_000)))
                    .get();
            assertThat(producer.metrics().values())
                    .filteredOn(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
                    .anyMatch(metric -> (double) metric.metricValue() > 0);
        }
        asOperator("token", "revoke", "packer");
    }

    private static String asOperator(String... command) throws Exception {
        Stream<String> connection = Stream.of(
                "--admin",
                cluster.adminAddresses().get(1).toString(),
                "--ca",
                keys.authority().toString(),
                "--token-file",
                keys.tokenFile("operator").toString());
        return Invocation.of(Stream.concat(Stream.of(command), connection).toArray(String[]::new))
                .succeeded()
                .output();
    }

    @Test
    void kcatWritesAndOurClientReads() throws Exception {
        String program = Needs.program("kcat", "kcat");
        Path record = Files.writeString(keys.path().resolveSibling("record"), "from kcat");
        String settings = keys.path().resolve("client.kcat").toString();
        Process kcat = new ProcessBuilder(
                        program,
                        "-F",
                        settings,
                        "-b",
                        cluster.bootstrapServers(),
                        "-P",
                        "-t",
                        "kcat",
                        record.toString())
                .start();
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            assertThat(kcat.waitFor()).isZero();
            assertThat(client.read("kcat", 0).get().get(0).value()).asString().isEqualTo("from kcat");
        } finally {
            kcat.destroy();
        }
    }

    @Test
    void ourClientNeedsAClientTokenAndTheRightAuthority() {
        String token = keys.credentials(Right.CLIENT).token();
        for (Credentials wrong :
                List.of(keys.credentials(Right.VIEWER), new Credentials(outsider.authority(), token))) {
            try (CleaveClient client = new Endpoints(cluster.kafkaAddresses(), List.of(), wrong)
                    .connect(ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(1)))) {
                assertThatThrownBy(client.append("never", new byte[1])::join).isInstanceOf(CompletionException.class);
            }
        }
    }

    @Test
    void theAdminApiGoesByTheTokensRight() throws IOException {
        for (Address admin : cluster.adminAddresses()) {
            assertThat(outsider.learnsInPlainTextAt(
                            admin, "GET /v1/status HTTP/1.0\r\n\r\n".getBytes(StandardCharsets.UTF_8)))
                    .isEmpty();
            assertThat(status(admin, "GET", "/livez", "")).isEqualTo(200);
            for (String path : List.of("/v1/status", "/v1/history", "/metrics", "/readyz", "/console/../v1/status")) {
                assertThat(status(admin, "GET", path, "")).isEqualTo(401);
                assertThat(status(admin, "GET", path, "guess")).isEqualTo(401);
                assertThat(status(
                                admin,
                                "GET",
                                path,
                                keys.credentials(Right.CLIENT).token()))
                        .isEqualTo(403);
            }
            String viewer = keys.credentials(Right.VIEWER).token();
            assertThat(status(admin, "GET", "/v1/status", viewer)).isEqualTo(200);
            assertThat(status(admin, "POST", "/v1/nodes/0/drain", viewer)).isEqualTo(403);
            assertThat(status(admin, "POST", "/v1/nodes/0/drain", "")).isEqualTo(401);
        }
    }

    @Test
    void aRevokedTokenThatIsStillInTheFileOpensNobodysMetrics() throws IOException {
        List<Address> ports = List.of(
                cluster.startGateway().metricsAddress(),
                cluster.storeMembers().get(0).config().address(Setting.METRICS_PORT),
                cluster.node(0).config().address(Setting.METRICS_PORT));
        String leaked = Credentials.read(keys.authority(), keys.addToken("leaked", Right.VIEWER))
                .token();
        for (Address port : ports) {
            assertThat(status(port, "GET", "/metrics", leaked)).isEqualTo(200);
        }

        cluster.admin().revokeToken("leaked");

        for (Address port : ports) {
            await().atMost(TIMEOUT).until(() -> status(port, "GET", "/metrics", leaked) == 401);
            assertThat(status(
                            port,
                            "GET",
                            "/metrics",
                            keys.credentials(Right.VIEWER).token()))
                    .isEqualTo(200);
        }
    }

    @Test
    void theHistoryNamesTheCallerWhicheverCoordinatorWasAsked() throws Exception {
        for (int i = 0; i < cluster.adminAddresses().size(); i++) {
            String name = "alice" + i;
            Invocation.of(
                            "partition",
                            "move",
                            Integer.toString(i),
                            "--admin",
                            cluster.adminAddresses().get(i).toString(),
                            "--ca",
                            keys.authority().toString(),
                            "--token-file",
                            keys.addToken(name, Right.OPERATOR).toString())
                    .succeeded();
            assertThat(cluster.admin().history(100, false))
                    .anyMatch(commit -> commit.who().equals(name));
        }
    }

    @Test
    void listeningBeyondLoopbackWithoutKeysTakesAFlag(@TempDir Path folder) throws Exception {
        Path config = Files.writeString(folder.resolve("open.properties"), "host=192.0.2.1\nroles=\n");
        assertThat(Invocation.of("server", "--config", config.toString()).output())
                .contains("start with --insecure");
        assertThat(Invocation.of("server", "--config", config.toString(), "--insecure")
                        .output())
                .contains("roles is empty");
    }

    private static int status(Address admin, String method, String path, String token) throws IOException {
        Map<String, String> headers = Map.of(Http.AUTHORIZATION, Http.BEARER + token, Http.CALLER, "operator");
        return Http.send(
                        outsider.identities().get(0).getSocketFactory(),
                        admin,
                        method,
                        path,
                        headers,
                        new byte[0],
                        Duration.ofSeconds(30))
                .status();
    }

    private static Properties settingsOf(String token) throws IOException {
        Properties settings = new Properties();
        try (Reader file = Files.newBufferedReader(keys.path().resolve(token + ".properties"))) {
            settings.load(file);
        }
        settings.put("bootstrap.servers", cluster.bootstrapServers());
        return settings;
    }

    private static long send(Properties settings, String topic) throws Exception {
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            return producer.send(new ProducerRecord<>(topic, "value")).get().offset();
        }
    }
}
