package io.cleave.core.sim;

import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * A client's connection to a gateway, with one request under way at a time. After a timeout or a refusal as late, the client repeats the request over a new
 * connection. The earlier copy may still reach whoever is then the owner.
 */
final class TransactionLink {
    interface Request<R> {
        /** Runs at the node. An empty answer is a refusal as late. */
        void put(NodeHost node, Attempt attempt, Consumer<Optional<R>> answer);
    }

    private final Cluster cluster;
    private final World world;
    private final long client;
    private long beganAt;

    /** Counts the attempts, so that the answer to one that was given up is dropped. */
    private int turn;

    TransactionLink(Cluster cluster, long client) {
        this.cluster = cluster;
        this.client = client;
        world = cluster.world;
        beganAt = world.now();
    }

    <R> void insist(long hash, Request<R> request, Predicate<R> isRetriable, Consumer<R> answer) {
        insist(hash, request, request, isRetriable, answer);
    }

    <R> void insist(long hash, Request<R> request, Request<R> repeat, Predicate<R> isRetriable, Consumer<R> answer) {
        int own = ++turn;
        long began = beganAt;
        Consumer<Optional<R>> ended = result -> {
            if (turn != own) {
                return;
            }
            int pause = ++turn;
            if (result.isPresent() && !isRetriable.test(result.get())) {
                answer.accept(result.get());
                return;
            }
            world.after(world.between(World.MS, 100 * World.MS), () -> {
                if (turn == pause) {
                    beganAt = result.isEmpty() ? world.now() : beganAt;
                    insist(hash, repeat, isRetriable, answer);
                }
            });
        };
        world.after(world.between(50 * World.MS, 2 * World.SECOND), () -> ended.accept(Optional.empty()));
        boolean isHeldUp = cluster.nemesis.isAtWork() && world.chance(0.05);
        world.after(isHeldUp ? world.between(50 * World.MS, 4 * World.SECOND) : 0, () -> {
            NodeHost node =
                    cluster.hostOf(cluster.store.table().partitionOf(hash).owner());
            node.call(broker -> request.put(
                    node,
                    attemptAt(node, began),
                    result -> world.after(cluster.wire.latency(), () -> ended.accept(result))));
        });
    }

    /** Gives up the request that is under way. */
    void reconnect() {
        turn++;
        beganAt = world.now();
    }

    private Attempt attemptAt(NodeHost node, long began) {
        long age = world.now() - began;
        var connection = new ClientConnection(client, 1, began, ClientConnection.Route.GATEWAY);
        return new Attempt(connection, age, 0, node.nanos() - age, node.nanos() - age);
    }
}
