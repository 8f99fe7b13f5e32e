package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.CleaveClient;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.SplitOrder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.consumer.CooperativeStickyAssignor;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.RoundRobinAssignor;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.FencedInstanceIdException;
import org.apache.kafka.common.errors.GroupIdNotFoundException;
import org.apache.kafka.common.errors.GroupNotEmptyException;
import org.apache.kafka.common.errors.GroupSubscribedToTopicException;
import org.apache.kafka.common.errors.OffsetMetadataTooLarge;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Consumer groups of stock clients on a real cluster. Tests after which it moves partitions by itself go last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
class GroupsIT {
    private enum Via {
        NODES,
        GATEWAY
    }

    private static final Map<String, Object> COOPERATIVE = Map.of(
            "partition.assignment.strategy", CooperativeStickyAssignor.class.getName(), "heartbeat.interval.ms", 200);
    private static final List<Process> STARTED = new ArrayList<>();

    private static Stock stock;
    private static GatewayProcess gateway;
    private static Path folder;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path temporary) {
        folder = temporary;
        stock = new Stock(LocalCluster.start(
                folder.resolve("cluster"),
                ClusterSpec.ofNodes(4).withStoreMembers(1).withPartitions(4)));
        gateway = stock.cluster().startGateway();
    }

    @AfterAll
    static void stop() {
        STARTED.forEach(Process::destroyForcibly);
        if (stock != null) {
            stock.close();
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void noClientRebalancesOrRereadsThroughASplitAMoveAndAKill() throws Exception {
        Needs.program("kcat", "kcat");
        Needs.pythonModule("confluent_kafka", "python3-confluent-kafka");
        List<String> topics = stock.topicsBeside("live", "live-", 6);
        List<String> written = new ArrayList<>();
        write(topics, written);
        Iterator<String> groups = groupsBeside("live");
        List<String> ids = Stream.generate(groups::next).limit(6).toList();
        List<JavaMember> members = new ArrayList<>();
        for (Via via : Via.values()) {
            var settings = via == Via.NODES
                    ? Map.<String, Object>of(
                            "partition.assignment.strategy",
                            RoundRobinAssignor.class.getName(),
                            "allow.auto.create.topics",
                            false)
                    : COOPERATIVE;
            members.add(new JavaMember(servers(via), ids.get(via.ordinal()), "live-", settings));
            members.add(new JavaMember(servers(via), ids.get(via.ordinal()), "live-", settings));
            run(
                    "kcat-" + via,
                    "kcat",
                    "-b",
                    servers(via),
                    "-u",
                    "-X",
                    "auto.offset.reset=earliest",
                    "-G",
                    ids.get(2 + via.ordinal()),
                    topics.get(0));
            run(
                    "python-" + via,
                    Needs.PYTHON,
                    Path.of(GroupsIT.class.getResource("group_member.py").toURI())
                            .toString(),
                    servers(via),
                    ids.get(4 + via.ordinal()),
                    topics.get(0));
        }
        try {
            until(() -> members.stream().allMatch(member -> member.assignment().size() == 3));
            writeAndAwaitReaders(topics, written, members);
            List<Integer> rebalances =
                    members.stream().map(JavaMember::rebalances).toList();

            stock.cutOver(stock.splitUpToCutover(topics.get(0)));
            writeAndAwaitReaders(topics, written, members);
            stock.move(topics.get(0));
            writeAndAwaitReaders(topics, written, members);
            for (int owner : topics.stream().map(stock::ownerOf).distinct().toList()) {
                stock.cluster().node(owner).kill();
                writeAndAwaitReaders(topics, written, members);
                stock.cluster().node(owner).start();
                stock.cluster().awaitServing();
            }

            assertThat(members.stream().map(JavaMember::rebalances)).isEqualTo(rebalances);
            for (Via via : Via.values()) {
                assertThat(lines("kcat-" + via + ".errors"))
                        .filteredOn(line -> line.contains("rebalanced"))
                        .hasSize(1);
                assertThat(lines("python-" + via)).containsOnlyOnce("assigned");
                try (Admin admin = admin(via)) {
                    assertThat(offsetsOf(admin, ids.get(via.ordinal())).values())
                            .hasSize(6)
                            .allMatch(committed -> committed.offset() == written.size() / 6);
                }
            }
        } finally {
            members.forEach(JavaMember::close);
        }
    }

    @ParameterizedTest
    @EnumSource
    void aStaticMemberTakesOverFromItsEarlierProcessAndACooperativeOneTakesOverFromALeaver(Via via) throws Exception {
        String group = "static-" + via;
        List<String> topics = List.of(group + "-a", group + "-b");
        write(topics, new ArrayList<>());
        Map<String, Object> named = new HashMap<>(COOPERATIVE);
        named.put("group.instance.id", "one");
        try (JavaMember first = new JavaMember(servers(via), group, group, named)) {
            until(() -> first.read().size() == 2);
            JavaMember other = new JavaMember(servers(via), group, group, COOPERATIVE);
            until(() -> other.assignment().size() == 1);
            int rebalances = other.rebalances();

            try (JavaMember second = new JavaMember(servers(via), group, group, named)) {
                assertThatThrownBy(first.ended()::get).hasCauseInstanceOf(FencedInstanceIdException.class);
                until(() -> second.assignment().size() == 1);
                assertThat(other.rebalances()).isEqualTo(rebalances);

                other.close();
                until(() -> second.assignment().size() == 2);
                List<String> later = new ArrayList<>(List.of("", ""));
                write(topics, later);
                until(() -> second.read().size() >= 2);
                assertThat(second.read()).containsExactlyInAnyOrderElementsOf(later.subList(2, 4));
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void aStaticMemberThatRestartsReadsThePartitionsThatWereAddedMeanwhile(Via via) throws Exception {
        String group = "grown-" + via;
        write(List.of(group), new ArrayList<>());
        Map<String, Object> named = Map.of("group.instance.id", "one", "session.timeout.ms", 240_000);
        try (JavaMember first = new JavaMember(servers(via), group, group, named)) {
            until(() -> first.read().size() == 1);
        }
        try (Admin admin = stock.admin()) {
            admin.createPartitions(Map.of(group, NewPartitions.increaseTo(3)))
                    .all()
                    .get();
        }

        try (JavaMember second = new JavaMember(servers(via), group, group, named)) {
            until(() -> second.assignment().size() == 3);
        }
    }

    /** Only a leader watches the other members' topics. */
    @Test
    void aStaticLeaderThatRestartsAssignsThePartitionsThatAnotherMembersTopicHasGained() throws Exception {
        String servers = servers(Via.NODES);
        write(List.of("leaders", "followers"), new ArrayList<>());
        Map<String, Object> named = Map.of("group.instance.id", "one", "session.timeout.ms", 240_000);
        JavaMember leader = new JavaMember(servers, "mixed", "leaders", named);
        until(() -> leader.read().size() == 1);
        try (JavaMember follower = new JavaMember(servers, "mixed", "followers", Map.of());
                Admin admin = stock.admin()) {
            try (leader) {
                until(() -> follower.read().size() == 1 && leader.rebalances() >= 2);
            }
            admin.createPartitions(Map.of("followers", NewPartitions.increaseTo(3)))
                    .all()
                    .get();

            try (JavaMember restarted = new JavaMember(servers, "mixed", "leaders", named)) {
                until(() -> restarted.assignment().size() == 1
                        && follower.assignment().size() == 3);
            }
        }
    }

    @ParameterizedTest
    @EnumSource
    void groupsAreListedDescribedAndDeleted(Via via) throws Exception {
        String group = "admin-" + via;
        List<String> idle =
                IntStream.range(0, 12).mapToObj(i -> group + "-idle-" + i).toList();
        TopicPartition read = Stock.partition(group + "-read");
        TopicPartition unread = Stock.partition("unread");
        write(List.of(read.topic(), unread.topic()), new ArrayList<>());
        try (Admin admin = admin(via)) {
            for (String each : Stream.concat(idle.stream(), Stream.of(group)).toList()) {
                admin.alterConsumerGroupOffsets(each, Map.of(unread, new OffsetAndMetadata(7, "note")))
                        .all()
                        .get();
            }
            assertThat(offsetsOf(admin, group)).containsOnly(Map.entry(unread, new OffsetAndMetadata(7, "note")));
            assertThatThrownBy(admin.alterConsumerGroupOffsets(
                                    group, Map.of(unread, new OffsetAndMetadata(7, "x".repeat(5000))))
                            .all()::get)
                    .hasCauseInstanceOf(OffsetMetadataTooLarge.class);

            try (JavaMember member = new JavaMember(servers(via), group, group, Map.of())) {
                until(() -> member.read().size() == 1);
                var described = admin.describeConsumerGroups(List.of(group, idle.get(0)))
                        .all()
                        .get();
                assertThat(Objects.requireNonNull(described.get(idle.get(0))).groupState())
                        .isEqualTo(GroupState.EMPTY);
                assertThat(Objects.requireNonNull(described.get(group)).groupState())
                        .isEqualTo(GroupState.STABLE);
                assertThat(Objects.requireNonNull(described.get(group)).members())
                        .singleElement()
                        .matches(only -> only.assignment().topicPartitions().equals(Set.of(read)));
                assertThat(listed(admin)).contains(group).containsAll(idle);

                assertThatThrownBy(admin.deleteConsumerGroups(List.of(group)).all()::get)
                        .hasCauseInstanceOf(GroupNotEmptyException.class);
                assertThatThrownBy(admin.alterConsumerGroupOffsets(group, Map.of(read, new OffsetAndMetadata(0)))
                                .all()::get)
                        .hasCauseInstanceOf(UnknownMemberIdException.class);
                assertThatThrownBy(admin.deleteConsumerGroupOffsets(group, Set.of(read))
                                .all()::get)
                        .hasCauseInstanceOf(GroupSubscribedToTopicException.class);
                admin.deleteConsumerGroupOffsets(group, Set.of(unread)).all().get();
                assertThat(offsetsOf(admin, group)).containsOnlyKeys(read);
            }

            admin.deleteConsumerGroups(idle).all().get();
            assertThat(listed(admin)).contains(group).doesNotContainAnyElementsOf(idle);
            assertThat(offsetsOf(admin, idle.get(0))).isEmpty();
            assertThatThrownBy(admin.describeConsumerGroups(idle).all()::get)
                    .hasCauseInstanceOf(GroupIdNotFoundException.class);
            assertThat(admin.listTopics().names().get()).doesNotContain(group);
        }
    }

    @Test
    void cleavesClientCommitsInOrderThroughAMoveAndAStockConsumerResumesThere() throws Exception {
        String group = groupsBeside("resumed").next();
        List<String> written = new ArrayList<>();
        write(List.of("resumed", "resumed", "resumed"), written);
        try (CleaveClient client = CleaveClient.connect(servers(Via.NODES))) {
            assertThat(client.committed(group).get()).isEmpty();
            var move = CompletableFuture.runAsync(() -> stock.move("resumed"));
            for (long first = 0; !move.isDone(); first += 10) {
                LongStream.range(first, first + 10).forEach(offset -> client.commit(group, Map.of("resumed", offset)));
                assertThat(client.committed(group).get()).containsOnly(Map.entry("resumed", first + 9));
            }
            move.get();
            client.commit(group, Map.of("resumed", 2L)).get();

            try (JavaMember member = new JavaMember(servers(Via.NODES), group, "resumed", Map.of())) {
                until(() -> !member.read().isEmpty());
                assertThat(member.read()).containsExactly(written.get(2));
                assertThat(client.committed(group).get()).containsOnly(Map.entry("resumed", 3L));
                assertThatThrownBy(client.commit(group, Map.of("resumed", 0L))::get)
                        .hasMessageContaining("has members");
            }
        }
    }

    @Test
    void commitsThatAreSentWithoutWaitingKeepTheirOrderThroughAGateway() throws Exception {
        String group = groupsBeside("pipelined").next();
        write(List.of("pipelined"), new ArrayList<>());
        TopicPartition partition = Stock.partition("pipelined");
        Map<String, Object> settings = Map.of("bootstrap.servers", servers(Via.GATEWAY), "group.id", group);
        try (var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            var move = CompletableFuture.runAsync(() -> stock.move("pipelined"));
            for (long first = 0; !move.isDone(); first += 10) {
                LongStream.range(first, first + 10)
                        .forEach(
                                offset -> consumer.commitAsync(Map.of(partition, new OffsetAndMetadata(offset)), null));
                consumer.commitSync(Map.of(partition, new OffsetAndMetadata(first + 10)));
                assertThat(consumer.committed(Set.of(partition)))
                        .containsOnly(Map.entry(partition, new OffsetAndMetadata(first + 10)));
            }
            move.join();
        }
    }

    @Test
    @Order(Order.DEFAULT + 2)
    void aGatewayListsAGroupThatHasMovedToANodeWhichOwnedNothing() throws Exception {
        String group = groupsBeside("listed").next();
        write(List.of("listed"), new ArrayList<>());
        try (Admin admin = admin(Via.GATEWAY)) {
            admin.alterConsumerGroupOffsets(group, Map.of(Stock.partition("listed"), new OffsetAndMetadata(1)))
                    .all()
                    .get();
            assertThat(listed(admin)).contains(group);
            int added = stock.cluster().addNode().config().nodeInfo().id();
            await().atMost(Stock.TIMEOUT).ignoreExceptions().until(() -> {
                var home = stock.cluster().admin().locate("listed").partition();
                if (home.owner() != added) {
                    stock.cluster()
                            .admin()
                            .startMove(new SplitOrder(
                                    Long.toString(home.id()),
                                    null,
                                    null,
                                    null,
                                    null,
                                    null,
                                    List.of(added),
                                    0,
                                    false,
                                    null,
                                    false));
                }
                return home.owner() == added;
            });
            // An append is acknowledged once the new owner serves.
            write(List.of("listed"), new ArrayList<>());
            assertThat(listed(admin)).contains(group);
        }
    }

    private static void writeAndAwaitReaders(List<String> topics, List<String> written, List<JavaMember> members)
            throws Exception {
        write(topics, written);
        List<String> ofFirstTopic = written.stream()
                .filter(value -> value.startsWith(topics.get(0) + " "))
                .toList();
        for (Via via : Via.values()) {
            Supplier<List<String>> read = () -> members.stream()
                    .skip(2L * via.ordinal())
                    .limit(2)
                    .flatMap(member -> member.read().stream())
                    .toList();
            until(() -> read.get().size() >= written.size());
            assertThat(read.get()).containsExactlyInAnyOrderElementsOf(written);
            for (String client : List.of("kcat-" + via, "python-" + via)) {
                until(() -> lines(client).containsAll(ofFirstTopic));
                assertThat(lines(client))
                        .filteredOn(line -> !line.equals("assigned"))
                        .isEqualTo(ofFirstTopic);
            }
        }
    }

    private static void write(List<String> topics, List<String> written) throws Exception {
        try (var producer = stock.producer(Map.of())) {
            for (String topic : topics) {
                String value = topic + " " + written.size();
                producer.send(new ProducerRecord<>(topic, value)).get();
                written.add(value);
            }
        }
    }

    /** Ids of groups that lie in the same routing partition as the topic. */
    private static Iterator<String> groupsBeside(String topic) {
        var home = stock.cluster().admin().locate(topic).partition();
        HashRange range = new HashRange(HashRange.parse(home.first()), HashRange.parse(home.last()));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> topic + "-group-" + i)
                .filter(id -> range.contains(GroupIds.hash(id)))
                .iterator();
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetsOf(Admin admin, String group) throws Exception {
        return admin.listConsumerGroupOffsets(group)
                .partitionsToOffsetAndMetadata()
                .get();
    }

    private static List<String> listed(Admin admin) throws Exception {
        return admin.listGroups().all().get().stream()
                .map(GroupListing::groupId)
                .toList();
    }

    private static Admin admin(Via via) {
        return Admin.create(Map.of("bootstrap.servers", servers(via)));
    }

    private static String servers(Via via) {
        return via == Via.NODES
                ? stock.cluster().bootstrapServers()
                : gateway.address().toString();
    }

    private static void until(Callable<Boolean> condition) {
        await().atMost(Stock.TIMEOUT).until(condition);
    }

    private static void run(String output, String... command) throws IOException {
        STARTED.add(new ProcessBuilder(command)
                .redirectOutput(folder.resolve(output).toFile())
                .redirectError(folder.resolve(output + ".errors").toFile())
                .start());
    }

    private static List<String> lines(String output) throws IOException {
        return Files.readAllLines(folder.resolve(output));
    }
}
