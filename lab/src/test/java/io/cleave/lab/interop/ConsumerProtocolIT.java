package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.command.Invocation;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConsumerGroupDescription;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.GroupState;
import org.apache.kafka.common.GroupType;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Java's consumer and librdkafka with {@code group.protocol=consumer}, directly and through a gateway, with names and with a pattern. */
@Timeout(400)
class ConsumerProtocolIT {
    private static final String ORDERS = "sales.orders";
    private static final String REFUNDS = "sales.refunds";
    private static final ClusterSpec SPEC =
            ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3);

    private final List<String> written = new ArrayList<>();

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void partitionsChangeHandsOnlyWhenMembersOrTopicsDo() throws Exception {
        Needs.newLibrdkafka();
        try (Stock stock = new Stock(LocalCluster.start(folder, SPEC.with(Setting.NODE_TIMEOUT, "10m")));
                Admin admin = stock.admin();
                var producer = stock.producer(Map.of());
                WatchedGroup named = new WatchedGroup(groupBeside(ORDERS, "named"), ORDERS, REFUNDS);
                WatchedGroup matching = new WatchedGroup(groupBeside(ORDERS, "matching"), "^sales\\..*")) {
            List<WatchedGroup> groups = List.of(named, matching);
            String nodes = stock.cluster().bootstrapServers();
            String gateway = stock.cluster().startGateway().address().toString();
            create(admin, ORDERS, 8);
            create(admin, "salesmen", 1);
            for (WatchedGroup group : groups) {
                group.startJava("Java", nodes);
                group.startLibrdkafka("librdkafka by a gateway", gateway);
            }
            awaitReading(groups, producer, 8);
            for (WatchedGroup group : groups) {
                group.startJava("Java by a gateway", gateway);
                group.startLibrdkafka("librdkafka", nodes);
            }
            awaitReading(groups, producer, 8);
            List<Integer> epochs = List.of(awaitStable(admin, named), awaitStable(admin, matching));
            int taken = named.all("takes").size() + matching.all("takes").size();

            stock.cutOver(stock.splitUpToCutover(ORDERS));
            awaitReading(groups, producer, 8);
            stock.move(ORDERS);
            awaitReading(groups, producer, 8);
            var owner = stock.cluster().node(stock.ownerOf(ORDERS));
            owner.kill();
            owner.start();
            awaitReading(groups, producer, 8);
            assertThat(List.of(awaitStable(admin, named), awaitStable(admin, matching)))
                    .isEqualTo(epochs);
            assertThat(named.all("takes").size() + matching.all("takes").size()).isEqualTo(taken);

            assertThat(KafkaTool.CONSUMER_GROUPS
                            .run(gateway, "--describe --members --verbose --group " + matching.id)
                            .output())
                    .containsPattern("(?s)(rdkafka.*" + ORDERS + ":\\d,\\d.*){2}");
            assertThat(KafkaTool.CONSUMER_GROUPS
                            .run(nodes, "--list --type --state")
                            .output())
                    .containsPattern(named.id + " +Consumer +Stable");

            assertThat(Invocation.of("group", "describe", named.id, "--bootstrap", nodes)
                            .output())
                    .contains("rdkafka", ORDERS);
            assertThatOnlyMembersCommitInTransactions(stock);

            create(admin, REFUNDS, 3);
            admin.createPartitions(Map.of(ORDERS, NewPartitions.increaseTo(9)))
                    .all()
                    .get();
            groups.forEach(group -> group.awaitEvenShares(12));
            admin.deleteTopics(List.of(REFUNDS)).all().get();
            for (WatchedGroup group : groups) {
                group.awaitEvenShares(9);
                group.stop("Java");
                group.stop("librdkafka by a gateway");
            }
            awaitReading(groups, producer, 9);
            groups.forEach(group -> assertThat(group.all("reads")).containsExactlyInAnyOrderElementsOf(written));
        }
    }

    private static void assertThatOnlyMembersCommitInTransactions(Stock stock) {
        var offsets = Map.of(Stock.partition(ORDERS), new OffsetAndMetadata(1));
        try (var member = stock.consumer(
                        Map.of("group.id", "exact", "group.protocol", "consumer", "enable.auto.commit", false));
                var producer = stock.producer(Map.of("transactional.id", "exact"))) {
            member.subscribe(List.of(ORDERS));
            await().pollInSameThread().atMost(Stock.TIMEOUT).until(() -> {
                member.poll(Duration.ofMillis(100));
                return !member.assignment().isEmpty();
            });
            var membership = member.groupMetadata();
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(offsets, membership);
            producer.commitTransaction();
            assertThat(member.committed(offsets.keySet())).isEqualTo(offsets);

            member.unsubscribe();
            producer.beginTransaction();
            assertThatThrownBy(() -> producer.sendOffsetsToTransaction(offsets, membership))
                    .isInstanceOf(CommitFailedException.class);
            producer.abortTransaction();
        }
    }

    private void awaitReading(List<WatchedGroup> groups, KafkaProducer<String, String> producer, int partitions)
            throws Exception {
        groups.forEach(group -> group.awaitEvenShares(partitions));
        for (int partition = 0; partition < 8; partition++) {
            String value = "record-" + written.size();
            producer.send(new ProducerRecord<>(ORDERS, partition, "", value)).get();
            written.add(value);
        }
        for (WatchedGroup group : groups) {
            await().atMost(Stock.TIMEOUT)
                    .untilAsserted(() -> assertThat(group.all("reads")).containsAll(written));
        }
    }

    /** Returns the group's epoch. */
    private static int awaitStable(Admin admin, WatchedGroup group) {
        ConsumerGroupDescription described = await().atMost(Stock.TIMEOUT)
                .until(
                        () -> Objects.requireNonNull(admin.describeConsumerGroups(List.of(group.id))
                                .all()
                                .get()
                                .get(group.id)),
                        found -> found.groupState() == GroupState.STABLE);
        assertThat(described.type()).isEqualTo(GroupType.CONSUMER);
        assertThat(described.members()).hasSize(4).allSatisfy(member -> {
            assertThat(member.assignment().topicPartitions()).hasSize(2);
            assertThat(member.targetAssignment()).contains(member.assignment());
        });
        return described.groupEpoch().orElseThrow();
    }

    private static void create(Admin admin, String topic, int partitions) throws Exception {
        admin.createTopics(List.of(new NewTopic(topic, partitions, (short) 3)))
                .all()
                .get();
    }

    /** So close to the topic's first partition that no split parts them. */
    private static String groupBeside(String topic, String prefix) {
        long hash = TopicNames.hash(topic);
        HashRange near = new HashRange(hash - (1L << 46), hash + (1L << 46));
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> prefix + "-" + i)
                .filter(id -> near.contains(GroupIds.hash(id)))
                .findFirst()
                .orElseThrow();
    }
}
