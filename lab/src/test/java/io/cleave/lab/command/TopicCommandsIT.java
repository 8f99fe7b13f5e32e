package io.cleave.lab.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.cli.Cleave;
import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.access.Scope;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.config.Setting;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Tokens;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The topic and group commands, on a secure cluster. Those that read or print records run in processes of their own. */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TopicCommandsIT {
    private final Path folder;
    private final KeyFolder keys;
    private final LocalCluster cluster;

    /** Options with which a command finds the nodes through the admin API, and may do anything. */
    private final String operator;

    TopicCommandsIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        this.folder = folder;
        keys = new KeyFolder(folder.resolve("keys"));
        cluster = LocalCluster.start(
                folder.resolve("cluster"),
                // No fault is coming, so a node that a busy machine holds up keeps its partitions.
                ClusterSpec.ofNodes(3)
                        .withStoreMembers(1)
                        .withPartitions(3)
                        .with(Setting.NODE_TIMEOUT, "10m")
                        .securedBy(keys.path()));
        operator = " --timeout 60s --admin %s --ca %s --token-file %s --client-token-file %s"
                .formatted(
                        cluster.adminAddresses().get(0),
                        keys.authority(),
                        keys.tokenFile("viewer"),
                        keys.tokenFile("client"));
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void aTopicIsCreatedWrittenDescribedReadAndDeleted() throws Exception {
        run("topic create orders/eu --partitions 3 --set max.message.bytes=2000" + operator)
                .succeeded();
        refused(run("topic create orders/eu" + operator), "already exists");
        refused(run("topic create state --set cleanup.policy=shred" + operator), "cleanup.policy=shred is refused");

        assertThat(pipe("a:1\na:zwölf\nnone\n", "topic produce orders/eu --partition 2 --key-separator :" + operator)
                        .succeeded()
                        .output())
                .contains("3 records");
        refused(run("topic produce orders/eu " + "x".repeat(3000) + operator), "max.message.bytes");
        refused(run("topic produce orders/eu x --partition 3" + operator), "from 0 to 2");
        refused(run("topic produce unborn x --partition 3" + operator), "unborn");
        assertThat(run("topic describe unborn" + operator).exitCode()).isOne();
        assertThat(run("topic describe orders/eu" + operator).succeeded().output())
                .containsPattern("\\R2 +\\d +0 +3 +3\\R")
                .containsPattern("max.message.bytes +2000 +set for this topic");

        assertThat(pipe("", "topic consume orders/eu --key-separator =" + operator)
                        .succeeded()
                        .output())
                .isEqualTo("a=1\na=zwölf\n=none\n");
        assertThat(pipe("", "topic consume orders/eu --from 2 -o json" + operator)
                        .succeeded()
                        .output())
                .hasLineCount(1)
                .contains("\"partition\":2,\"offset\":2", "\"key\":null,\"value\":\"none\"");

        refused(pipe("", "topic delete orders/eu" + operator), "--yes");
        run("topic delete orders/eu --yes" + operator).succeeded();
        for (String command : List.of("consume", "describe", "delete --yes")) {
            refused(run("topic " + command + " orders/eu" + operator), "there is no topic 'orders/eu'");
        }
    }

    @Test
    void aFollowerPrintsNewRecords_andNothingIsCommittedThatCouldNotBePrinted() throws Exception {
        run("topic produce news first" + operator).succeeded();
        Path output = folder.resolve("followed");
        Process follower = Invocation.start(output, ("topic consume news --follow --max 2" + operator).split(" ", -1));
        await().atMost(Duration.ofSeconds(60))
                .until(() -> Files.readString(output).contains("first"));
        run("topic produce news second" + operator).succeeded();
        assertThat(follower.waitFor()).isZero();
        assertThat(output).hasContent("first\nsecond\n");

        assertThat(Invocation.start(
                                Path.of("/dev/full"), ("topic consume news --group unlucky" + operator).split(" ", -1))
                        .waitFor())
                .isOne();
        refused(run("group describe unlucky" + operator), "there is no group");
    }

    @Test
    void aFollowerReadsPartitionsThatAreAddedLater() throws Exception {
        run("topic produce growing first" + operator).succeeded();
        Path output = folder.resolve("grown");
        Process follower =
                Invocation.start(output, ("topic consume growing --follow --max 2" + operator).split(" ", -1));
        try (Admin admin = Admin.create(new HashMap<>(cluster.endpoints().stockSettings(cluster.kafkaAddresses())))) {
            await().atMost(Duration.ofSeconds(60))
                    .until(() -> Files.readString(output).contains("first"));
            admin.createPartitions(Map.of("growing", NewPartitions.increaseTo(2)))
                    .all()
                    .get();
            run("topic produce growing second --partition 1" + operator).succeeded();
            await().atMost(Duration.ofSeconds(60)).until(() -> !follower.isAlive());
        } finally {
            follower.destroy();
        }
        assertThat(output).hasContent("first\nsecond\n");
    }

    @Test
    void aGroupThatBeganAtTheEndGetsAllThatCameSince() throws Exception {
        String consume = "topic consume alerts --group pager --from latest" + operator;
        run("topic produce alerts old" + operator).succeeded();
        assertThat(pipe("", consume).succeeded().output()).isEmpty();
        run("topic produce alerts new" + operator).succeeded();
        assertThat(pipe("", consume).succeeded().output()).isEqualTo("new\n");
    }

    @Test
    void groupsAreListedAndDescribedWithTheirLag() throws Exception {
        run("topic produce bills 1 2 3 4 5" + operator).succeeded();
        assertThat(pipe("", "topic consume bills --group billing --max 2" + operator)
                        .output())
                .isEqualTo("1\n2\n");
        assertThat(pipe("", "topic consume bills --group billing --max 1" + operator)
                        .output())
                .isEqualTo("3\n");
        assertThat(run("group list" + operator).succeeded().output()).containsPattern("billing +empty +0 +1 +2\\R");

        Map<String, Object> settings = new HashMap<>(cluster.endpoints().stockSettings(cluster.kafkaAddresses()));
        settings.putAll(Map.of("group.id", "billing", "client.id", "clerk", "enable.auto.commit", false));
        try (var member = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            member.subscribe(List.of("bills"));
            assertThat(member.poll(Duration.ofSeconds(60))).isNotEmpty();
            assertThat(run("group describe billing" + operator).succeeded().output())
                    .contains("stable, with 1 member and a lag of 2 records")
                    .containsPattern("bills +0 +3 +5 +2 +clerk");
            assertThat(run("group describe billing -o json" + operator).output())
                    .contains("\"lag\" : 2", "\"client_id\" : \"clerk\"");
            refused(pipe("", "topic consume bills --group billing" + operator), "has members");
        }
    }

    @Test
    void aLimitedTokenSeesAndChangesOnlyItsOwn() throws Exception {
        String secret = Tokens.newSecret();
        cluster.admin()
                .addToken(new TokenOrder(
                        "tenant", null, Tokens.digest(secret), ScopeView.of(Scope.under("mine.")), null));
        String tenant = " --timeout 60s --bootstrap %s --ca %s --client-token-file %s"
                .formatted(
                        cluster.bootstrapServers(),
                        keys.authority(),
                        Files.writeString(folder.resolve("tenant.token"), secret));
        run("topic produce theirs.a secret" + operator).succeeded();
        run("topic produce mine.a own" + tenant).succeeded();
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            client.commit("theirs.group", Map.of("theirs.a", 0L)).join();
            client.commit("mine.group", Map.of("mine.a", 0L, "theirs.a", 0L)).join();
        }

        assertThat(run("topic list" + tenant).succeeded().output()).isEqualToIgnoringWhitespace("mine.a");
        assertThat(run("group list" + tenant).succeeded().output())
                .contains("mine.group")
                .doesNotContain("theirs");
        assertThat(run("group describe mine.group" + tenant).succeeded().output())
                .contains("mine.a")
                .doesNotContain("theirs");
        for (String command : List.of(
                "topic describe theirs.a",
                "topic consume theirs.a",
                "topic produce theirs.a x",
                "topic create theirs.b",
                "topic delete theirs.a --yes",
                "group describe theirs.group")) {
            Invocation attempt = run(command + tenant);
            assertThat(attempt.output()).containsPattern("uthoriz|permit");
            assertThat(attempt.exitCode()).as(command).isOne();
        }
    }

    @Test
    void aMissingTokenAndAnAbsentClusterAreExplained() {
        Invocation tokenless = run("topic describe t --bootstrap 127.0.0.1:1 --ca " + keys.authority());
        assertThat(tokenless.output()).contains("--client-token-file");
        assertThat(tokenless.exitCode()).isEqualTo(2);
        for (String command : List.of("topic describe t", "topic produce t x", "topic consume t", "group list")) {
            assertThat(run(command + " --bootstrap 127.0.0.1:1 --timeout 300ms").exitCode())
                    .as(command)
                    .isEqualTo(4);
        }
    }

    private static void refused(Invocation invocation, String saying) {
        assertThat(invocation.output()).contains(saying);
        assertThat(invocation.exitCode()).isOne();
    }

    private Invocation pipe(String input, String command) throws Exception {
        Path output = Files.createTempFile(folder, "command", ".out");
        Process process = Invocation.start(output, command.split(" ", -1));
        try (var in = process.getOutputStream()) {
            in.write(input.getBytes(UTF_8));
        }
        return new Invocation(process.waitFor(), Files.readString(output));
    }

    private static Invocation run(String command) {
        StringWriter output = new StringWriter();
        PrintWriter both = new PrintWriter(output, true);
        int exitCode = Cleave.commandLine().setOut(both).setErr(both).execute(command.split(" ", -1));
        return new Invocation(exitCode, output.toString());
    }
}
