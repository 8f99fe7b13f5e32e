package io.cleave.comparison.pulsar;

import io.cleave.comparison.Audit;
import io.cleave.comparison.Await;
import io.cleave.comparison.Initializer;
import io.cleave.comparison.Move;
import io.cleave.comparison.Peer;
import io.cleave.comparison.Servers;
import io.cleave.comparison.Trial;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.zip.CRC32;
import org.apache.pulsar.client.admin.PulsarAdmin;
import org.apache.pulsar.client.api.MessageId;
import org.apache.pulsar.client.api.Producer;
import org.apache.pulsar.client.api.PulsarClient;
import org.apache.pulsar.client.api.PulsarClientException;
import org.apache.pulsar.client.api.Reader;
import org.apache.pulsar.client.api.SizeUnit;

/** Every topic is in one bundle, on one of two brokers. The bundle is split, and its upper half goes to the other. */
public final class Pulsar implements Peer {
    private static final String NAMESPACE = "public/hot";
    private static final long MIDDLE = 0x7fffffffL;
    private static final int BOOKIES = 4;
    private static final int BROKERS = 2;
    private static final int OPENED_AT_ONCE = 2000;
    private static final int READERS = 128;
    /** The collector is that of bin/pulsar, and so are the openings that Netty and BookKeeper need to be fast. */
    private static final String JVM = "-XX:+UseZGC -Djute.maxbuffer=10485760 -Dlog4j2.configurationFile=log4j2.xml"
            + " -Dio.netty.tryReflectionSetAccessible=true -Dio.netty.leakDetection.level=disabled"
            + " --add-opens=java.base/java.io=ALL-UNNAMED --add-opens=java.base/java.nio=ALL-UNNAMED"
            + " --add-opens=java.base/java.util.zip=ALL-UNNAMED --add-opens=java.base/sun.net=ALL-UNNAMED"
            + " --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED --add-opens=java.management/sun.management=ALL-UNNAMED"
            + " --add-opens=java.base/jdk.internal.platform=ALL-UNNAMED";

    private static final String STORAGE_JVM = JVM + " -Xms2g -Xmx4g -XX:MaxDirectMemorySize=4g";
    private static final String BROKER_JVM = JVM + " -Xms12g -Xmx12g -XX:MaxDirectMemorySize=8g";

    /** From the address that clients use to the one by which the admin API names the broker. */
    private final Map<String, String> brokers = new HashMap<>();

    private final List<PulsarClient> clients = new ArrayList<>();
    private final List<Producer<byte[]>> producers = new ArrayList<>();
    private PulsarAdmin admin;
    private String spare;

    public static void main(String[] args) {
        System.setProperty("log4j2.configurationFile", "log4j2.xml");
        Trial.runAndExit(new Pulsar(), args);
    }

    @Override
    @Initializer
    public void start(Servers servers, int topics) throws Exception {
        startServers(servers);
        admin.namespaces().createNamespace(NAMESPACE, 1);
        String owner = admin.lookups().lookupTopic(name(0));
        spare = brokers.keySet().stream()
                .filter(broker -> !broker.equals(owner))
                .findAny()
                .orElseThrow();
        for (int client = 0; client < CLIENTS; client++) {
            clients.add(newClient(owner));
        }
        Semaphore room = new Semaphore(OPENED_AT_ONCE);
        List<CompletableFuture<Producer<byte[]>>> opening = new ArrayList<>();
        for (int topic = 0; topic < topics; topic++) {
            room.acquire();
            opening.add(clients.get(topic % CLIENTS)
                    .newProducer()
                    .topic(name(topic))
                    .enableBatching(false)
                    .sendTimeout(0, TimeUnit.SECONDS)
                    .createAsync()
                    .whenComplete((producer, failure) -> room.release()));
        }
        opening.forEach(producer -> producers.add(producer.join()));
    }

    private void startServers(Servers servers) throws Exception {
        String zookeeper = startZooKeeper(servers);
        for (int bookie = 0; bookie < BOOKIES; bookie++) {
            String name = "bookie-" + bookie;
            String config = servers.configure(
                    name, "bookie.properties", Map.of("zookeeper", zookeeper, "port", servers.freePort()));
            servers.start(name, STORAGE_JVM, "org.apache.bookkeeper.server.Main", "-c", config);
        }
        for (int broker = 0; broker < BROKERS; broker++) {
            String name = "broker-" + broker;
            int port = servers.freePort();
            int webPort = servers.freePort();
            String config = servers.configure(
                    name, "broker.properties", Map.of("zookeeper", zookeeper, "port", port, "webPort", webPort));
            servers.start(name, BROKER_JVM, "org.apache.pulsar.PulsarBrokerStarter", "-c", config);
            brokers.put("pulsar://127.0.0.1:" + port, "127.0.0.1:" + webPort);
        }
        admin = PulsarAdmin.builder()
                .serviceHttpUrl("http://" + brokers.values().iterator().next())
                .build();
        Await.until(
                "the brokers are up", () -> admin.brokers().getActiveBrokers().size() == BROKERS);
    }

    private static String startZooKeeper(Servers servers) throws Exception {
        int port = servers.freePort();
        String config = servers.configure("zookeeper", "zookeeper.properties", Map.of("port", port));
        servers.start("zookeeper", STORAGE_JVM, "org.apache.zookeeper.server.ZooKeeperServerMain", config);
        Await.until("ZooKeeper listens", () -> {
            new Socket("127.0.0.1", port).close();
            return true;
        });
        String address = "127.0.0.1:" + port;
        servers.run(
                "setup",
                JVM,
                "org.apache.pulsar.PulsarClusterMetadataSetup",
                "--cluster=comparison",
                "--metadata-store=zk:" + address,
                "--configuration-metadata-store=zk:" + address,
                // Only other clusters would use these.
                "--web-service-url=http://127.0.0.1:1",
                "--broker-service-url=pulsar://127.0.0.1:1");
        return address;
    }

    /** No append is given up or blocked, and a client that was turned away soon tries again. */
    private static PulsarClient newClient(String broker) throws PulsarClientException {
        return PulsarClient.builder()
                .serviceUrl(broker)
                .ioThreads(4)
                .connectionsPerBroker(4)
                .memoryLimit(0, SizeUnit.BYTES)
                .maxConcurrentLookupRequests(50_000)
                .maxLookupRequests(200_000)
                .maxBackoffInterval(2, TimeUnit.SECONDS)
                .operationTimeout((int) Await.PATIENCE.toSeconds(), TimeUnit.SECONDS)
                .statsInterval(0, TimeUnit.SECONDS)
                .build();
    }

    @Override
    public CompletableFuture<?> append(int topic, byte[] payload) {
        return producers.get(topic).sendAsync(payload);
    }

    @Override
    public List<Move> moves() {
        return List.of(new Move("transfer", this::transferHalf));
    }

    /** The admin calls return before the topics are open again, so the move is over when their producers are back. */
    private int transferHalf() throws Exception {
        long askedAt = System.currentTimeMillis();
        admin.namespaces().splitNamespaceBundle(NAMESPACE, "0x00000000_0xffffffff", false, "range_equally_divide");
        admin.namespaces().unloadNamespaceBundle(NAMESPACE, "0x%08x_0xffffffff".formatted(MIDDLE), brokers.get(spare));
        List<Producer<byte[]>> moving = producers.stream()
                .filter(producer -> hash(producer.getTopic()) >= MIDDLE)
                .toList();
        Await.until(
                "the moved topics' producers are back",
                () -> moving.stream()
                        .allMatch(producer ->
                                producer.getLastDisconnectedTimestamp() >= askedAt && producer.isConnected()));
        if (!admin.lookups().lookupTopic(moving.get(0).getTopic()).equals(spare)) {
            throw new IllegalStateException("the bundle didn't go to the spare broker");
        }
        return moving.size();
    }

    @Override
    public void readBack(Audit audit) throws Exception {
        List<Callable<Void>> reads = IntStream.range(0, producers.size())
                .<Callable<Void>>mapToObj(topic -> () -> read(topic, audit))
                .toList();
        for (Future<Void> read :
                Executors.newFixedThreadPool(READERS).invokeAll(reads, Await.PATIENCE.toSeconds(), TimeUnit.SECONDS)) {
            read.get();
        }
    }

    private Void read(int topic, Audit audit) throws Exception {
        try (Reader<byte[]> reader = clients.get(topic % CLIENTS)
                .newReader()
                .topic(name(topic))
                .startMessageId(MessageId.earliest)
                .create()) {
            while (reader.hasMessageAvailable()) {
                audit.found(topic, reader.readNext().getData());
            }
        }
        return null;
    }

    private static String name(int topic) {
        return "persistent://" + NAMESPACE + "/t" + topic;
    }

    /** A topic's place among the bundles. */
    private static long hash(String topic) {
        CRC32 crc = new CRC32();
        crc.update(topic.getBytes(StandardCharsets.UTF_8));
        return crc.getValue();
    }
}
