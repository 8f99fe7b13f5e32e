package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.common.Secrets;
import io.cleave.core.access.Right;
import io.cleave.core.ring.Address;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.command.Invocation;
import io.cleave.lab.kafka.Stock;
import io.cleave.lab.os.Programs;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.errors.SaslAuthenticationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginCallbackHandler;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.scram.ScramLoginModule;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A cluster and a gateway that show a company's certificate, and take its clients' certificates, its OAuth tokens and SCRAM. */
@Timeout(180)
class IdentitiesIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static Company company;
    private static MockProvider provider;
    private static KeyFolder keys;
    private static LocalCluster cluster;
    private static Address gateway;

    @BeforeAll
    static void start() throws Exception {
        company = Company.found(folder.resolve("acme")).issue("port");
        provider = new MockProvider();
        System.setProperty("org.apache.kafka.sasl.oauthbearer.allowed.urls", provider.address("token"));
        Map<Setting, String> settings = new HashMap<>(provider.settings());
        settings.putAll(Map.of(
                Setting.CLIENTS_CERTIFICATE, company.certificate("port").toString(),
                Setting.CLIENTS_KEY, company.key("port").toString(),
                Setting.CLIENTS_AUTHORITY, company.authority().toString(),
                Setting.CLIENTS_REVOKED, company.revocations().toString(),
                Setting.CLIENTS_GATEWAYS, "127.0.0.1",
                Setting.NODE_TIMEOUT, "10m"));
        keys = new KeyFolder(folder.resolve("keys"));
        ClusterSpec spec =
                ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3).securedBy(keys.path());
        for (var setting : settings.entrySet()) {
            spec = spec.with(setting.getKey(), setting.getValue());
        }
        cluster = LocalCluster.start(folder.resolve("cluster"), spec);
        Files.copy(
                cluster.node(0).folder().configFile(),
                Files.createDirectories(cluster.folder().resolve("gateway-0")).resolve("identities.properties"));
        gateway = cluster.startGateway().address();
    }

    @AfterAll
    static void stop() throws IOException {
        provider.close();
        try (LocalCluster ending = cluster;
                Stream<Path> files = Files.walk(ending.folder())) {
            assertThat(ending.processes()).noneMatch(ServerProcess::hasCrashed);
            for (Path log : files.filter(file -> file.toString().matches(".*/(server|changes|refusals)\\.log"))
                    .toList()) {
                assertThat(log)
                        .content()
                        .doesNotContain(Secrets.PREFIX, "PRIVATE KEY")
                        .doesNotContainPattern("eyJ[\\w-]{20}");
            }
        }
    }

    @Test
    void everyKindOfLoginHasItsTokensScope_throughASplitAndAKill() throws Exception {
        company.issue("billing");
        token("add", "billing", "--prefix=billing.", "--scram", "--dir=" + folder, "--oauth=billing-brief");
        assertThat(token("allow", "billing", "--certificate=cn=billing, o=Acme"))
                .contains("oauth:billing-brief; scram:; certificate:CN=billing,O=Acme");
        String secret = Files.readString(folder.resolve("billing.token")).strip();
        List<KafkaProducer<String, String>> producers = new ArrayList<>();
        for (Address door : doors()) {
            for (var login : List.of(
                    byOAuth("billing-brief"),
                    byCertificate("billing"),
                    byScram("SCRAM-SHA-256", "billing", secret),
                    byScram("SCRAM-SHA-512", "billing", secret))) {
                producers.add(new KafkaProducer<>(at(door, login), new StringSerializer(), new StringSerializer()));
            }
        }
        Stock stock = new Stock(cluster);
        int sent = sendFromEach(producers);
        stock.cutOver(stock.splitUpToCutover("billing.orders"));
        sent += sendFromEach(producers);
        ServerProcess owner = cluster.node(stock.ownerOf("billing.orders"));
        owner.kill();
        owner.start();
        do {
            sent += sendFromEach(producers);
        } while (!hasRenewed(producers.get(0)) || !hasRenewed(producers.get(4)));
        for (KafkaProducer<String, String> producer : producers) {
            assertThatThrownBy(producer.send(new ProducerRecord<>("other.orders", "trespass"))::get)
                    .hasCauseInstanceOf(TopicAuthorizationException.class);
            producer.close();
        }
        for (Address door : doors()) {
            sendByKcat(
                    door,
                    "security.protocol=SSL",
                    "ssl.key.location=" + company.key("billing"),
                    "ssl.certificate.location=" + company.certificate("billing"));
            sendByKcat(
                    door,
                    "security.protocol=SASL_SSL",
                    "sasl.mechanism=SCRAM-SHA-512",
                    "sasl.username=billing",
                    "sasl.password=" + secret);
            sent += 2;
            assertIsRefused(at(door, byScram("SCRAM-SHA-256", "billing", secret + "x")), "allows SCRAM");
            assertIsRefused(at(door, byScram("SCRAM-SHA-256", secret, "billing")), "allows SCRAM");
            assertIsRefused(at(door, byOAuth("client")), "no token allows [oauth:client]");
        }
        cluster.awaitServing();

        // It trusts only the cluster's own authority.
        try (CleaveClient reader = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            assertThat(reader.read("billing.orders", sent - 1).join()).hasSize(1);
        }
    }

    @Test
    void connectionsEndWithTheirCredentials_unlessThoseAreRenewed() throws Exception {
        company.issue("stolen").issue("kept");
        token(
                "add",
                "ending",
                "--prefix=ending.",
                "--oauth=ending",
                "--certificate=CN=stolen,O=Acme",
                "--certificate=CN=kept,O=Acme");
        token("add", "leaving", "--prefix=leaving.", "--oauth=leaving", "--oauth=staying");
        assertThat(folder.resolve("ending.token")).doesNotExist();
        List<TenantSocket> lasting = new ArrayList<>();
        List<TenantSocket> ending = new ArrayList<>();
        for (Address door : doors()) {
            ending.add(socketByOAuth(door, provider.token("leaving", Duration.ofHours(1))));
            ending.add(TenantSocket.byCertificate(door, company, "stolen"));
            lasting.add(TenantSocket.byCertificate(door, company, "kept"));
            lasting.add(socketByOAuth(door, provider.token("ending", Duration.ofHours(1))));
            String brief = provider.token("ending", MockProvider.BRIEF);
            TenantSocket renewing = socketByOAuth(door, brief);
            renewing.logInByOAuth(provider.token("ending", Duration.ofHours(1)));
            lasting.add(renewing);
            ending.add(socketByOAuth(door, brief));
        }

        company.revoke("stolen");
        token("disallow", "leaving", "--oauth=leaving");

        for (TenantSocket socket : ending) {
            try (socket) {
                assertThat(socket.isClosedByServer()).isTrue();
            }
        }
        for (Address door : doors()) {
            assertThatThrownBy(() -> TenantSocket.byCertificate(door, company, "stolen"))
                    .isInstanceOf(IOException.class);
            assertIsRefused(at(door, byOAuth("leaving")), "no token allows");
            socketByOAuth(door, provider.token("staying", Duration.ofHours(1))).close();
        }
        for (TenantSocket socket : lasting) {
            socket.call(new MetadataRequestData(), 12);
        }
        token("revoke", "ending");
        for (TenantSocket socket : lasting) {
            try (socket) {
                assertThat(socket.isClosedByServer()).isTrue();
            }
        }
    }

    @Test
    void thePortsCertificateIsReplacedWhileItsConnectionsStay() throws Exception {
        Credentials client = new Credentials(
                company.authority(), keys.credentials(Right.CLIENT).token());
        try (TenantSocket open = new TenantSocket(gateway, client)) {
            company.issueWithRsa("renewed");
            Files.copy(
                    company.certificate("renewed"), company.certificate("port"), StandardCopyOption.REPLACE_EXISTING);
            await().atMost(Stock.TIMEOUT)
                    .until(() -> !cluster.node(0)
                            .folder()
                            .logged("still uses the earlier")
                            .isEmpty());
            assertThat(subjectShownAt(doors().get(0))).isEqualTo("CN=port,O=Acme");

            Files.copy(company.key("renewed"), company.key("port"), StandardCopyOption.REPLACE_EXISTING);

            for (Address door : doors()) {
                await().atMost(Stock.TIMEOUT).until(() -> subjectShownAt(door).equals("CN=renewed,O=Acme"));
            }
            open.call(new MetadataRequestData(), 12);
        }
    }

    private static List<Address> doors() {
        return List.of(cluster.kafkaAddresses().get(0), gateway);
    }

    private static int sendFromEach(List<KafkaProducer<String, String>> producers) throws Exception {
        for (KafkaProducer<String, String> producer : producers) {
            producer.send(new ProducerRecord<>("billing.orders", "order")).get();
        }
        return producers.size();
    }

    private static boolean hasRenewed(KafkaProducer<String, String> producer) {
        return producer.metrics().values().stream()
                .anyMatch(metric -> metric.metricName().name().equals("successful-reauthentication-total")
                        && (double) metric.metricValue() > 0);
    }

    private static void sendByKcat(Address door, String... settings) {
        List<String> command = new ArrayList<>(List.of(
                Needs.program("kcat", "kcat"),
                "-P",
                "-b" + door,
                "-tbilling.orders",
                "-Xenable.idempotence=true",
                "-Xssl.ca.location=" + company.authority()));
        Stream.of(settings).forEach(setting -> command.add("-X" + setting));
        Programs.run(command, "order\n");
    }

    private static void assertIsRefused(Map<String, Object> settings, String reason) {
        try (Admin admin = Admin.create(settings)) {
            assertThatThrownBy(admin.listTopics().names()::get)
                    .hasCauseInstanceOf(SaslAuthenticationException.class)
                    .hasMessageContaining(reason);
        }
    }

    /** Under a name that only the certificate's wildcard covers. */
    private static String subjectShownAt(Address door) throws Exception {
        try (SSLSocket socket = TenantSocket.secured(door, "bootstrap.cleave.test", company.authority(), null)) {
            return socket.getSession().getPeerPrincipal().getName();
        }
    }

    private static TenantSocket socketByOAuth(Address door, String token) throws Exception {
        return TenantSocket.byOAuth(door, company.authority(), token);
    }

    private static Map<String, Object> at(Address door, Map<String, Object> login) {
        Map<String, Object> settings = new HashMap<>(Map.of(
                "bootstrap.servers",
                door.toString(),
                "security.protocol",
                "SASL_SSL",
                "ssl.truststore.type",
                "PEM",
                "ssl.truststore.location",
                company.authority().toString()));
        settings.putAll(login);
        return settings;
    }

    private static Map<String, Object> byOAuth(String client) {
        return Map.of(
                "sasl.mechanism", "OAUTHBEARER",
                "sasl.jaas.config", "%s required id=\"%s\";".formatted(OAuthBearerLoginModule.class.getName(), client),
                "sasl.login.callback.handler.class", OAuthBearerLoginCallbackHandler.class,
                "sasl.oauthbearer.token.endpoint.url", provider.address("token"),
                "sasl.oauthbearer.client.credentials.client.id", client,
                "sasl.oauthbearer.client.credentials.client.secret", "any",
                "sasl.login.refresh.window.factor", "0.5",
                "sasl.login.refresh.min.period.seconds", "0",
                "sasl.login.refresh.buffer.seconds", "0");
    }

    private static Map<String, Object> byCertificate(String name) throws IOException {
        return Map.of(
                "security.protocol",
                "SSL",
                "ssl.keystore.type",
                "PEM",
                "ssl.keystore.key",
                Files.readString(company.key(name)),
                "ssl.keystore.certificate.chain",
                Files.readString(company.certificate(name)));
    }

    private static Map<String, Object> byScram(String mechanism, String user, String password) {
        return Map.of(
                "sasl.mechanism",
                mechanism,
                "sasl.jaas.config",
                "%s required username=\"%s\" password=\"%s\";"
                        .formatted(ScramLoginModule.class.getName(), user, password));
    }

    private static String token(String... arguments) throws Exception {
        List<String> all = new ArrayList<>(List.of("token"));
        all.addAll(List.of(arguments));
        all.add("--admin="
                + cluster.adminAddresses().stream().map(Address::toString).collect(Collectors.joining(",")));
        all.addAll(List.of("--ca=" + keys.authority(), "--token-file=" + keys.tokenFile("operator")));
        return Invocation.of(all.toArray(String[]::new)).succeeded().output();
    }
}
