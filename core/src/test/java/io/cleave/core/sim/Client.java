package io.cleave.core.sim;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Puts requests to nodes, and records and checks each answer at the moment that the node gives it. Requests overtake
 * each other, which is harsher than any real connection. It routes by a ring that is often stale.
 */
final class Client {
    private final Cluster cluster;
    private final World world;
    private final History history;
    private final boolean namesItsRing;
    private final Map<NodeHost, Relayed.Advice> advices = new HashMap<>();
    private Ring ring = Ring.UNKNOWN;

    Client(Cluster cluster) {
        this.cluster = cluster;
        this.world = cluster.world;
        this.history = cluster.history;
        this.namesItsRing = world.chance(0.6);
    }

    NodeHost route(String topic) {
        return route(TopicNames.hash(topic));
    }

    NodeHost route(long hash) {
        int owner = ring.routeOf(hash).node();
        return owner < 0 || world.chance(0.03) ? world.any(cluster.nodes) : cluster.nodes.get(owner);
    }

    void refreshRing() {
        ring = ring.apply(world.any(cluster.nodes).table().ringSince(ring.version()));
    }

    long ringVersion() {
        return namesItsRing ? ring.version() : Broker.NO_RING;
    }

    private long routeVersion(NodeHost node) {
        return namesItsRing ? ring.routeVersion(node.id()) : Broker.NO_RING;
    }

    /** The answer doesn't come if the node crashes. */
    void append(NodeHost node, List<Batch> batches, BiConsumer<Batch, Outcome> answer) {
        append(node, routeVersion(node), batches, answer);
    }

    void append(NodeHost node, long ringVersion, List<Batch> batches, BiConsumer<Batch, Outcome> answer) {
        int[] attempts =
                batches.stream().mapToInt(batch -> history.newAttempt()).toArray();
        List<Append> appends = IntStream.range(0, attempts.length)
                .mapToObj(i -> batches.get(i).attempt(attempts[i]))
                .toList();
        int life = node.life();
        Relayed.Advice advice = advices.getOrDefault(node, Relayed.Advice.DIRECT);
        boolean relayed = !advice.relays().isEmpty() && ringVersion != Broker.NO_RING && world.chance(0.5);
        NodeHost asked = relayed ? cluster.nodes.get(world.any(advice.relays())) : node;
        asked.call(broker -> {
            long versionAsked = cluster.store.table().version();
            world.trace(() -> asked + " is asked to append " + batches + " to " + node + " on ring " + ringVersion);
            Consumer<List<Appended>> answered = answers -> {
                for (int i = 0; i < attempts.length; i++) {
                    Batch batch = batches.get(i);
                    Appended appended = answers.get(i);
                    world.trace(() -> asked + " answers " + appended + " to " + batch);
                    if (history.isGivenUp(batch.topic())) {
                        continue;
                    }
                    if (appended.outcome() == Outcome.OK) {
                        // An owner may have lost its table in a crash while its answer was on the way to the relay.
                        requireAllowed(node, batch, relayed && node.life() != life ? 0 : ringVersion, versionAsked);
                    }
                    history.answered(batch, attempts[i], appended);
                    world.after(cluster.wire.latency(), () -> answer.accept(batch, appended.outcome()));
                }
            };
            if (relayed) {
                asked.relaying().relay(new Relayed.Request(ringVersion, advice.ticket(), appends), reply -> {
                    advices.put(node, Objects.requireNonNullElse(reply.advice(), Relayed.Advice.DIRECT));
                    answered.accept(reply.results());
                });
            } else {
                broker.append(ringVersion, appends, answered);
                advices.put(node, node.relaying().advice());
            }
        });
    }

    void look(NodeHost node, String topic, Consumer<TopicStateResult> answer) {
        long ringVersion = routeVersion(node);
        node.call(broker -> {
            long knownEnd = history.knownEnd(topic);
            world.trace(() -> node + " is asked to look at " + topic);
            broker.readState(ringVersion, node.nanos(), List.of(PartitionRef.named(topic)), results -> {
                if (history.isGivenUp(topic)) {
                    return;
                }
                TopicStateResult result = results.get(0);
                long end = result.view() == null ? 0 : result.view().end();
                world.trace(() -> node + " answers " + result.outcome() + ": " + topic + " ends at " + end);
                if (result.outcome() == Outcome.OK || result.outcome() == Outcome.NO_SUCH_TOPIC) {
                    world.require(
                            end >= knownEnd,
                            () -> "a stale end: %s says that %s ends at %d, not %d"
                                    .formatted(node, topic, end, knownEnd));
                }
                answer.accept(result);
            });
        });
    }

    /** Unlike {@link #look}, it allows the topic to have lost its end. */
    void lookAtGivenUp(NodeHost node, String topic, Consumer<TopicStateResult> answer) {
        long ringVersion = routeVersion(node);
        node.call(broker -> broker.readState(
                ringVersion,
                node.nanos(),
                List.of(PartitionRef.named(topic)),
                results -> answer.accept(results.get(0))));
    }

    /** Reads from {@code offset} to the view's end. */
    List<StoredBatch> read(TopicView view, long offset) {
        List<StoredBatch> all = new ArrayList<>();
        for (long next = offset; next < view.end(); ) {
            long from = next;
            List<StoredBatch> some = view.read(cluster.logs.instant(), from, world.random.nextInt(1, 400))
                    .join();
            world.require(
                    !some.isEmpty()
                            && some.get(0).offset() <= from
                            && from < some.get(0).offset() + some.get(0).records(),
                    () -> "a read from " + from + " gave " + some);
            all.addAll(some);
            StoredBatch last = some.get(some.size() - 1);
            next = last.offset() + last.records();
        }
        return all;
    }

    /** At some time between request and answer, the committed ring must have let this node serve the topic. */
    private void requireAllowed(NodeHost node, Batch batch, long ringVersion, long versionAsked) {
        world.require(
                node.table().ringVersion() >= ringVersion,
                () -> node + " accepted " + batch + " on an older ring than the client named");
        long hash = TopicNames.hash(batch.topic());
        boolean allowed = LongStream.rangeClosed(
                        Math.max(1, versionAsked), cluster.store.table().version())
                .mapToObj(cluster.store::tableAt)
                .anyMatch(table -> mayServe(table, table.partitionOf(hash), node.id()));
        world.require(allowed, () -> node + " acknowledged " + batch + ", which the committed ring forbade");
    }

    private static boolean mayServe(Table table, Partition partition, int node) {
        if (partition.owner().node() == node) {
            return true;
        }
        return !partition.isSettled()
                && partition.lineage().get(0).holder().node() == node
                && !table.isBuried(partition.lineage().get(0).holder());
    }
}
