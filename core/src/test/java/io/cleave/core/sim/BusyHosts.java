package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Table;

/**
 * Sets the policy off, beside whatever else goes wrong. It starves owners in short stops, which they measure as real nodes do, and has
 * others report a full CPU, which a simulation can't fill. Now and then an operator pins a partition or turns the policy off.
 */
final class BusyHosts {
    /** It merges its own pieces after a second. */
    private static final Policy HASTY = new Policy(0, 0, 1000, 20_000, 2);

    private final Cluster cluster;
    private final World world;
    private boolean working = true;

    BusyHosts(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
        ask(new OperatorRequest.SetPolicy(HASTY, "operator"));
        repeat(world.between(500 * MS, 2 * SECOND));
    }

    void stop() {
        working = false;
        cluster.nodes.forEach(node -> node.busyPercent = 0);
    }

    private void repeat(long gap) {
        world.after(world.random.nextLong(2 * gap), () -> {
            if (working) {
                if (cluster.store.table().version() > 0) {
                    act(cluster.store.table());
                }
                repeat(gap);
            }
        });
    }

    private void act(Table table) {
        Partition partition = table.openSplits().isEmpty() || world.chance(0.5)
                ? table.partitionOf(TopicNames.hash(world.any(cluster.traffic.topics())))
                : table.partitionOf(
                        world.any(table.openSplits()).children().get(0).range().first());
        NodeHost owner = cluster.nodes.get(Math.max(0, partition.owner().node()));
        long until = world.now() + world.between(SECOND, 8 * SECOND);
        int kind = world.random.nextInt(20);
        if (kind < 9) {
            world.trace(() -> "FAULT STARVE " + owner);
            starve(owner, until);
        } else if (kind < 18) {
            owner.busyPercent = 100;
            world.after(until - world.now(), () -> owner.busyPercent = 0);
        } else if (kind < 19) {
            ask(new OperatorRequest.Pin(partition.id(), world.chance(0.5), "operator"));
        } else {
            ask(new OperatorRequest.SetPolicy(HASTY.relieving(world.chance(0.8)), "operator"));
        }
    }

    private void starve(NodeHost node, long until) {
        if (working && world.now() < until) {
            long stop = world.between(20 * MS, 80 * MS);
            if (!node.isPaused()) {
                node.pause();
                world.after(stop, node::resume);
            }
            world.after(stop + world.between(MS, 20 * MS), () -> starve(node, until));
        }
    }

    private void ask(OperatorRequest request) {
        cluster.coordinators.stream()
                .filter(CoordinatorHost::isLeading)
                .forEach(leader -> leader.request(request, answer -> {}));
    }
}
