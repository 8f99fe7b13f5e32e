package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.sim.StockConnection.Answer;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * A stock client whose changes to one topic or group are held up. In each round it gives one up, repeats it over any other
 * connection until that is confirmed, and goes on. Then requests that were held in this round or any earlier one arrive.
 * <b>They must do nothing</b>, which it checks by what it reads, knowing nothing of the owners' records.
 */
final class ImpatientAdmin {
    enum Work {
        TRIMS,
        EDITS,
        COMMITS,
        CREATIONS
    }

    private interface Request extends BiConsumer<StockConnection, Consumer<Answer>> {}

    private static final long CLIENT = 1;
    private static final long COLLEAGUE = 2;
    private static final int GATEWAYS = 2;
    private static final int MAX_CONNECTIONS = 6;

    private final Cluster cluster;
    private final World world;
    private final Work work;
    private final String name;
    private final PartitionRef topic;
    private final OffsetKey key;
    private final long hash;
    private final List<StockConnection> connections = new ArrayList<>();
    private final List<Runnable> held = new ArrayList<>();
    private int rounds;
    private int refusals;

    ImpatientAdmin(Cluster cluster, Work work, String name) {
        this.cluster = cluster;
        this.work = work;
        this.name = name;
        world = cluster.world;
        topic = PartitionRef.named(name);
        key = new OffsetKey(name, 0);
        hash = work == Work.COMMITS ? GroupIds.hash(name) : topic.hash();
        insist(COLLEAGUE, (over, answer) -> over.create(name, 1, answer), this::round);
    }

    int rounds() {
        return rounds;
    }

    /** Of held requests. */
    int refusals() {
        return refusals;
    }

    private void round() {
        long first = 10_000_000 + 1000L * rounds + world.random.nextInt(3);
        long next = first + (world.chance(0.5) ? 100 : -100);
        long follower = world.chance(0.5) ? CLIENT : COLLEAGUE;
        switch (work) {
            case TRIMS ->
                holdAndRepeat(
                        (over, answer) -> over.trim(topic, RecordDeletion.END, answer),
                        () -> read(start -> append(() -> releaseAndExpect(start))));
            case EDITS -> holdAndRepeat(edit(first), () -> insist(follower, edit(next), () -> releaseAndExpect(next)));
            case COMMITS ->
                holdAndRepeat(commit(first), () -> insist(follower, commit(next), () -> releaseAndExpect(next)));
            case CREATIONS ->
                holdAndRepeat((over, answer) -> over.create(name, 1, answer), () -> delete(() -> releaseAndExpect(0)));
        }
    }

    private Request edit(long retentionMs) {
        return (over, answer) -> over.edit(name, TopicSetting.RETENTION_MS, retentionMs, answer);
    }

    private Request commit(long offset) {
        return (over, answer) -> over.commit(name, GroupRequest.Sender.NO_MEMBER, key, offset, answer);
    }

    private void holdAndRepeat(Request request, Runnable then) {
        StockConnection givenUp = take(CLIENT);
        held.add(() -> request.accept(givenUp, answer -> refusals += answer == Answer.REFUSED ? 1 : 0));
        world.after(world.between(MS, SECOND), () -> insist(CLIENT, request, then));
    }

    /** A connection is used again only if it has been answered. */
    private void insist(long client, Request request, Runnable then) {
        StockConnection over = take(client);
        request.accept(over, answer -> {
            if (answer != Answer.SERVED) {
                world.after(world.between(MS, 100 * MS), () -> insist(client, request, then));
                return;
            }
            if (client == CLIENT) {
                connections.add(over);
            }
            then.run();
        });
    }

    /** An old or a new one. An owner's work goes to a node that some table, however old, has named. */
    private StockConnection take(long client) {
        connections.removeIf(each -> !each.isOpen());
        NodeHost anyNode = world.any(cluster.nodes);
        NodeHost node = work == Work.TRIMS || work == Work.COMMITS ? ownerInSomeTable() : anyNode;
        boolean isDirect = node.isRunning() && world.chance(0.6);
        List<StockConnection> fitting = connections.stream()
                .filter(each -> isDirect ? node.equals(each.node) : each.node == null)
                .toList();
        if (client == CLIENT && !fitting.isEmpty() && world.chance(0.6)) {
            StockConnection old = world.any(fitting);
            connections.remove(old);
            return old;
        }
        return isDirect
                ? StockConnection.to(cluster, node, client)
                : StockConnection.toGateway(cluster, 1 + world.random.nextInt(GATEWAYS), client);
    }

    private NodeHost ownerInSomeTable() {
        Table table = world.chance(0.7)
                ? cluster.store.table()
                : world.any(cluster.nodes).table();
        Table old = cluster.store.tableAt(world.between(1, cluster.store.table().version()));
        return StockConnection.ownerIn(cluster, world.chance(0.2) ? old : table, hash);
    }

    private void releaseAndExpect(long expected) {
        world.after(world.between(MS, SECOND), () -> {
            for (Runnable request : List.copyOf(held)) {
                if (world.chance(0.4)) {
                    held.remove(request);
                    request.run();
                }
            }
            world.after(
                    world.between(MS, 300 * MS),
                    () -> read(found -> {
                        world.require(
                                found == expected,
                                () -> "a held request acted: %s of %s left %d, not %d"
                                        .formatted(work, name, found, expected));
                        rounds++;
                        NodeHost node = world.any(cluster.nodes);
                        if (connections.size() < MAX_CONNECTIONS && node.isRunning()) {
                            connections.add(StockConnection.to(cluster, node, CLIENT));
                        }
                        world.after(MS, this::round);
                    }));
        });
    }

    /** The topic's start, its retention, the group's offset, or how many such topics there are. */
    private void read(LongConsumer then) {
        persist(then, (owner, done) -> {
            switch (work) {
                case TRIMS ->
                    owner.call(broker -> broker.readState(Broker.NO_RING, owner.nanos(), List.of(topic), seen -> {
                        var view = seen.get(0).view();
                        if (view != null) {
                            done.accept(view.deletedBefore());
                        }
                    }));
                case COMMITS ->
                    owner.coordinate(0, new GroupRequest.FetchOffsets(name, List.of(key)), fetched -> {
                        if (fetched.error() == GroupError.NONE) {
                            done.accept(
                                    fetched.offsets().values().iterator().next().offset());
                        }
                    });
                case EDITS, CREATIONS ->
                    owner.call(broker -> broker.manage(List.of(TopicOrder.of(TopicAction.CHECK, topic)), seen -> {
                        if (seen.get(0).isDecided()) {
                            long exists = seen.get(0).outcome() == Outcome.OK ? 1 : 0;
                            done.accept(
                                    work == Work.EDITS
                                            ? seen.get(0).settings().retentionMs(TopicSettings.UNLIMITED)
                                            : exists);
                        }
                    }));
            }
        });
    }

    private void append(Runnable then) {
        var batch = new Append(name, hash, Append.NO_PRODUCER, 0, -1, 1, 0, ByteBuffer.allocate(1));
        persist(
                offset -> then.run(),
                (owner, done) -> owner.call(broker -> broker.append(Broker.NO_RING, List.of(batch), results -> {
                    if (results.get(0).outcome() == Outcome.OK) {
                        done.accept(results.get(0).offset());
                    }
                })));
    }

    /** By somebody else. An attempt may not outlive the round, since only the controller would stop it. */
    private void delete(Runnable then) {
        persist(
                life -> persist(
                        gone -> then.run(),
                        (owner, done) -> owner.call(broker -> broker.manage(
                                List.of(TopicOrder.of(TopicAction.DELETE, topic.inLife(life))), results -> {
                                    if (results.get(0).isDecided()) {
                                        done.accept(0);
                                    }
                                }))),
                (owner, done) -> owner.call(broker ->
                        broker.manage(List.of(TopicOrder.of(TopicAction.CHECK, topic)), results -> {
                            if (results.get(0).outcome() == Outcome.OK) {
                                done.accept(results.get(0).found().life());
                            }
                        })));
    }

    /** Asks the owner again and again, until one of the questions has given a result. */
    private void persist(LongConsumer then, BiConsumer<NodeHost, LongConsumer> question) {
        boolean[] isOver = {false};
        askUntil(() -> isOver[0], question, result -> {
            if (!isOver[0]) {
                isOver[0] = true;
                world.after(MS, () -> then.accept(result));
            }
        });
    }

    private void askUntil(BooleanSupplier isOver, BiConsumer<NodeHost, LongConsumer> question, LongConsumer done) {
        if (!isOver.getAsBoolean()) {
            question.accept(
                    cluster.hostOf(cluster.store.table().partitionOf(hash).owner()), done);
            world.after(200 * MS, () -> askUntil(isOver, question, done));
        }
    }
}
