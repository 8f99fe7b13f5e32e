package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Asker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.ClientConnection.Route;
import io.cleave.core.ordering.Tenure;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A stock client's connection to a node or a gateway, with the steps that the Kafka front end takes for its changes. A request
 * that the network has held up is simply one that is made late. Unlike a real node, this never sees a hang-up and isn't made
 * void by an eviction, so only the owners' records stop anything.
 */
final class StockConnection {
    enum Answer {
        SERVED,
        /** As late. */
        REFUSED,
        MISSING,
        /** Any other error, or no answer in time. It may still act. */
        FAILED
    }

    private static final long TIMEOUT = 3 * SECOND;
    private static final int MAX_STEPS = 40;

    /** Null for a connection to a gateway, which outlasts any node. */
    final @Nullable NodeHost node;

    /** Whether its client may have been shown an evicted node at another's address. */
    boolean knowsStandIns;

    private final Cluster cluster;
    private final World world;
    private final ClientConnection id;
    private final long beganAt;
    private final int life;
    private int orders;

    private StockConnection(Cluster cluster, @Nullable NodeHost node, ClientConnection id) {
        this.cluster = cluster;
        this.node = node;
        this.id = id;
        world = cluster.world;
        beganAt = world.now();
        life = node == null ? 0 : node.life();
    }

    static StockConnection to(Cluster cluster, NodeHost node, long client) {
        long server = (node.id() + 1L << 32) + node.life();
        return new StockConnection(cluster, node, new ClientConnection(client, server, node.nanos(), Route.DIRECT));
    }

    /** @param gateway from 1 on. Each has a clock of its own. */
    static StockConnection toGateway(Cluster cluster, int gateway, long client) {
        long clock = cluster.world.now() - ((long) gateway << 50);
        return new StockConnection(cluster, null, new ClientConnection(client, gateway, clock, Route.GATEWAY));
    }

    /** How many orders have been sent to owners for it. */
    int orders() {
        return orders;
    }

    boolean isOpen() {
        return node == null || (!node.isDown() && node.life() == life);
    }

    void create(String topic, int partitions, Consumer<Answer> answer) {
        TopicOrder creation = TopicOrder.of(TopicAction.CREATE, PartitionRef.named(topic), partitions);
        atAnyNode(answer, (front, done) -> order(front, asked(front, creation, Kind.CREATION), done));
    }

    void edit(String topic, TopicSetting setting, long value, Consumer<Answer> answer) {
        TopicOrder edit =
                TopicOrder.toConfigure(PartitionRef.named(topic), new SettingsEdit(Map.of(setting, value), Set.of()));
        atAnyNode(answer, (front, done) -> order(front, asked(front, edit, Kind.EDIT), done));
    }

    void grow(String topic, int partitions, Consumer<Answer> answer) {
        changeItsLife(topic, Kind.GROWTH, TopicAction.GROW, partitions, answer);
    }

    /** Without the controller's own checks. */
    void delete(String topic, Consumer<Answer> answer) {
        changeItsLife(topic, Kind.DELETION, TopicAction.DELETE, 1, answer);
    }

    void trim(PartitionRef partition, long beforeOffset, Consumer<Answer> answer) {
        atOwner(partition.hash(), answer, (owner, done) -> {
            var trim =
                    new RecordDeletion(partition, beforeOffset, beforeOffset == RecordDeletion.END, attemptAt(owner));
            owner.call(broker -> broker.deleteRecords(
                    ringOf(owner),
                    List.of(trim),
                    results -> done.accept(answerFor(results.get(0).outcome()))));
        });
    }

    void commit(String group, GroupRequest.Sender sender, OffsetKey key, long offset, Consumer<Answer> answer) {
        commit(group, sender, key, offset, Runnable::run, answer);
    }

    /** @param afterLookup is given the step that puts the commit to its group, which a real node may delay for other topics */
    void commit(
            String group,
            GroupRequest.Sender sender,
            OffsetKey key,
            long offset,
            Consumer<Runnable> afterLookup,
            Consumer<Answer> answer) {
        commit(group, sender, key, new CommittedOffset(offset, -1, ""), afterLookup, answer);
    }

    void commit(
            String group,
            GroupRequest.Sender sender,
            OffsetKey key,
            CommittedOffset offset,
            Consumer<Runnable> afterLookup,
            Consumer<Answer> answer) {
        atOwner(GroupIds.hash(group), answer, (owner, done) -> {
            Attempt attempt = attemptAt(owner);
            ask(owner, TopicOrder.of(TopicAction.CHECK, PartitionRef.named(key.topic())), MAX_STEPS, topic -> {
                if (topic.outcome() == Outcome.NO_SUCH_TOPIC) {
                    var empty = new GroupRequest.CommitOffsets(group, sender, Map.of());
                    owner.change(
                            ringOf(owner),
                            new ClientsChange<>(empty, attempt, Map.of(), List.of(key)),
                            error -> done.accept(Answer.MISSING));
                    return;
                }
                if (topic.outcome() != Outcome.OK) {
                    done.accept(Answer.FAILED);
                    return;
                }
                long endedBy = topic.clock().endedByNanos();
                var committed = offset.inLife(topic.found().life());
                var commit = new ClientsChange<>(
                                new GroupRequest.CommitOffsets(group, sender, Map.of(key, committed)),
                                attempt,
                                endedBy == Tenure.NEVER ? Map.of() : Map.of(key.topic(), endedBy))
                        .knowingStandIns(knowsStandIns);
                afterLookup.accept(() -> owner.change(
                        ringOf(owner),
                        commit,
                        error -> done.accept(error.map(each -> each == GroupError.NONE ? Answer.SERVED : Answer.FAILED)
                                .orElse(Answer.REFUSED))));
            });
        });
    }

    /** Any other change to a group. The answer is empty if it is refused as late, and doesn't come if the node fails. */
    <R> void change(GroupRequest<R> request, Consumer<Optional<R>> answer) {
        atOwner(
                GroupIds.hash(request.groupId()),
                timedOut -> {},
                (owner, done) ->
                        owner.change(ringOf(owner), new ClientsChange<>(request, attemptAt(owner), Map.of()), answer));
    }

    private void changeItsLife(String topic, Kind purpose, TopicAction action, int count, Consumer<Answer> answer) {
        atAnyNode(answer, (front, done) -> {
            TopicOrder check = asked(front, TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic)), purpose);
            ask(front, check, MAX_STEPS, found -> {
                if (found.outcome() != Outcome.OK) {
                    done.accept(answerFor(found.outcome()));
                    return;
                }
                TopicOrder change = TopicOrder.of(action, found.found().partition(0), count);
                order(
                        front,
                        change.askedBy(action == TopicAction.GROW ? check.asker() : null),
                        last -> done.accept(
                                action == TopicAction.DELETE && last == Answer.MISSING ? Answer.SERVED : last));
            });
        });
    }

    private TopicOrder asked(NodeHost front, TopicOrder order, Kind purpose) {
        return order.wantingTicket().askedBy(new Asker(purpose, attemptAt(front)));
    }

    private void order(NodeHost front, TopicOrder order, Consumer<Answer> done) {
        ask(front, order, MAX_STEPS, result -> done.accept(answerFor(result.outcome())));
    }

    /** Now and then an order is held up between the nodes, or a copy of it is. */
    private void ask(NodeHost front, TopicOrder order, int stepsLeft, Consumer<TopicResult> done) {
        if (stepsLeft == 0) {
            done.accept(TopicResult.UNKNOWN);
            return;
        }
        NodeHost owner = ownerIn(cluster, front.table(), order.partition().hash());
        int born = front.life();
        orders++;
        Consumer<TopicResult> next = sent -> {
            TopicResult result = sent.receivedAt(front.nanos());
            if (result.isDecided()) {
                done.accept(result);
            } else if (result.outcome() == Outcome.NEEDS_TICKET) {
                ask(front, order.withTicketFrom(result), stepsLeft - 1, done);
            } else {
                front.after(50 * MS, () -> ask(front, order, stepsLeft - 1, done));
            }
        };
        boolean isRough = cluster.nemesis.isAtWork() && world.chance(0.1);
        if (isRough && order.isChangeForClient()) {
            world.after(
                    world.between(MS, 5 * SECOND),
                    () -> owner.call(broker -> broker.manage(List.of(order), all -> {})));
        }
        world.after(
                isRough ? world.between(MS, 2 * SECOND) : 0,
                () -> owner.call(broker -> broker.manage(List.of(order), results -> {
                    if (front.life() == born) {
                        front.after(cluster.wire.latency(), () -> next.accept(results.get(0)));
                    }
                })));
    }

    private void atAnyNode(Consumer<Answer> answer, BiConsumer<NodeHost, Consumer<Answer>> steps) {
        List<NodeHost> serving =
                cluster.nodes.stream().filter(NodeHost::isServing).toList();
        at(node != null ? node : world.any(serving.isEmpty() ? cluster.nodes : serving), answer, steps);
    }

    private void atOwner(long hash, Consumer<Answer> answer, BiConsumer<NodeHost, Consumer<Answer>> steps) {
        at(
                node != null
                        ? node
                        : cluster.hostOf(cluster.store.table().partitionOf(hash).owner()),
                answer,
                steps);
    }

    private void at(NodeHost front, Consumer<Answer> answer, BiConsumer<NodeHost, Consumer<Answer>> steps) {
        boolean[] isAnswered = {false};
        Consumer<Answer> once = result -> {
            if (!isAnswered[0]) {
                isAnswered[0] = true;
                world.trace(() -> id + " is told " + result);
                world.after(cluster.wire.latency(), () -> answer.accept(result));
            }
        };
        world.after(TIMEOUT, () -> once.accept(Answer.FAILED));
        if (isOpen()) {
            front.after(cluster.wire.latency(), () -> steps.accept(front, once));
        }
    }

    /** Or in the latest table, if that one names none yet. */
    static NodeHost ownerIn(Cluster cluster, Table table, long hash) {
        int node = table.routeOf(hash).node();
        return cluster.nodes.get(
                node >= 0 ? node : cluster.store.table().routeOf(hash).node());
    }

    private long ringOf(NodeHost owner) {
        return node == null ? owner.table().ringVersion() : Broker.NO_RING;
    }

    /** A node knows a gateway's client's age to within the greeting's round trip. */
    private Attempt attemptAt(NodeHost front) {
        if (node != null) {
            return Attempt.arrivingAt(front.nanos(), id);
        }
        long began = front.nanos() - (world.now() - beganAt);
        long beganAfter = began - world.between(1, MS / 10);
        return new Attempt(id, front.nanos() - beganAfter, 0, beganAfter, began + world.between(1, MS / 10));
    }

    private static Answer answerFor(Outcome outcome) {
        return switch (outcome) {
            case OK, ALREADY_EXISTS -> Answer.SERVED;
            case LATE -> Answer.REFUSED;
            case NO_SUCH_TOPIC -> Answer.MISSING;
            default -> Answer.FAILED;
        };
    }
}
