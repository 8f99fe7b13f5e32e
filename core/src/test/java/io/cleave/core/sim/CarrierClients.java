package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Producers of a carrier and an admin who deletes its members, with a record of what each was told. */
final class CarrierClients {
    static final int PARTITIONS = 3;
    static final int MEMBERS = 12;

    /** Only the members below it are deleted, so the others must have everything. */
    private static final int DELETED_MEMBERS = 3;

    private final World world;
    private final InsistentClient client;
    private final Map<CarriedRecord, Long> sentAt = new HashMap<>();
    private final Map<CarriedRecord, Long> acknowledgedAt = new LinkedHashMap<>();

    /** By member, for its last deletion. */
    private final long[] deletionBeganAt = new long[MEMBERS];

    private final long[] deletionEndedAt = new long[MEMBERS];
    private boolean isRunning = true;

    CarrierClients(Cluster cluster) {
        world = cluster.world;
        client = new InsistentClient(cluster);
        TopicOrder creation = TopicOrder.of(TopicAction.CREATE, PartitionRef.named(CarriedRecord.CARRIER), PARTITIONS)
                .with(new TopicSettings(1, Map.of(TopicSetting.CARRIER, 1L)));
        client.order(creation, Set.of(Outcome.ALREADY_EXISTS), result -> {});
        client.awaitAnswers();
    }

    int acknowledged() {
        return acknowledgedAt.size();
    }

    void start(long gap) {
        for (int producer = 0; producer < 2 * PARTITIONS; producer++) {
            produce(producer, 0, gap);
        }
        deleteAMember(10 * gap);
    }

    void stop() {
        isRunning = false;
        client.awaitAnswers();
    }

    /** Reads every member, and compares it with what was acknowledged. */
    void check() {
        for (int member = 0; member < MEMBERS; member++) {
            List<CarriedRecord> held = read(member);
            Map<Integer, Integer> lastOfProducer = new HashMap<>();
            for (CarriedRecord record : held) {
                Integer before = lastOfProducer.put(record.producer(), record.number());
                world.require(record.member() == member, () -> record + " is in another topic");
                world.require(
                        before == null || before < record.number(), () -> record + " is repeated or out of order");
                world.require(
                        acknowledgedAt.getOrDefault(record, -1L) >= deletionBeganAt[member],
                        () -> record + " has come back after its deletion");
            }
            Set<CarriedRecord> all = new HashSet<>(held);
            for (CarriedRecord record : acknowledgedAt.keySet()) {
                boolean mustBeHeld =
                        record.member() == member && sentAt.getOrDefault(record, 0L) >= deletionEndedAt[member];
                world.require(!mustBeHeld || all.contains(record), () -> record + " was acknowledged, and is lost");
            }
        }
    }

    List<CarriedRecord> read(int member) {
        List<CarriedRecord> held = new ArrayList<>();
        look(member, held::addAll);
        client.awaitAnswers();
        return held;
    }

    private void look(int member, Consumer<List<CarriedRecord>> answer) {
        client.readAll(CarriedRecord.refOf(member), CarriedRecord::allIn, answer);
    }

    private void produce(int producer, int first, long gap) {
        if (!isRunning) {
            return;
        }
        List<CarriedRecord> records = IntStream.rangeClosed(first, first + world.random.nextInt(4))
                .mapToObj(number -> new CarriedRecord(world.random.nextInt(MEMBERS), producer, number))
                .toList();
        records.forEach(record -> sentAt.put(record, world.now()));
        PartitionRef ref = PartitionRef.named(CarriedRecord.CARRIER, producer % PARTITIONS);
        Append append = new Append(ref, false, producer, 0, first, records.size(), 0, CarriedRecord.batchOf(records));
        client.append(append, result -> {
            records.forEach(record -> acknowledgedAt.put(record, world.now()));
            CarriedRecord one = records.get(0);
            if (one.member() >= DELETED_MEMBERS && world.chance(0.1)) {
                look(
                        one.member(),
                        held -> world.require(
                                held.contains(one), () -> one + " was acknowledged before it was delivered"));
            }
            world.after(world.between(MS, gap), () -> produce(producer, first + records.size(), gap));
        });
    }

    private void deleteAMember(long gap) {
        if (!isRunning) {
            return;
        }
        int member = world.random.nextInt(DELETED_MEMBERS);
        PartitionRef ref = CarriedRecord.refOf(member);
        Set<Outcome> decided = Set.of(Outcome.OK, Outcome.NO_SUCH_TOPIC);
        Runnable next = () -> world.after(world.between(MS, gap), () -> deleteAMember(gap));
        client.order(TopicOrder.of(TopicAction.CHECK, ref), decided, found -> {
            if (found.outcome() != Outcome.OK) {
                next.run();
                return;
            }
            deletionBeganAt[member] = world.now();
            client.order(
                    TopicOrder.of(TopicAction.DELETE, ref.inLife(found.found().life())), decided, result -> {
                        deletionEndedAt[member] = world.now();
                        next.run();
                    });
        });
    }
}
