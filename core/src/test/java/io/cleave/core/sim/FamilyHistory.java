package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Family;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicView;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Writers of a family whose members differ in their settings, with a record of what each was told, and the rules for that. */
final class FamilyHistory {
    static final PartitionRef CARRIER = PartitionRef.named(CarriedRecord.CARRIER);

    private static final int CARRIED_MEMBERS = 4;
    private static final int PRODUCERS = 3;
    private static final int KEYS = 3;

    /** The members that are written by name. */
    enum Kind {
        PLAIN(Map.of()),
        KEPT(Map.of(TopicSetting.RETENTION_MS, -1L)),
        TRIMMED(Map.of(TopicSetting.RETENTION_MS, -1L)),
        DELETED(Map.of()),
        SHORT_LIVED(Map.of(TopicSetting.RETENTION_MS, 6000L)),
        SMALL(Map.of(TopicSetting.RETENTION_MS, -1L, TopicSetting.RETENTION_BYTES, 400L)),
        COMPACTED(Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.SEGMENT_BYTES, 100L));

        @SuppressWarnings("ImmutableEnumChecker")
        private final Map<TopicSetting, Long> settings;

        Kind(Map<TopicSetting, Long> settings) {
            this.settings = settings;
        }

        PartitionRef ref() {
            return CarriedRecord.refOf(CARRIED_MEMBERS + ordinal());
        }
    }

    private record Written(PartitionRef member, int number, long offset, long sentAt, long acknowledgedAt) {}

    final InsistentClient client;

    /** How often the carrier has told a producer that its batch was given up. */
    private int refusals;

    private final Cluster cluster;
    private final World world;
    private final List<Written> carried = new ArrayList<>();
    private final Map<Kind, List<Written>> named = new EnumMap<>(Kind.class);

    /** By member. The feed needn't account for what was sent earlier. */
    private final Map<PartitionRef, Long> owedSince = new HashMap<>();

    /** The exceptions to that. */
    private final Set<Written> stillOwed = new HashSet<>();

    private boolean hasHadALoss;
    private int numbers;
    private int producers;
    private boolean isRunning = true;

    FamilyHistory(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        client = new InsistentClient(cluster);
        create(CARRIER, Map.of(TopicSetting.CARRIER, 1L));
        for (Kind kind : Kind.values()) {
            named.put(kind, new ArrayList<>());
            create(kind.ref(), kind.settings);
        }
        client.awaitAnswers();
        named.keySet().forEach(this::write);
        while (producers < PRODUCERS) {
            produce(producers++, 0);
        }
    }

    static List<PartitionRef> members() {
        return IntStream.range(0, CARRIED_MEMBERS + Kind.values().length)
                .mapToObj(CarriedRecord::refOf)
                .toList();
    }

    /** Its records so far may have gone while no feed was declared, or together with the member. */
    void excuse(PartitionRef member) {
        owedSince.put(member, world.now());
        stillOwed.removeIf(each -> each.member.equals(member));
    }

    /** Only the records that it still has are owed to a feed that has just been declared. */
    void excuseWhatHasGone(Kind kind) {
        PartitionRef member = kind.ref();
        InsistentClient looker = new InsistentClient(cluster);
        looker.look(member, result -> {
            TopicView view = result.view();
            excuse(member);

            long next = view == null ? 0 : view.end();
            List<Written> written = Objects.requireNonNull(named.get(kind));
            for (int i = written.size() - 1;
                    view != null && i >= 0 && next > view.deletedBefore() && written.get(i).offset == --next;
                    i--) {
                stillOwed.add(written.get(i));
            }
        });
        looker.awaitAnswers();
    }

    void lossWasAccepted() {
        hasHadALoss = true;
    }

    void stop() {
        isRunning = false;
        client.awaitAnswers();
    }

    /** An acknowledged record is in its member, once. */
    void checkMembers(boolean recordsExpire) {
        world.require(
                refusals == 0 || recordsExpire || hasHadALoss, () -> "a batch was given up, though nothing had gone");
        for (PartitionRef member : members().subList(0, CARRIED_MEMBERS)) {
            Set<Integer> held = new HashSet<>();
            for (StoredBatch batch : cluster.fakeLogs().everStored(member.hash())) {
                CarriedRecord.allIn(ByteBuffer.wrap(batch.batch()))
                        .forEach(each ->
                                world.require(held.add(each.number()) || hasHadALoss, () -> each + " is repeated"));
            }
            carried.forEach(each -> world.require(
                    !each.member.equals(member) || held.contains(each.number),
                    () -> each + " never reached its member"));
        }
        world.require(!carried.isEmpty(), () -> "nothing was acknowledged");
    }

    void awaitDeletionOfCarriedMembers() {
        Set<PartitionRef> left = new HashSet<>(members().subList(0, CARRIED_MEMBERS));
        for (int looks = 0; !left.isEmpty(); looks++) {
            world.require(looks < 30, () -> "stuck: the empty members " + left + " stay");
            world.runFor(World.SECOND);
            members()
                    .forEach(member -> client.look(member, result -> {
                        if (result.outcome() == Outcome.NO_SUCH_TOPIC) {
                            left.remove(member);
                        }
                    }));
            client.awaitAnswers();
        }
    }

    List<FedRecord> feed(Family family) {
        return IntStream.range(0, family.feedPartitions())
                .mapToObj(family::feedPartition)
                .flatMap(ref -> cluster.fakeLogs().everStored(ref.hash()).stream())
                .flatMap(batch -> FedRecord.allIn(ByteBuffer.wrap(batch.batch())).stream())
                .toList();
    }

    /** The feed has each record once and in order, or has a notice for it, and has no notice for a record that had to stay. */
    void checkFeed(List<FedRecord> feed, boolean recordsExpire) {
        Map<PartitionRef, Long> last = new HashMap<>();
        Set<Integer> held = new HashSet<>();
        List<FedRecord> notices = feed.stream().filter(FedRecord::isNotice).toList();
        for (FedRecord each : feed) {
            long before = Objects.requireNonNullElse(last.put(each.member(), each.offset()), -1L);
            long first = each.isNotice() ? each.contents().number() : each.offset();
            world.require(first > before || hasHadALoss, () -> each + " follows offset " + before + " in the feed");
            held.add(each.isNotice() ? -1 : each.contents().number());
        }
        boolean mayHaveGone = recordsExpire || hasHadALoss;
        demand(carried, held, mayHaveGone ? notices : List.of());
        named.forEach((kind, written) -> {
            world.require(!written.isEmpty(), () -> "nothing was acknowledged for " + kind);
            switch (kind) {
                case PLAIN, DELETED -> demand(written, held, mayHaveGone ? notices : List.of());
                case KEPT, TRIMMED, SMALL -> demand(written, held, hasHadALoss ? notices : List.of());
                case SHORT_LIVED -> demand(written, held, notices);
                case COMPACTED -> demand(unreplaced(written), held, hasHadALoss ? notices : List.of());
            }
        });
    }

    private List<Written> unreplaced(List<Written> written) {
        Map<Integer, Integer> values = new HashMap<>();
        cluster.fakeLogs()
                .everStored(Kind.COMPACTED.ref().hash())
                .forEach(batch -> KeyedBatches.rowsOf(batch).forEach(row -> values.put(row.key(), row.value())));
        return written.stream()
                .filter(each -> values.containsValue(each.number))
                .toList();
    }

    private void demand(List<Written> written, Set<Integer> held, List<FedRecord> notices) {
        for (Written each : written) {
            world.require(
                    held.contains(each.number)
                            || (each.sentAt <= owedSince.getOrDefault(each.member, -1L) && !stillOwed.contains(each))
                            || notices.stream().anyMatch(notice -> covers(notice, each)),
                    () -> each + " isn't in the feed, whose admissible notices are " + notices);
        }
    }

    /** A carrier's producer isn't told the member's offset. */
    private static boolean covers(FedRecord notice, Written record) {
        return notice.member().hash() == record.member.hash()
                && (record.offset < 0
                        || (notice.contents().number() <= record.offset && record.offset <= notice.offset()));
    }

    private void create(PartitionRef ref, Map<TopicSetting, Long> settings) {
        client.order(
                TopicOrder.of(TopicAction.CREATE, ref).with(new TopicSettings(1, settings)),
                Set.of(Outcome.ALREADY_EXISTS),
                result -> {});
    }

    /** A producer that is given an error goes on under a new id. */
    private void produce(int producer, int sequence) {
        if (!isRunning) {
            return;
        }
        List<CarriedRecord> records = Stream.generate(
                        () -> new CarriedRecord(world.random.nextInt(CARRIED_MEMBERS), producer, numbers++))
                .limit(world.random.nextInt(1, 4))
                .toList();
        long sentAt = world.now();
        Append append =
                new Append(CARRIER, false, producer, 0, sequence, records.size(), 0, CarriedRecord.batchOf(records));
        client.append(append, Set.of(Outcome.OK, Outcome.STALE_PRODUCER), result -> {
            boolean isStored = result.outcome() == Outcome.OK;
            if (isStored) {
                records.forEach(each -> carried.add(
                        new Written(CarriedRecord.refOf(each.member()), each.number(), -1, sentAt, world.now())));
            } else {
                refusals++;
            }
            world.after(
                    world.between(MS, 600 * MS),
                    () -> produce(isStored ? producer : producers++, isStored ? sequence + records.size() : 0));
        });
    }

    private void write(Kind kind) {
        if (!isRunning) {
            return;
        }
        int number = numbers++;
        long sentAt = world.now();
        ByteBuffer batch = kind == Kind.COMPACTED
                ? ByteBuffer.wrap(KeyedBatches.encode(
                        0, List.of(new KeyedBatches.Row(0, world.random.nextInt(KEYS), false, number, 0))))
                : CarriedRecord.batchOf(List.of(new CarriedRecord(0, 0, number)));
        Append append = new Append(
                kind.ref(), true, Append.NO_PRODUCER, -1, -1, 1, 0, Append.NO_DIGEST, false, true, null, batch);
        cluster.hostOf(cluster.store.table().partitionOf(kind.ref().hash()).owner())
                .call(broker -> broker.append(Broker.NO_RING, List.of(append), results -> {
                    if (results.get(0).outcome() == Outcome.OK) {
                        Objects.requireNonNull(named.get(kind))
                                .add(new Written(
                                        kind.ref(), number, results.get(0).offset(), sentAt, world.now()));
                    }
                }));
        world.after(world.between(MS, 600 * MS), () -> write(kind));
    }
}
