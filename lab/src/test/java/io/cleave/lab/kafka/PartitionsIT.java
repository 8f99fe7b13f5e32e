package io.cleave.lab.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.client.AppendException;
import io.cleave.client.CleaveClient;
import io.cleave.client.NewRecord;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.GatewayProcess;
import io.cleave.lab.cluster.LocalCluster;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.CreateTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.TopicDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicCollection;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.InvalidPartitionsException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TopicExistsException;
import org.apache.kafka.common.errors.UnknownTopicIdException;
import org.apache.kafka.common.errors.UnknownTopicOrPartitionException;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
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

/** Topics with ids and several partitions, as stock clients use them on a real cluster. The drill goes last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
class PartitionsIT {
    private enum Via {
        NODES,
        GATEWAY
    }

    private static final int PARTITIONS = 8;

    private static Stock stock;
    private static GatewayProcess gateway;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        stock = new Stock(LocalCluster.start(
                folder, ClusterSpec.ofNodes(4).withStoreMembers(1).withPartitions(4)));
        gateway = stock.cluster().startGateway();
    }

    @AfterAll
    static void stop() {
        if (stock != null) {
            stock.close();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aTopicIsCreatedGrownDescribedAndDeletedByItsId(Via via) throws Exception {
        String topic = "grown-" + via;
        try (Admin admin = admin(via)) {
            Uuid id = admin.createTopics(List.of(new NewTopic(topic, 3, (short) 3)))
                    .topicId(topic)
                    .get();
            assertThat(describe(admin, topic).partitions()).hasSize(3);
            admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS)))
                    .all()
                    .get();

            TopicDescription described =
                    Objects.requireNonNull(admin.describeTopics(TopicCollection.ofTopicIds(List.of(id)))
                            .allTopicIds()
                            .get()
                            .get(id));
            assertThat(described.name()).isEqualTo(topic);
            assertThat(described.partitions()).hasSize(PARTITIONS);
            assertThat(described.partitions()).allSatisfy(partition -> {
                assertThat(partition.replicas())
                        .hasSize(3)
                        .doesNotHaveDuplicates()
                        .startsWith(partition.leader());
                assertThat(partition.isr()).isEqualTo(partition.replicas());
            });
            if (via == Via.NODES) {
                assertThat(described.partitions().stream()
                                .map(each -> each.leader().id())
                                .distinct())
                        .hasSize(4);
            }
            assertThat(admin.listTopics().listings().get())
                    .filteredOn(listed -> listed.name().contains(topic))
                    .singleElement()
                    .matches(listed -> listed.topicId().equals(id));
            fails(admin.createTopics(List.of(new NewTopic(topic, 5, (short) 3))).all(), TopicExistsException.class);
            fails(
                    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(PARTITIONS)))
                            .all(),
                    InvalidPartitionsException.class);

            admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id))).all().get();
            create(admin, topic, 2);
            fails(admin.deleteTopics(TopicCollection.ofTopicIds(List.of(id))).all(), UnknownTopicIdException.class);
            assertThat(describe(admin, topic).topicId()).isNotEqualTo(id);
            assertThat(describe(admin, topic).partitions()).hasSize(2);
        }
    }

    @ParameterizedTest
    @EnumSource
    void absurdRequestsAreRefusedAndCreateNothing(Via via) throws Exception {
        String topic = "absurd-" + via;
        try (Admin admin = admin(via)) {
            for (int count : List.of(1_000_000, Integer.MAX_VALUE, TopicNames.MAX_PARTITIONS + 1, 0, -2)) {
                fails(
                        admin.createTopics(List.of(new NewTopic(topic, count, (short) 3)))
                                .all(),
                        InvalidPartitionsException.class);
            }
            List<NewTopic> many = IntStream.range(0, 2000)
                    .mapToObj(i -> new NewTopic(topic + i, 1000, (short) 3))
                    .toList();
            fails(
                    admin.createTopics(many, new CreateTopicsOptions().validateOnly(true))
                            .all(),
                    PolicyViolationException.class);
            fails(
                    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(2)))
                            .all(),
                    UnknownTopicOrPartitionException.class);
            assertThat(admin.listTopics().names().get()).noneMatch(name -> name.startsWith(topic));

            create(admin, topic, TopicNames.MAX_PARTITIONS);
            fails(
                    admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(1_000_000)))
                            .all(),
                    InvalidPartitionsException.class);
            assertThat(describe(admin, topic).partitions()).hasSize(TopicNames.MAX_PARTITIONS);
            admin.deleteTopics(List.of(topic)).all().get();
        }
    }

    @ParameterizedTest
    @EnumSource
    void aRecreatedTopicInheritsNoOffsets(Via via) throws Exception {
        String topic = "recreated-" + via;
        TopicPartition first = new TopicPartition(topic, 0);
        TopicPartition second = new TopicPartition(topic, 1);
        try (Admin admin = admin(via)) {
            create(admin, topic, 2);
            admin.alterConsumerGroupOffsets(
                            topic, Map.of(first, new OffsetAndMetadata(5), second, new OffsetAndMetadata(7)))
                    .all()
                    .get();
            assertThat(offsetsOf(admin, topic)).containsOnly(Map.entry(first, 5L), Map.entry(second, 7L));

            admin.deleteTopics(List.of(topic)).all().get();
            assertThat(offsetsOf(admin, topic)).isEmpty();
            create(admin, topic, 2);
            assertThat(offsetsOf(admin, topic)).isEmpty();

            // The same offset as before is a change all the same.
            admin.alterConsumerGroupOffsets(topic, Map.of(second, new OffsetAndMetadata(7)))
                    .all()
                    .get();
            assertThat(offsetsOf(admin, topic)).containsOnly(Map.entry(second, 7L));
        }
    }

    @Test
    void cleavesClientWritesReadsAndCommitsEachPartitionThroughAMove() throws Exception {
        try (CleaveClient client = CleaveClient.connect(servers(Via.NODES))) {
            assertThat(client.partitionCount("own").get()).isZero();
            assertThat(client.create("own", PARTITIONS).get()).isTrue();
            assertThat(client.partitionCount("own").get()).isEqualTo(PARTITIONS);
            Queue<TopicRecord> followed = new ConcurrentLinkedQueue<>();
            Tail tail = client.tail(followed::add);
            IntStream.range(0, PARTITIONS).forEach(partition -> tail.follow("own", partition, 0));

            var move = CompletableFuture.runAsync(() -> stock.move("own"));
            long rounds = 0;
            for (; !move.isDone(); rounds++) {
                var offsets = IntStream.range(0, PARTITIONS)
                        .mapToObj(partition -> client.append("own", recordFor(partition)))
                        .toList();
                assertThat(offsets.stream().map(CompletableFuture::join)).containsOnly(rounds);
            }
            move.get();

            long written = rounds * PARTITIONS;
            until(() -> followed.size() == written);
            assertThat(followed).allMatch(record -> Objects.requireNonNull(record.value())[0] == record.partition());
            assertThat(client.endOffset("own", 5).get()).isEqualTo(rounds);
            assertThat(client.read("own", 5, 0).get())
                    .isNotEmpty()
                    .allMatch(record -> Objects.requireNonNull(record.value())[0] == 5);
            var fifth = new io.cleave.client.TopicPartition("own", 5);
            client.commitPartitions("own", Map.of(fifth, 1L)).get();
            assertThat(client.committedPartitions("own").get()).containsOnly(Map.entry(fifth, 1L));
            assertThatThrownBy(client.commit("own", Map.of("never-made", 1L))::get)
                    .hasMessageContaining("doesn't exist");
            assertThatThrownBy(client.append("own", recordFor(PARTITIONS))::get)
                    .cause()
                    .isInstanceOfSatisfying(
                            AppendException.class,
                            failure -> assertThat(failure.fate()).isEqualTo(AppendException.Fate.NOT_STORED));

            client.delete("own").get();
            client.create("own", PARTITIONS).get();
            assertThat(client.append("own", recordFor(5)).get()).isZero();
        }
    }

    private static NewRecord recordFor(int partition) {
        return NewRecord.of(new byte[] {(byte) partition}).withPartition(partition);
    }

    /** It stands for the requests that a gateway finds in its sockets after a pause of any length. */
    @Test
    void aLateAppendThroughAGatewayRevivesNoTopic_andOneWithAnIdMissesTheNextToo() throws Exception {
        MemoryRecords batch =
                MemoryRecords.withIdempotentRecords(Compression.NONE, 7, (short) 0, 0, new SimpleRecord(new byte[1]));
        try (Admin admin = admin(Via.NODES);
                RawClient late = new RawClient(gateway.address())) {
            create(admin, "late", 1);
            ProduceRequestData request = RawClient.produceRequest("late", batch);
            request.topicData()
                    .iterator()
                    .next()
                    .setTopicId(describe(admin, "late").topicId());
            assertThat(late.produceById(request)).isEqualTo(Errors.NONE);
            admin.deleteTopics(List.of("late")).all().get();

            assertThat(late.produce(request)).isEqualTo(Errors.UNKNOWN_TOPIC_OR_PARTITION);
            assertThat(late.produceById(request)).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
            assertThat(admin.listTopics().names().get()).doesNotContain("late");

            create(admin, "late", 1);
            assertThat(late.produceById(request)).isEqualTo(Errors.UNKNOWN_TOPIC_ID);
            assertThat(late.fetch("late").sizeInBytes()).isZero();
        }
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void everyPartitionKeepsItsOrderAndItsOffsetsThroughASplitAndAKill_whileOtherTopicsChange() throws Exception {
        try (Admin admin = admin(Via.NODES)) {
            create(admin, "drill", PARTITIONS);
        }
        List<JavaMember> members = Stream.of(Via.NODES, Via.NODES, Via.GATEWAY, Via.GATEWAY)
                .map(via -> new JavaMember(servers(via), "drill-" + via, "drill", Map.of()))
                .toList();
        AtomicBoolean running = new AtomicBoolean(true);
        ExecutorService threads = Executors.newCachedThreadPool();
        try {
            until(() -> members.stream().allMatch(member -> member.assignment().size() == PARTITIONS / 2));
            List<Integer> rebalances =
                    members.stream().map(JavaMember::rebalances).toList();
            List<Future<Integer>> writers = Stream.of(Via.values())
                    .map(via -> threads.submit(() -> write(via, running)))
                    .toList();
            List<Future<Integer>> changers = Stream.of(Via.values())
                    .map(via -> threads.submit(() -> changeTopics(via, running)))
                    .toList();

            awaitProgress(members);
            stock.cutOver(stock.splitUpToCutover("drill"));
            awaitProgress(members);
            int owner = stock.ownerOf("drill");
            stock.cluster().node(owner).kill();
            awaitProgress(members);
            running.set(false);

            int rounds = 0;
            for (Via via : Via.values()) {
                assertThat(changers.get(via.ordinal()).get()).isPositive();
                rounds += writers.get(via.ordinal()).get();
            }
            for (Via via : Via.values()) {
                checkGroup(via, members.subList(2 * via.ordinal(), 2 * via.ordinal() + 2), rounds);
            }
            assertThat(members.stream().map(JavaMember::rebalances)).isEqualTo(rebalances);
        } finally {
            running.set(false);
            threads.shutdownNow();
            members.forEach(JavaMember::close);
        }
    }

    /** Each round writes "writer-partition round" to every partition. Returns the number of rounds. */
    private static int write(Via via, AtomicBoolean running) throws Exception {
        try (var producer = stock.producer(Map.of("bootstrap.servers", servers(via)))) {
            List<Future<?>> sent = new ArrayList<>();
            int round = 0;
            for (; running.get(); round++) {
                for (int partition = 0; partition < PARTITIONS; partition++) {
                    sent.add(producer.send(
                            new ProducerRecord<>("drill", partition, null, via + "-" + partition + " " + round)));
                }
                Thread.sleep(5);
            }
            for (Future<?> each : sent) {
                each.get();
            }
            return round;
        }
    }

    /** A change that was interrupted may be reported as done already, but must be whole. Returns how many lives there were. */
    private static int changeTopics(Via via, AtomicBoolean running) throws Exception {
        try (Admin admin = admin(via)) {
            int lives = 0;
            for (; running.get(); lives++) {
                String topic = "changing-" + via + "-" + lives % 4;
                doneUnless(
                        TopicExistsException.class,
                        () -> admin.createTopics(List.of(new NewTopic(topic, 6, (short) 3)))
                                .all());
                assertThat(describe(admin, topic).partitions()).hasSize(6);
                doneUnless(
                        InvalidPartitionsException.class,
                        () -> admin.createPartitions(Map.of(topic, NewPartitions.increaseTo(12)))
                                .all());
                assertThat(describe(admin, topic).partitions()).hasSize(12);
                var ends = IntStream.range(0, 12)
                        .boxed()
                        .collect(Collectors.toMap(
                                index -> new TopicPartition(topic, index), index -> OffsetSpec.latest()));
                assertThat(admin.listOffsets(ends).all().get()).hasSize(12);
                doneUnless(
                        UnknownTopicOrPartitionException.class,
                        () -> admin.deleteTopics(List.of(topic)).all());
                assertThat(admin.listTopics().names().get()).doesNotContain(topic);
            }
            return lives;
        }
    }

    private static void doneUnless(Class<? extends Exception> alreadyDone, Supplier<Future<?>> change)
            throws InterruptedException {
        while (true) {
            try {
                change.get().get();
                return;
            } catch (ExecutionException e) {
                if (!(e.getCause() instanceof RetriableException) || alreadyDone.isInstance(e.getCause())) {
                    assertThat(e).hasCauseInstanceOf(alreadyDone);
                    return;
                }
            }
        }
    }

    private static void awaitProgress(List<JavaMember> members) {
        for (JavaMember member : members) {
            int before = member.read().size();
            until(() -> member.read().stream()
                            .skip(before + 500L)
                            .map(value -> value.split(" ", -1)[0])
                            .distinct()
                            .count()
                    == PARTITIONS);
        }
    }

    private static void checkGroup(Via via, List<JavaMember> members, int rounds) throws Exception {
        until(() -> members.stream().mapToInt(member -> member.read().size()).sum() >= rounds * PARTITIONS);
        Map<String, Integer> nextRounds = new HashMap<>();
        members.stream()
                .flatMap(member -> member.read().stream())
                .map(value -> value.split(" ", -1))
                .forEach(value -> assertThat(Integer.parseInt(value[1]))
                        .as(value[0])
                        .isEqualTo(nextRounds.merge(value[0], 1, Integer::sum) - 1));
        try (Admin admin = admin(via)) {
            assertThat(offsetsOf(admin, "drill-" + via).values())
                    .hasSize(PARTITIONS)
                    .containsOnly((long) rounds);
        }
    }

    private static void create(Admin admin, String topic, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3)))
                .all()
                .get();
    }

    private static TopicDescription describe(Admin admin, String topic) throws Exception {
        return Objects.requireNonNull(
                admin.describeTopics(List.of(topic)).allTopicNames().get().get(topic));
    }

    private static Map<TopicPartition, Long> offsetsOf(Admin admin, String group) throws Exception {
        return admin.listConsumerGroupOffsets(group).partitionsToOffsetAndMetadata().get().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, each -> each.getValue().offset()));
    }

    private static void fails(Future<?> result, Class<? extends Exception> cause) {
        assertThatThrownBy(result::get).hasCauseInstanceOf(cause);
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
}
