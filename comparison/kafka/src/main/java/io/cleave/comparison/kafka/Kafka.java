package io.cleave.comparison.kafka;

import io.cleave.comparison.Audit;
import io.cleave.comparison.Await;
import io.cleave.comparison.Initializer;
import io.cleave.comparison.Move;
import io.cleave.comparison.Peer;
import io.cleave.comparison.Servers;
import io.cleave.comparison.Trial;
import io.cleave.comparison.kafkaclient.CatchUp;
import io.cleave.comparison.kafkaclient.StockClients;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeoutException;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.Uuid;

/**
 * Brokers 0 to 2 share the leadership of all topics, and every second topic is moved twice. First an election gives it
 * to broker 3, which already has a copy. Then a reassignment gives it to broker 4, which has to fetch one.
 */
public final class Kafka implements Peer {
    private static final int FIRST_LEADERS = 3;
    private static final int FOLLOWING_BROKER = 3;
    private static final int EMPTY_BROKER = 4;
    private static final int CONTROLLER = 100;
    /** The collector's settings are those of kafka-server-start.sh. */
    private static final String JVM = "-Xms4g -Xmx4g -XX:+UseG1GC -XX:MaxGCPauseMillis=20"
            + " -XX:InitiatingHeapOccupancyPercent=35 -XX:+ExplicitGCInvokesConcurrent"
            + " -Dorg.slf4j.simpleLogger.defaultLogLevel=warn";

    private StockClients clients;
    private Admin admin;

    public static void main(String[] args) {
        if (Boolean.getBoolean("reads")) {
            CatchUp.runAndExit(
                    servers -> new CatchUp.Access(
                            Map.of("bootstrap.servers", startServers(servers, List.of(CONTROLLER, 0, 1, 2))),
                            List.of()),
                    args);
        } else {
            Trial.runAndExit(new Kafka(), args);
        }
    }

    @Override
    @Initializer
    public void start(Servers servers, int topics) throws Exception {
        clients = new StockClients(
                startServers(servers, List.of(CONTROLLER, 0, 1, 2, FOLLOWING_BROKER, EMPTY_BROKER)), topics);
        admin = clients.admin();
        Await.until(
                "the brokers are up",
                () -> admin.describeCluster().nodes().get().size() == EMPTY_BROKER + 1);
        clients.createTopics(topic -> new NewTopic(clients.name(topic), Map.of(0, firstReplicas(topic))));
        // This only changes the order of the replicas. It moves no leader, so it is done before the clock starts.
        reassignHalf(FOLLOWING_BROKER);
        clients.startProducers();
    }

    private static String startServers(Servers servers, List<Integer> ids) throws Exception {
        String cluster = Uuid.randomUuid().toString();
        int controllerPort = servers.freePort();
        int port = 0;
        List<Callable<Process>> starts = new ArrayList<>();
        for (int id : ids) {
            String role = id == CONTROLLER ? "controller" : "broker";
            String name = role + "-" + id;
            port = servers.freePort();
            String config = servers.configure(
                    name,
                    role + ".properties",
                    Map.of(
                            "id",
                            id,
                            "port",
                            port,
                            "controllerPort",
                            controllerPort,
                            "more",
                            System.getProperty("settings", "")));
            starts.add(() -> {
                servers.run("format-" + id, JVM, "kafka.tools.StorageTool", "format", "-t", cluster, "-c", config);
                return servers.start(name, JVM, "kafka.Kafka", config);
            });
        }
        for (Future<Process> start : Executors.newCachedThreadPool().invokeAll(starts)) {
            start.get();
        }
        return "127.0.0.1:" + port;
    }

    @Override
    public CompletableFuture<?> append(int topic, byte[] payload) {
        return clients.append(topic, payload);
    }

    @Override
    public List<Move> moves() {
        return List.of(new Move("election", this::elect), new Move("reassignment", this::reassign));
    }

    private int elect() throws Exception {
        Map<TopicPartition, Optional<Throwable>> outcomes = admin.electLeaders(
                        ElectionType.PREFERRED, plan(FOLLOWING_BROKER).keySet())
                .partitions()
                .get();
        // "Not needed" is a failure too: that topic's leader would have changed before the clock started.
        Optional<Throwable> failure =
                outcomes.values().stream().flatMap(Optional::stream).findAny();
        if (failure.isPresent()) {
            throw new IllegalStateException("an election failed", failure.get());
        }
        return awaitLeader(FOLLOWING_BROKER);
    }

    private int reassign() throws Exception {
        reassignHalf(EMPTY_BROKER);
        return awaitLeader(EMPTY_BROKER);
    }

    private void reassignHalf(int preferredLeader) throws Exception {
        admin.alterPartitionReassignments(plan(preferredLeader)).all().get();
        Await.until(
                "the reassignment is over",
                () -> admin.listPartitionReassignments().reassignments().get().isEmpty());
    }

    /** Every second topic, so that the busiest stays. */
    private Map<TopicPartition, Optional<NewPartitionReassignment>> plan(int preferredLeader) {
        Map<TopicPartition, Optional<NewPartitionReassignment>> plan = new HashMap<>();
        for (int topic = 1; topic < clients.partitions().size(); topic += 2) {
            List<Integer> replicas = List.of(preferredLeader, topic % FIRST_LEADERS, (topic + 1) % FIRST_LEADERS);
            plan.put(clients.partitions().get(topic), Optional.of(new NewPartitionReassignment(replicas)));
        }
        return plan;
    }

    private static List<Integer> firstReplicas(int topic) {
        int last = topic % 2 == 1 ? FOLLOWING_BROKER : (topic + 2) % FIRST_LEADERS;
        return List.of(topic % FIRST_LEADERS, (topic + 1) % FIRST_LEADERS, last);
    }

    private int awaitLeader(int broker) throws Exception {
        Await.until(
                "broker " + broker + " leads",
                () -> describe(clients.name(1)).leader().id() == broker);
        // The controller calls it done before the brokers have caught up. Only a working leader answers this.
        Map<TopicPartition, OffsetSpec> ends =
                plan(broker).keySet().stream().collect(Collectors.toMap(moved -> moved, moved -> OffsetSpec.latest()));
        return admin.listOffsets(ends).all().get().size();
    }

    private TopicPartitionInfo describe(String topic) throws Exception {
        return admin.describeTopics(List.of(topic))
                .topicNameValues()
                .values()
                .iterator()
                .next()
                .get()
                .partitions()
                .get(0);
    }

    @Override
    public Map<String, Object> transact(Audit audit, Duration warmup) throws Exception {
        return clients.transact(audit, warmup);
    }

    @Override
    public void readBack(Audit audit) throws TimeoutException {
        clients.readBack(audit);
    }
}
