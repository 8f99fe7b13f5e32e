package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.google.common.base.Splitter;
import com.google.common.collect.Iterables;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.kafka.RawClient;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.RequestHeader;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * A routing partition moves every second, up to three times in a row and also straight back, under every supported client with its default settings, connected directly. Beside them run
 * producers without sequence numbers that ask for their leaders all the time, and so turn to a new one with batches under way.
 */
class ConstantMovesIT {
    private static final int NODES = 4;
    private static final int MOVES = 16;

    /** The nodes that a partition visits in one go, counted from its owner. */
    private static final List<List<Integer>> CHAINS = List.of(List.of(1), List.of(1, 2, 3), List.of(2, 0));

    private static final int PARTITIONS = 8;
    private static final int RECORDS_AT_ONCE = 40;
    private static final int METADATA_AGE_MS = 700;
    private static final int DEFAULT_METADATA_AGE_MS = 300_000;
    private static final short SARAMAS_METADATA = 5;
    private static final String SOURCE = "source";
    private static final Duration TIMEOUT = Stock.TIMEOUT.multipliedBy(2);

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<Copier> copiers = new ArrayList<>();
    private final List<Program> programs = new ArrayList<>();

    /** By topic: how many records were sent, each of which is its own number. */
    private final Map<String, Future<Integer>> sent = new HashMap<>();

    private volatile boolean isMoving = true;
    private Stock stock;
    private Admin admin;

    @BeforeEach
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        Needs.interop();
        var spec = ClusterSpec.ofNodes(NODES).withStoreMembers(1).withPartitions(NODES);
        // No fault is coming. Such a timeout makes a new lease holder wait for six graces before it sees a node off.
        spec = spec.with(Setting.NODE_TIMEOUT, "10m").with(Setting.GRACE, "3s");
        stock = new Stock(LocalCluster.start(folder.resolve("cluster"), spec));
        admin = stock.admin();
    }

    private void startCopiers(Path folder) throws Exception {
        stock.cluster().startGateway();
        create(SOURCE, PARTITIONS);
        for (Library library : Library.values()) {
            // By default a group without offsets skips whatever was written before it joined.
            admin.alterConsumerGroupOffsets(
                            library.name(),
                            partitionsOf(SOURCE, PARTITIONS).stream()
                                    .collect(Collectors.toMap(each -> each, each -> new OffsetAndMetadata(0))))
                    .all()
                    .get();
            create(library + "-copy", 1);
            copiers.add(Copier.start(library, Via.NODES, servers(), library.name(), SOURCE, library + "-copy", folder));
        }
    }

    @AfterEach
    void stop() throws IOException {
        threads.shutdownNow();
        copiers.forEach(Copier::close);
        for (Program program : programs) {
            program.close();
        }
        if (stock != null) {
            admin.close(Duration.ZERO);
            stock.close();
        }
    }

    @Test
    @Timeout(600)
    void nothingIsLostRepeatedReorderedOrRebalanced(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        startCopiers(folder);
        write(SOURCE, () -> streamFromJava(SOURCE, Map.of(), 50));
        startWideSenders();
        startStreams(METADATA_AGE_MS);
        for (Copier copier : copiers) {
            await(copier.toString()).atMost(TIMEOUT).until(() -> !copier.read().isEmpty());
        }
        awaitFirstRecords();
        Map<String, Integer> generations = generations();

        List<String> names = stock.oneNameInEachRoutingPartition();
        for (int move = 0; move < MOVES; move++) {
            long began = System.nanoTime();
            String name = names.get(move % names.size());
            int from = stock.ownerOf(name);
            for (int step : CHAINS.get(move % CHAINS.size())) {
                stock.moveTo(name, (from + step) % NODES);
            }
            Thread.sleep(Math.max(
                    0, 1000 - Duration.ofNanos(System.nanoTime() - began).toMillis()));
        }

        SoftAssertions softly = new SoftAssertions();
        stopAndCheckProducers(softly);
        int count = Objects.requireNonNull(sent.get(SOURCE)).get();
        Map<Integer, List<Integer>> source = stored(SOURCE, count);
        for (Copier copier : copiers) {
            List<Integer> copied = stored(copier.target(), count).getOrDefault(0, List.of());
            softly.assertThat(byPartition(copied, source))
                    .as("copied by %s", copier)
                    .isEqualTo(source);
            softly.assertThat(copier.read()).as("read by %s", copier).hasSize(count);
        }
        softly.assertThat(generations()).isEqualTo(generations);
        softly.assertAll();
    }

    /** These producers wouldn't ask for their leaders by themselves before the process has gone. */
    @Test
    @Timeout(300)
    void norWhenHomesAndGatewaysAreStopped() throws Exception {
        GatewayProcess gateway = stock.cluster().startGateway();
        startStreams(DEFAULT_METADATA_AGE_MS);
        startLibrdkafka("through-gateway", gateway.address().toString(), "linger.ms=0");
        for (var sender : Program.sendersWithHomes(servers()).entrySet()) {
            startWideSender(sender.getKey(), sender.getValue(), 0);
        }
        awaitFirstRecords();

        for (int home : new TreeSet<>(List.of(homeOf("sarama"), homeOf("kafkajs")))) {
            stock.cluster().node(home).stop();
            stock.cluster().node(home).start();
            stock.cluster().awaitServing();
        }
        try (RawClient neverReads = new RawClient(gateway.address())) {
            byte[] append = RawClient.frame(RawClient.produceRequest(
                            "silent", MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[] {'0'})))
                    .setAcks((short) 0));
            create("silent", 1);
            neverReads.send(append);
            await().atMost(TIMEOUT).until(() -> !stored("silent", 0).isEmpty());
            gateway.stop();
            assertThatIOException().as("a write that would otherwise vanish").isThrownBy(() -> neverReads.send(append));
        }
        gateway.start();

        SoftAssertions softly = new SoftAssertions();
        stopAndCheckProducers(softly);
        softly.assertAll();
    }

    private int homeOf(String clientId) throws IOException {
        var header = new RequestHeader(ApiKeys.METADATA, SARAMAS_METADATA, clientId, 0);
        try (RawClient client = new RawClient(stock.cluster().kafkaAddresses().get(0))) {
            ByteBuffer frame = new MetadataRequest.Builder(List.of("librdkafka"), false)
                    .build(SARAMAS_METADATA)
                    .serializeWithHeader(header);
            client.send(ByteBuffer.allocate(Integer.BYTES + frame.remaining())
                    .putInt(frame.remaining())
                    .put(frame)
                    .array());
            var topic = client.receive(new MetadataResponseData(), SARAMAS_METADATA)
                    .topics()
                    .find("librdkafka");
            return Iterables.getOnlyElement(
                    topic.partitions().stream().map(each -> each.leaderId()).collect(Collectors.toSet()));
        }
    }

    private void awaitFirstRecords() {
        for (String topic : sent.keySet()) {
            await(topic).atMost(TIMEOUT).until(() -> !stored(topic, 0).isEmpty());
        }
    }

    private void stopAndCheckProducers(SoftAssertions softly) throws Exception {
        isMoving = false;
        for (var topic : sent.entrySet()) {
            int count = topic.getValue().get();
            Map<Integer, List<Integer>> stored = stored(topic.getKey(), count);
            softly.assertThat(stored.values().stream().flatMap(List::stream).sorted())
                    .as(topic.getKey())
                    .isEqualTo(IntStream.range(0, count).boxed().toList());
            stored.values()
                    .forEach(each -> softly.assertThat(each).as(topic.getKey()).isSorted());
        }
    }

    private void startWideSenders() throws Exception {
        for (var sender : Program.wideSenders(servers()).entrySet()) {
            startWideSender(sender.getKey(), sender.getValue(), 20);
        }
    }

    private void startWideSender(Library library, Program sender, int gapMs) throws Exception {
        String topic = library + "-wide";
        programs.add(sender);
        create(topic, PARTITIONS);
        write(topic, () -> sendWidely(sender, topic, gapMs));
    }

    private void startStreams(int metadataAgeMs) throws Exception {
        // With acks=0 it stands in for kafka-go's default writer, which also takes its leaders from a timer.
        for (String acks : List.of("0", "1")) {
            String topic = "java-acks-" + acks;
            create(topic, PARTITIONS);
            write(topic, () -> streamFromJava(topic, Map.of("acks", acks, "metadata.max.age.ms", metadataAgeMs), 2));
        }
        startLibrdkafka(
                "librdkafka",
                servers(),
                "metadata.max.age.ms=900000,topic.metadata.refresh.interval.ms=" + metadataAgeMs);
    }

    private void startLibrdkafka(String topic, String servers, String settings) throws Exception {
        Program librdkafka = Program.librdkafka(servers, settings);
        programs.add(librdkafka);
        create(topic, PARTITIONS);
        write(topic, () -> streamFromLibrdkafka(librdkafka, topic));
    }

    private void write(String topic, Callable<Integer> producer) {
        sent.put(topic, threads.submit(producer));
    }

    private int sendWidely(Program sender, String topic, int gapMs) throws IOException, InterruptedException {
        int count = 0;
        for (; isMoving; count += RECORDS_AT_ONCE) {
            List<String> values = IntStream.range(count, count + RECORDS_AT_ONCE)
                    .mapToObj(Integer::toString)
                    .toList();
            assertThat(Splitter.on(' ').split(sender.order(topic + " " + String.join(" ", values))))
                    .as("confirmed to %s", topic)
                    .containsExactlyInAnyOrderElementsOf(values);
            Thread.sleep(gapMs);
        }
        return count;
    }

    private int streamFromJava(String topic, Map<String, Object> settings, int gapMs) throws Exception {
        List<Future<?>> sends = new ArrayList<>();
        try (var producer = stock.producer(settings)) {
            while (isMoving) {
                String value = Integer.toString(sends.size());
                sends.add(producer.send(new ProducerRecord<>(topic, value, value)));
                Thread.sleep(gapMs);
            }
        }
        for (Future<?> send : sends) {
            send.get();
        }
        return sends.size();
    }

    private int streamFromLibrdkafka(Program producer, String topic) throws IOException, InterruptedException {
        int count = 0;
        for (; isMoving; count++) {
            producer.order("send " + topic + " " + count);
            Thread.sleep(2);
        }
        assertThat(Splitter.on(' ').split(producer.order("flush"))).hasSize(count);
        return count;
    }

    /** By partition, once the topic has so many records or has had its time. */
    private Map<Integer, List<Integer>> stored(String topic, int count) {
        Map<Integer, List<Integer>> values = new HashMap<>();
        try (var consumer = stock.consumer(Map.of())) {
            var partitions = partitionsOf(topic, consumer.partitionsFor(topic).size());
            consumer.assign(partitions);
            consumer.seekToBeginning(partitions);
            long deadline = System.nanoTime() + Stock.TIMEOUT.toNanos();
            long end = consumer.endOffsets(partitions).values().stream().reduce(0L, Long::sum);
            for (int read = 0; read < Math.max(end, count) && System.nanoTime() < deadline; ) {
                for (var record : consumer.poll(Duration.ofMillis(100))) {
                    values.computeIfAbsent(record.partition(), first -> new ArrayList<>())
                            .add(Integer.parseInt(record.value()));
                    read++;
                }
            }
        }
        return values;
    }

    /** Sorts values into the partitions that have them, and keeps their order. */
    private static Map<Integer, List<Integer>> byPartition(
            List<Integer> values, Map<Integer, List<Integer>> partitions) {
        Map<Integer, Integer> places = new HashMap<>();
        partitions.forEach((partition, own) -> own.forEach(value -> places.put(value, partition)));
        return values.stream().collect(Collectors.groupingBy(value -> places.getOrDefault(value, -1)));
    }

    private Map<String, Integer> generations() throws Exception {
        Map<String, Integer> byGroup = new HashMap<>();
        for (Copier copier : copiers) {
            byGroup.put(copier.group(), copier.generation(stock, admin));
        }
        return byGroup;
    }

    private void create(String topic, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3)))
                .all()
                .get();
    }

    private String servers() {
        return stock.cluster().bootstrapServers();
    }

    private static List<TopicPartition> partitionsOf(String topic, int count) {
        return IntStream.range(0, count)
                .mapToObj(i -> new TopicPartition(topic, i))
                .toList();
    }
}
