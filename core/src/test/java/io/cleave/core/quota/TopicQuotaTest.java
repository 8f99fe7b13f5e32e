package io.cleave.core.quota;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.item.ItemMap;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Partitioning;
import io.cleave.core.topic.Topic;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class TopicQuotaTest {
    private static final int NODES = 4;
    private static final int QUOTA = 50;

    private final List<ItemMap> maps = new ArrayList<>();
    private final List<List<HashRange>> served = new ArrayList<>();
    private final List<TopicQuotas> owners = new ArrayList<>();
    private final Set<String> created = new HashSet<>();
    private final Set<String> refused = new HashSet<>();
    private final QuotaCluster cluster = new QuotaCluster(NODES, new Quota(0, 0, QUOTA), 1);

    private int partitions = 1;

    @ParameterizedTest
    @MethodSource("seeds")
    void exactlyTheQuotaIsCreatedThoughMessagesGoAstray(int seed) {
        start(seed, 0);
        cluster.loss = 0.05;

        tryFor(20_000, "t.", 200);

        assertThat(created).hasSize(QUOTA);
        assertThat(refused).hasSize(200 - QUOTA);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void eachPartitionCounts_andWhatIsLeftGoesToSmallerTopics(int seed) {
        partitions = 8;
        start(seed, 2);
        cluster.loss = 0.05;

        tryFor(20_000, "t.wide", 20);
        assertThat(created).hasSize(4);
        assertThat(refused).hasSize(16);

        partitions = 1;
        tryFor(20_000, "t.narrow", 20);
        assertThat(created).hasSize(4 + 2);
    }

    @Test
    void aQuotaEndsWithItsTokenAndReturnsWithIt() {
        start(1, 0);
        tryFor(20_000, "t.before", 60);
        assertThat(created).hasSize(QUOTA);

        cluster.tokenHasEnded = true;
        tryFor(2_000, "t.none", 0);
        tryFor(20_000, "t.ended", 20);
        assertThat(created).hasSize(QUOTA + 20);

        cluster.tokenHasEnded = false;
        tryFor(20_000, "t.back", 20);
        assertThat(created).hasSize(QUOTA + 20);
    }

    static IntStream seeds() {
        return IntStream.range(0, 20);
    }

    @Test
    void topicsThatWereThereBeforeCountAndOthersDoNot() {
        start(1, 45);

        tryFor(3000, "t.", 20);
        assertThat(created).hasSize(5);

        tryFor(10, "u.", 100);
        assertThat(created).hasSize(105);
    }

    @Test
    void aNewTokenDoesNotGetTheQuotaOfAnEarlierOneOfItsName() {
        Token renewed = new Token(
                QuotaCluster.TOKEN, Right.CLIENT, "1".repeat(64), Scope.under("t."), Quota.NONE, false, false);
        cluster.table = cluster.table.apply(new Commit(2, 1, 1, 1, 0, "", "", List.of(new Change.PutToken(renewed))));
        start(1, 0);
        cluster.loss = 1;

        tryFor(5000, "t.", 1000);

        assertThat(created).hasSize(1000);
    }

    @Test
    void aNewLeaseHolderGrantsNothingTwice() {
        start(1, 40);
        tryFor(2000, "t.", 1);
        cluster.replaceServer();

        tryFor(5000, "t.more", 100);

        assertThat(created).hasSize(10);
    }

    @Test
    void topicsThatAreBeingHandedOverStillCount() {
        start(1, 45);
        tryFor(2000, "t.", 1);
        served.set(0, List.of());
        owners.get(0).tableChanged(cluster.table);

        tryFor(1000, "t.more", 100);

        assertThat(created.size()).isLessThanOrEqualTo(5);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void topicsThatBothEndsOfAMoveReportAreNoReasonToRefuse(boolean settled) {
        start(1, 45);
        List<Partition> ring = IntStream.range(0, NODES)
                .mapToObj(node -> new Partition(
                        10 + node, HashRange.evenShare(node, NODES), new Incarnation(node, 1), 2, List.of()))
                .toList();
        cluster.put(ring);
        owners.forEach(owner -> owner.tableChanged(cluster.table));
        tryFor(2000, "t.", 0);

        Partition moved = ring.get(0).passedTo(new Incarnation(1, 1), 3);
        cluster.put(List.of(settled ? moved.settled() : moved));
        maps.get(1).paste(moved.range(), maps.get(0).cutOut(moved.range()));
        served.set(1, List.of(moved.range(), ring.get(1).range()));
        owners.get(1).tableChanged(cluster.table);
        String name = IntStream.range(0, 100)
                .mapToObj(i -> "t.new" + i + "-")
                .filter(prefix -> ownerOf(prefix + 0) == 2)
                .findFirst()
                .orElseThrow();
        tryFor(500, "t.", 0);
        tryFor(500, name, 1);
        assertThat(refused).isEmpty();

        cluster.put(List.of(moved.settled()));
        served.set(0, List.of());
        owners.forEach(owner -> owner.tableChanged(cluster.table));
        tryFor(5000, name, 1);
        assertThat(created).hasSize(1);
        tryFor(5000, "t.more", 20);
        assertThat(created).hasSize(5);
        assertThat(refused).hasSize(16);
    }

    @Test
    void withoutALeaseHolderTenantsCarryOnAndEachNodeKeepsToTheQuota() {
        start(1, 0);
        cluster.loss = 1;

        tryFor(5000, "t.", 1000);

        assertThat(created).hasSize(NODES * QUOTA);
    }

    private void start(long seed, int existing) {
        cluster.random.setSeed(seed);
        for (int id = 0; id < NODES; id++) {
            int node = id;
            maps.add(new ItemMap());
            served.add(List.of(HashRange.evenShare(node, NODES)));
            owners.add(new TopicQuotas(
                    new Incarnation(node, 1),
                    maps.get(node),
                    () -> served.get(node),
                    cluster.networkOf(node),
                    cluster));
            cluster.nodes.put(
                    QuotaCluster.addressOf(node), message -> owners.get(node).receive((Quotas.TopicGrants) message));
        }
        IntStream.range(0, existing).forEach(i -> put("t.old" + i));
        IntStream.range(0, 20_000).forEach(i -> put("other." + i));
        owners.forEach(owner -> owner.tableChanged(cluster.table));
    }

    private void tryFor(int millis, String prefix, int topics) {
        for (int passed = 0; passed < millis; passed += 10) {
            for (int i = 0; i < topics && passed % 50 == 0; i++) {
                attempt(prefix + i);
            }
            owners.forEach(TopicQuotas::step);
            cluster.advanceMillis(10);
        }
    }

    private void attempt(String name) {
        if (!created.contains(name) && !refused.contains(name)) {
            Outcome outcome = owners.get(ownerOf(name)).admit(name, TopicNames.hash(name), partitions);
            if (outcome == Outcome.OK) {
                created.add(name);
                put(name);
            } else if (outcome == Outcome.TOPIC_QUOTA_EXCEEDED) {
                refused.add(name);
            }
        }
    }

    private void put(String name) {
        Topic topic = Topic.created(name);
        topic.repartition(Partitioning.ofNewTopic(partitions));
        maps.get(ownerOf(name)).put(topic, 1);
    }

    private static int ownerOf(String name) {
        return HashRange.evenShareOf(TopicNames.hash(name), NODES);
    }
}
