package io.cleave.lab.drill;

import static io.cleave.lab.drill.Drill.await;
import static io.cleave.lab.drill.Drill.awaitLogged;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.core.log.DiskUsage;
import io.cleave.lab.Needs;
import io.cleave.lab.client.CheckedWriter;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.os.Programs;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.errors.KafkaStorageException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

/** Three processes with every role. Each has a small disk, which its bookie shares with its store member. */
@ExtendWith(Sandboxed.class)
class FullDisksIT {
    private static final ClusterSpec THREE =
            ClusterSpec.ofAllRoles().withPartitions(6).with(Setting.GRACE, "2s");
    private static final int DISK_MIB = 240;
    private static final int RECORD_BYTES = 200_000;
    private static final List<String> TOPICS =
            IntStream.range(0, 24).mapToObj(i -> "topic-" + i).toList();

    private final Map<String, Long> written = new HashMap<>();

    @BeforeAll
    static void checkNeeds() {
        Needs.program("prometheus", "prometheus");
    }

    @Test
    void fullDisksRefuseAppendsButServeReadsFailoversRestartsAndExpiry(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        moveToSmallDisks(cluster, cluster.nodes());
        OnCall onCall = new OnCall(drill);
        try (CleaveClient impatient = CleaveClient.connect(
                cluster.kafkaAddresses(), ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5)))) {
            while (freeMib(cluster.node(0)) > DISK_MIB * 0.45) {
                appendToEach(impatient);
            }
            awaitProblem(cluster, "disk nearly full");
            awaitLogged(cluster.node(0), "the disk is nearly full");
            onCall.awaitAlert("CleaveDiskIsFilling node=0");
            assertThatThrownBy(() -> {
                        while (true) {
                            appendToEach(impatient);
                        }
                    })
                    .hasMessageContaining("was not stored")
                    .hasMessageContaining("disks are full");
        }
        awaitProblem(cluster, "appends are refused");
        onCall.awaitStatus("appends are refused");
        onCall.awaitAlert("CleaveRefusesAppends");
        assertThat(get(cluster, "/readyz").statusCode()).isEqualTo(503);
        assertThat(get(cluster, "/metrics").body()).containsPattern("cleave_node_refusing_appends.* 1");
        try (KafkaProducer<String, String> hasty =
                producer(cluster, Map.of("retries", 0, "enable.idempotence", false))) {
            assertThatThrownBy(hasty.send(new ProducerRecord<>(TOPICS.get(0), "x"))::get)
                    .cause()
                    .isInstanceOf(KafkaStorageException.class)
                    .hasMessageContaining("disks are full");
        }
        checkReadable(drill.client());
        checkThatReadsTakeNoSpace(drill);

        cluster.node(0).kill();
        checkReadable(drill.client());
        cluster.node(0).start();
        cluster.processes().forEach(ServerProcess::kill);
        cluster.processes().forEach(ServerProcess::start);
        checkReadable(drill.client());
        awaitProblem(cluster, "appends are refused");

        try (KafkaProducer<String, String> patient = producer(cluster, Map.of())) {
            Future<RecordMetadata> stock = patient.send(new ProducerRecord<>(TOPICS.get(0), "x"));
            CompletableFuture<Long> own = drill.client().append(TOPICS.get(1), new byte[1]);
            cluster.admin().setRetention(new RetentionOrder(4000L, null, true, false));
            assertThat(stock.get().offset()).isEqualTo(written.get(TOPICS.get(0)));
            assertThat(own.get()).isEqualTo(written.get(TOPICS.get(1)));
        }
        await("it is healthy", () -> cluster.admin().status().healthy());
        onCall.awaitAllClear();
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    @Test
    void oneFullDiskOfThreeIsReportedAndIsFilledInOnceItHasRoom(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE);
        ServerProcess cramped = cluster.node(2);
        moveToSmallDisks(cluster, List.of(cramped));
        OnCall onCall = new OnCall(drill);
        CheckedWriter load = drill.load();

        Path ballast = cramped.folder().data().resolve("ballast");
        Files.write(ballast, new byte[(int) (freeMib(cramped) - DISK_MIB / 5) << 20]);
        awaitProblem(cluster, "node 2: disk full");
        onCall.awaitAlert("CleaveDiskIsFull node=2");
        await(
                "the metric counts two copies",
                () -> get(cluster, "/metrics").body().contains("cleave_fewest_copies 2"));
        load.awaitProgress();
        assertThat(cluster.admin().status().serving()).isTrue();

        Files.delete(ballast);
        load.finishAndCheck();
        await("it is healthy", () -> cluster.admin().status().healthy());
        onCall.awaitAllClear();
        cluster.node(0).kill();
        load.finishAndCheck();
    }

    @Test
    void oneNewNodeMakesRoomOnFullDisks(Drill drill) throws Exception {
        LocalCluster cluster = drill.start(THREE.withMachines(4).with(Setting.REPAIR_RATE, "400"));
        moveToSmallDisks(cluster, cluster.nodes());
        try (CleaveClient impatient = CleaveClient.connect(
                cluster.kafkaAddresses(), ClientOptions.DEFAULTS.withTimeout(Duration.ofSeconds(5)))) {
            // This limit deletes nothing. It makes files and ledgers as small beside these disks as they are beside
            // real ones.
            cluster.admin().setRetention(new RetentionOrder(null, (long) DISK_MIB << 20, true, false));
            assertThatThrownBy(() -> {
                        while (true) {
                            appendToEach(impatient);
                            Thread.sleep(100);
                        }
                    })
                    .hasMessageContaining("disks are full");
        }

        ServerProcess added = cluster.addNode();
        awaitLogged(added, "joined as");
        await(
                "every disk has room",
                () -> cluster.admin().status().nodes().stream()
                        .noneMatch(node -> node.disk().level() == DiskUsage.Level.FULL));

        appendToEach(drill.client());
        cluster.node(0).kill();
        checkReadable(drill.client());
    }

    /** Waits for every answer, so that it knows each topic's end. */
    private void appendToEach(CleaveClient client) {
        List<CompletableFuture<Long>> offsets = TOPICS.stream()
                .map(topic -> client.append(topic, new byte[RECORD_BYTES]))
                .toList();
        CompletableFuture<?> all = CompletableFuture.allOf(offsets.toArray(CompletableFuture<?>[]::new));
        all.exceptionally(failure -> null).join();
        for (int i = 0; i < TOPICS.size(); i++) {
            if (!offsets.get(i).isCompletedExceptionally()) {
                written.put(TOPICS.get(i), offsets.get(i).join() + 1);
            }
        }
        all.join();
    }

    private void checkReadable(CleaveClient client) {
        Map<String, Long> read = new ConcurrentHashMap<>();
        client.readAll(TOPICS, record -> read.merge(record.topic(), 1L, Long::sum))
                .join();
        assertThat(read).isEqualTo(written);
    }

    /** Each of these would otherwise cost a log entry, and so a block on every disk. */
    private static void checkThatReadsTakeNoSpace(Drill drill) throws IOException {
        long before = freeMib(drill.cluster().node(0));
        for (int i = 0; i < 1500; i++) {
            drill.client().endOffset(TOPICS.get(i % TOPICS.size())).join();
        }
        assertThat(freeMib(drill.cluster().node(0))).isGreaterThanOrEqualTo(before - 2);
    }

    private static void moveToSmallDisks(LocalCluster cluster, List<ServerProcess> nodes) {
        for (ServerProcess node : nodes) {
            node.kill();
            node.awaitExit();
            String script = "mv $0 $0.old && mkdir $0 && mount -t tmpfs -o size=%dm small $0 && cp -a $0.old/. $0"
                    .formatted(DISK_MIB);
            Programs.run(List.of("sh", "-c", script, node.folder().data().toString()), "");
        }
        nodes.forEach(ServerProcess::start);
        cluster.awaitServing();
    }

    private static long freeMib(ServerProcess node) throws IOException {
        return Files.getFileStore(node.folder().data()).getUsableSpace() >> 20;
    }

    private static void awaitProblem(LocalCluster cluster, String text) {
        await(
                "status says '" + text + "'",
                () -> cluster.admin().status().problems().stream().anyMatch(problem -> problem.contains(text)));
    }

    private static KafkaProducer<String, String> producer(LocalCluster cluster, Map<String, Object> settings) {
        Map<String, Object> all = new HashMap<>(settings);
        all.put("bootstrap.servers", cluster.bootstrapServers());
        return new KafkaProducer<>(all, new StringSerializer(), new StringSerializer());
    }

    private static HttpResponse<String> get(LocalCluster cluster, String path)
            throws IOException, InterruptedException {
        URI uri = URI.create("http://" + cluster.admin().status().leaseHolderAdmin() + path);
        return HttpClient.newHttpClient()
                .send(HttpRequest.newBuilder(uri).build(), HttpResponse.BodyHandlers.ofString());
    }
}
