package io.cleave.lab.command;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.config.Setting;
import io.cleave.server.log.builtin.objects.Bucket;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Keeps a family's history in a real S3-compatible store, through the loss of a disk and a restore. */
@Timeout(600)
class ObjectStoreIT {
    private static final Duration PATIENCE = Duration.ofSeconds(150);
    private static final List<String> EVENTS = List.of("packed", "shipped", "delivered");
    private static final List<String> TOPICS =
            IntStream.range(0, 50).mapToObj(i -> "shipment." + i).toList();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void historyLeavesTheDisksAndSurvivesALostDiskAndARestore() throws Exception {
        try (SeaweedFs store = new SeaweedFs(folder.resolve("objects"));
                LocalCluster cluster = startWithHistoryIn(store)) {
            Bucket bucket = store.awaitBucket();
            checkAnswers(bucket, store);
            bucket.close();
            awaitUploads(cluster);
            requireEveryRecord(cluster);

            cluster.node(1).kill();
            cluster.node(1).emptyDisk();
            cluster.node(1).start();
            await().atMost(PATIENCE)
                    .ignoreExceptions()
                    .until(() -> cluster.admin().status().problems().isEmpty());
            restore(cluster);
            requireEveryRecord(cluster);
        }
    }

    @Test
    void aLostObjectIsAnErrorUntilAnOperatorGivesItUp() throws Exception {
        try (SeaweedFs store = new SeaweedFs(folder.resolve("objects"));
                LocalCluster cluster = startWithHistoryIn(store);
                CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            Bucket bucket = store.awaitBucket();
            awaitUploads(cluster);
            assertThat(lostObjects(cluster).succeeded().output()).containsPattern("(?m)^0 of ");
            String part = firstPartIn(bucket, "cleave/");
            bucket.delete(part).join();
            bucket.close();

            Map<String, CompletableFuture<?>> reads =
                    TOPICS.stream().collect(Collectors.toMap(topic -> topic, topic -> client.read(topic, 0)));
            await().atMost(PATIENCE)
                    .until(() -> cluster.admin().status().problems().toString().contains(part));
            assertThat(lostObjects(cluster).output()).contains(part, "1 of ");
            List<String> hit = reads.entrySet().stream()
                    .filter(read -> !read.getValue().isDone() || read.getValue().isCompletedExceptionally())
                    .map(Map.Entry::getKey)
                    .toList();
            assertThat(hit).isNotEmpty().hasSizeLessThan(TOPICS.size());

            lostObjects(cluster, "--yes").succeeded();
            TOPICS.forEach(
                    topic -> client.append(topic, "later".getBytes(UTF_8)).join());
            for (String topic : TOPICS) {
                List<String> read = await().atMost(PATIENCE)
                        .pollDelay(Duration.ZERO)
                        .ignoreExceptions()
                        .until(() -> readUpTo(EVENTS.size() + 1, topic, client), values -> !values.isEmpty());
                assertThat(read).endsWith("later");
                if (!hit.contains(topic)) {
                    assertThat(read).hasSize(EVENTS.size() + 1);
                }
            }
            assertThat(lostObjects(cluster).succeeded().output()).containsPattern("(?m)^0 of ");
        }
    }

    private LocalCluster startWithHistoryIn(SeaweedFs store) throws IOException, InterruptedException {
        LocalCluster cluster = LocalCluster.start(
                folder.resolve("cluster"),
                store.givenTo(ClusterSpec.ofNodes(3)
                        .withStoreMembers(1)
                        .withCoordinators(1)
                        .withPartitions(3)));
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            command(cluster, "family", "add", "shipment.", "--retention=1d", "--yes");
            command(cluster, "retention", "set", "--age=1s", "--yes");
            for (String event : EVENTS) {
                TOPICS.stream()
                        .map(topic -> client.append(topic, valueOf(topic, event).getBytes(UTF_8)))
                        .toList()
                        .forEach(CompletableFuture::join);
            }
        } catch (RuntimeException | AssertionError e) {
            cluster.close();
            throw e;
        }
        return cluster;
    }

    private static void awaitUploads(LocalCluster cluster) {
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofSeconds(1))
                .ignoreExceptions()
                .until(() -> !anyDiskHasARecord(cluster));
    }

    private static String firstPartIn(Bucket bucket, String prefix) {
        String name = Collections.min(bucket.list(prefix).join());
        return name.endsWith("/") ? firstPartIn(bucket, prefix + name) : prefix + name;
    }

    private static Invocation lostObjects(LocalCluster cluster, String... options)
            throws IOException, InterruptedException {
        return Invocation.of(Stream.concat(
                        Stream.of(
                                "table",
                                "accept-lost-objects",
                                "--config=" + cluster.node(0).folder().configFile()),
                        Stream.of(options))
                .toArray(String[]::new));
    }

    private static List<String> readUpTo(long end, String topic, CleaveClient client) {
        List<String> read = new ArrayList<>();
        for (long offset = 0; offset < end; ) {
            var records = client.read(topic, offset).join();
            assertThat(records).isNotEmpty();
            records.forEach(record -> read.add(new String(record.value(), UTF_8)));
            offset = records.get(records.size() - 1).offset() + 1;
        }
        return read;
    }

    private void checkAnswers(Bucket bucket, SeaweedFs store) throws IOException {
        bucket.put("other/a/1", "0123456789".getBytes(UTF_8)).join();
        bucket.put("other/2", new byte[1]).join();

        assertThat(bucket.list("other/").join()).containsExactlyInAnyOrder("a/", "2");
        assertThat(bucket.list("nothing/").join()).isEmpty();
        assertThat(bucket.get("other/a/1", 2, 3).join()).contains("234".getBytes(UTF_8));
        assertThat(bucket.get("other/a/1", 8, 5).join()).contains("89".getBytes(UTF_8));
        bucket.delete("other/2").join();
        bucket.delete("other/2").join();
        assertThat(bucket.get("other/2", 0, 1).join()).isEmpty();

        Bucket stranger = store.bucketWith(
                Files.writeString(folder.resolve("wrong"), "aws_access_key_id=test\naws_secret_access_key=wrong\n"));
        assertThatThrownBy(() -> stranger.get("other/2", 0, 1).join()).hasMessageContaining("403");
        stranger.close();
    }

    private void restore(LocalCluster cluster) throws Exception {
        cluster.coordinators().forEach(ServerProcess::kill);
        cluster.nodes().forEach(ServerProcess::kill);
        await().atMost(PATIENCE)
                .until(() -> table(cluster, "backup").succeeded().output().contains("complete"));
        cluster.processes().forEach(process -> process.reconfigure(Map.of(Setting.STORE_ROOT, "/restored")));
        table(cluster, "restore", "--accept-loss").succeeded();
        cluster.processes().forEach(ServerProcess::start);
        cluster.awaitServing();
    }

    private Invocation table(LocalCluster cluster, String... arguments) throws IOException, InterruptedException {
        List<String> all = new ArrayList<>(List.of("table"));
        all.addAll(List.of(arguments));
        all.addAll(List.of(
                folder.resolve("table.backup").toString(),
                "--config",
                cluster.node(0).folder().configFile().toString()));
        return Invocation.of(all.toArray(String[]::new));
    }

    private static void command(LocalCluster cluster, String... arguments) throws IOException, InterruptedException {
        Invocation.of(Stream.concat(
                                Stream.of(arguments),
                                Stream.of("--admin=" + cluster.adminAddresses().get(0)))
                        .toArray(String[]::new))
                .succeeded();
    }

    private static void requireEveryRecord(LocalCluster cluster) {
        try (CleaveClient client = cluster.endpoints().connect(ClientOptions.DEFAULTS)) {
            for (String topic : TOPICS) {
                assertThat(readUpTo(EVENTS.size(), topic, client))
                        .isEqualTo(EVENTS.stream()
                                .map(event -> valueOf(topic, event))
                                .toList());
            }
        }
    }

    private static String valueOf(String topic, String event) {
        return "this was " + event + ": " + topic;
    }

    /** Only the files of packs have names that don't begin so, and their records are compressed. It fails if a file goes meanwhile. */
    private static boolean anyDiskHasARecord(LocalCluster cluster) throws IOException {
        for (ServerProcess node : cluster.nodes()) {
            try (Stream<Path> files = Files.walk(node.folder().data())) {
                for (Path file :
                        files.filter(path -> path.toString().endsWith(".log")).toList()) {
                    if (!file.getFileName().toString().startsWith("0000")
                            || Files.readString(file, StandardCharsets.ISO_8859_1)
                                    .contains("this was ")) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
