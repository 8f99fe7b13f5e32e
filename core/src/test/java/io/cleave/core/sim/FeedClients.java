package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Writers of a family's members, an admin who trims and deletes some of them, and a reader of the feed. */
final class FeedClients {
    static final PartitionRef FEED = PartitionRef.named(Family.feedName(CarriedRecord.CARRIER));

    /** {@link CarrierClients} has the members below. */
    private static final int FIRST_MEMBER = 100;

    private static final int MEMBERS = 10;
    private static final int FLEETING_MEMBERS = 4;

    private record Stored(int partition, long offset, CarriedRecord record) {}

    final Family family;

    private final Cluster cluster;
    private final World world;
    private final InsistentClient client;

    /** What was acknowledged and is promised to the feed. */
    private final List<Stored> owed = new ArrayList<>();

    /** By partition, the most that has been read of the feed. */
    private final List<List<FedRecord>> seen;

    private Family.@Nullable Feed created;
    private int written;
    private boolean isRunning = true;

    FeedClients(Cluster cluster, int partitions) {
        this(cluster, partitions, Map.of(TopicSetting.FEED, 1L));
    }

    FeedClients(Cluster cluster, int partitions, Map<TopicSetting, Long> settings) {
        this.cluster = cluster;
        world = cluster.world;
        client = new InsistentClient(cluster);
        seen = new ArrayList<>(Collections.nCopies(partitions, List.of()));
        client.order(
                TopicOrder.of(TopicAction.CREATE, FEED, partitions).with(new TopicSettings(1, settings)),
                Set.of(Outcome.ALREADY_EXISTS),
                result -> created = new Family.Feed(result.found().life(), partitions));
        client.awaitAnswers();
        family = new Family(CarriedRecord.CARRIER, false, Optional.ofNullable(created));
    }

    /** It goes on asking until the table has it. */
    void declare() {
        if (!isDeclaredIn(cluster.store.table())) {
            cluster.leader().request(new OperatorRequest.AddFamily(family, "operator"), answer -> {});
            world.after(500 * MS, this::declare);
        }
    }

    /** As the admin API does, it waits until every node has heard. */
    void declareToAll() {
        declare();
        cluster.await(
                "every node knows of the feed",
                () -> cluster.nodes.stream().allMatch(node -> isDeclaredIn(node.table())),
                Cluster.RECOVERY_BOUND);
    }

    /** @param deletes whether members are trimmed and deleted, which is only fair once every owner knows of the feed */
    void start(long gap, boolean deletes) {
        repeat(gap, () -> write(deletes));
        repeat(5 * gap, () -> {
            if (deletes) {
                manage(CarriedRecord.refOf(FIRST_MEMBER + world.random.nextInt(FLEETING_MEMBERS)));
            }
        });
        repeat(SECOND, this::look);
    }

    void stop() {
        isRunning = false;
        client.awaitAnswers();
    }

    /** All of the feed, partition by partition. */
    List<FedRecord> read() {
        look();
        client.awaitAnswers();
        return seen.stream().flatMap(List::stream).toList();
    }

    /** Waits for the feed to catch up, and demands that it has each life's records once, in order and without gaps. */
    void check(List<CarriedRecord> carried) {
        List<FedRecord> feed = read();
        for (int before = -1; before < feed.size(); feed = read()) {
            before = feed.size();
            world.runFor(3 * SECOND);
        }
        Map<PartitionRef, Long> last = new HashMap<>();
        Set<Stored> held = new HashSet<>();
        for (FedRecord each : feed) {
            long before = Objects.requireNonNullElse(last.put(each.member(), each.offset()), -1L);
            world.require(each.offset() == before + 1, () -> each + " follows offset " + before + " in the feed");
            held.add(new Stored(each.member().index(), each.offset(), each.contents()));
        }
        owed.forEach(
                each -> world.require(held.contains(each), () -> each + " was acknowledged, and isn't in the feed"));
        Set<CarriedRecord> contents = held.stream().map(Stored::record).collect(Collectors.toSet());
        carried.forEach(
                each -> world.require(contents.contains(each), () -> each + " was carried, and isn't in the feed"));
        world.require(!owed.isEmpty(), () -> "nothing was acknowledged");
    }

    /** Every deletion that has begun must end. */
    void recreateAll() {
        for (int member = FIRST_MEMBER; member < FIRST_MEMBER + FLEETING_MEMBERS; member++) {
            client.order(
                    TopicOrder.of(TopicAction.CREATE, CarriedRecord.refOf(member)),
                    Set.of(Outcome.ALREADY_EXISTS),
                    result -> {});
        }
        client.awaitAnswers();
    }

    private boolean isDeclaredIn(Table table) {
        return table.familyEntry(family.prefix()).feed().equals(family.feed());
    }

    private void repeat(long gap, Runnable action) {
        if (isRunning) {
            action.run();
            world.after(world.between(MS, gap), () -> repeat(gap, action));
        }
    }

    private void write(boolean alsoToFleeting) {
        int member = FIRST_MEMBER + world.random.nextInt(alsoToFleeting ? 0 : FLEETING_MEMBERS, MEMBERS);
        int partition = world.chance(0.3) ? 1 : 0;
        List<CarriedRecord> records = Stream.generate(() -> new CarriedRecord(member, 0, written++))
                .limit(world.random.nextInt(1, 5))
                .toList();
        PartitionRef ref = CarriedRecord.refOf(member).sibling(partition);
        Append append = new Append(
                ref, partition == 0, Append.NO_PRODUCER, -1, -1, records.size(), 0, CarriedRecord.batchOf(records));
        ownerOf(ref)
                .call(broker -> broker.append(Broker.NO_RING, List.of(append), results -> {
                    for (int i = 0; results.get(0).outcome() == Outcome.OK && i < records.size(); i++) {
                        owed.add(new Stored(partition, results.get(0).offset() + i, records.get(i)));
                    }
                }));
    }

    private void manage(PartitionRef member) {
        if (world.chance(0.4)) {
            RecordDeletion all = new RecordDeletion(member, RecordDeletion.END, false, null);
            ownerOf(member).call(broker -> broker.deleteRecords(Broker.NO_RING, List.of(all), results -> {}));
            return;
        }
        client.order(
                TopicOrder.of(TopicAction.CREATE, member, 2),
                Set.of(Outcome.ALREADY_EXISTS, Outcome.PENDING),
                result -> {
                    if (result.outcome() == Outcome.ALREADY_EXISTS) {
                        client.order(
                                TopicOrder.of(
                                        TopicAction.DELETE,
                                        member.inLife(result.found().life())),
                                Set.of(Outcome.OK, Outcome.PENDING, Outcome.NO_SUCH_TOPIC),
                                deleted -> {});
                    }
                });
    }

    private void look() {
        IntStream.range(0, seen.size())
                .forEach(index -> client.readAll(family.feedPartition(index), FedRecord::allIn, now -> {
                    List<FedRecord> before = seen.get(index);
                    int common = Math.min(before.size(), now.size());
                    world.require(
                            before.subList(0, common).equals(now.subList(0, common)),
                            () -> "the feed's offsets have changed");
                    seen.set(index, now.size() > common ? now : before);
                }));
    }

    private NodeHost ownerOf(PartitionRef ref) {
        return cluster.hostOf(cluster.store.table().partitionOf(ref.hash()).owner());
    }
}
