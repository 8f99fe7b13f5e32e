package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.access.Scope;
import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.security.Tokens;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Loses the store's contents, and brings a secure cluster back as docs/operating/backup.md says. */
@Timeout(300)
class BackupIT {
    private static final List<String> TOPICS =
            IntStream.range(0, 200).mapToObj(i -> "topic-" + i).toList();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    private LocalCluster cluster;

    @BeforeEach
    void start() {
        cluster = LocalCluster.start(
                folder,
                ClusterSpec.ofNodes(4).withStoreMembers(1).withPartitions(4).securedBy(folder.resolve("keys")));
        appendToAll("first");
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aBackupOfAStoppedClusterLosesNothing() throws Exception {
        splitAPartition();
        appendToAll("second");
        stopAllButTheStore();
        await().atMost(Duration.ofSeconds(60))
                .until(() -> table("backup").succeeded().output().contains("complete"));
        assertThat(table("restore", "--stayed-stopped").output()).contains("never replaces");

        moveToAnEmptyRoot();
        table("restore", "--stayed-stopped").succeeded();
        startAgain();

        appendToAll("third");
        assertThat(readAll()).hasSize(TOPICS.size()).allMatch(List.of("first", "second", "third")::equals);
        assertThat(cluster.admin().history(50, false))
                .anyMatch(commit -> commit.why().equals("took the lease"));
    }

    @Test
    void aBackupOfARunningClusterKeepsWhatCameBeforeIt() throws Exception {
        cluster.admin()
                .addToken(new TokenOrder(
                        "leaked", null, Tokens.digest(Tokens.newSecret()), ScopeView.of(Scope.EVERYTHING), null));
        assertThat(table("backup").succeeded().output()).contains("is running");
        assertThat(table("restore", "--stayed-stopped").output()).contains("only --accept-loss");
        assertThat(table("restore", "--accept-loss").output()).contains("stop every node");
        long longer = Duration.ofDays(400).toMillis();
        cluster.admin().setRetention(new RetentionOrder(longer, null, false, false));
        cluster.admin().revokeToken("leaked");
        splitAPartition();
        appendToAll("at risk");
        long ring = cluster.admin().status().ringVersion();
        stopAllButTheStore();

        moveToAnEmptyRoot();
        assertThat(table("restore", "--accept-loss").succeeded().output())
                .contains("--reclaim-after", "size limit", "forget-backup");
        startAgain();

        appendToAll("last");
        assertThat(cluster.admin().status().ringVersion()).isGreaterThan(ring);
        assertThat(cluster.admin().retention().ageMs()).isEqualTo(longer);
        assertThat(cluster.admin().tokens()).noneMatch(token -> token.name().equals("leaked") && !token.revoked());
        assertThat(readAll())
                .hasSize(TOPICS.size())
                .allMatch(Set.of(List.of("first", "last"), List.of("first", "at risk", "last"))::contains);
    }

    private Invocation table(String... arguments) throws IOException, InterruptedException {
        Stream<String> rest = Stream.of(
                folder.resolve("table.backup").toString(),
                "--config",
                cluster.node(0).folder().configFile().toString());
        return Invocation.of(Stream.of(Stream.of("table"), Stream.of(arguments), rest)
                .flatMap(part -> part)
                .toArray(String[]::new));
    }

    private void splitAPartition() {
        long split = cluster.admin()
                .startSplit(new SplitOrder("0", 2, "topics", null, null, null, null, 0, false, null, false))
                .id();
        await().atMost(Duration.ofSeconds(60))
                .until(() -> cluster.admin().split(split).phase() == Phase.DONE);
    }

    private void stopAllButTheStore() {
        cluster.coordinators().forEach(ServerProcess::kill);
        cluster.nodes().forEach(ServerProcess::kill);
    }

    private void moveToAnEmptyRoot() throws IOException {
        for (ServerProcess process : cluster.processes()) {
            Path file = process.folder().configFile();
            Files.writeString(file, Files.readString(file) + "store.root=/after/the-loss\n");
        }
    }

    private void startAgain() {
        cluster.processes().forEach(ServerProcess::start);
        cluster.awaitServing();
    }

    private void appendToAll(String value) {
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            TOPICS.stream()
                    .map(topic -> client.append(topic, value.getBytes(StandardCharsets.UTF_8)))
                    .toList()
                    .forEach(CompletableFuture::join);
        }
    }

    private List<List<String>> readAll() {
        Map<String, List<String>> values = new ConcurrentHashMap<>();
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            for (String topic : TOPICS) {
                List<String> read = values.computeIfAbsent(topic, unused -> new ArrayList<>());
                while (read.size() < client.endOffset(topic).join()) {
                    client.read(topic, read.size())
                            .join()
                            .forEach(record -> read.add(new String(record.value(), StandardCharsets.UTF_8)));
                }
            }
        }
        return List.copyOf(values.values());
    }
}
