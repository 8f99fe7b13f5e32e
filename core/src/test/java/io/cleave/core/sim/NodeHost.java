package io.cleave.core.sim;

import io.cleave.core.node.Broker;
import io.cleave.core.node.Node;
import io.cleave.core.node.Surroundings;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.TopicView;
import java.util.Map;
import java.util.function.Consumer;

/** Drives the shipped {@link Node}, as the server's node role does. */
final class NodeHost extends FollowingHost {
    private static final long MAX_BATCHING = World.MS;
    /** Takes the newest record of whatever it is shown, so the history will miss any that was shown too soon. */
    private final Broker.Watcher liveReader = new Broker.Watcher() {
        @Override
        public boolean changed(long hash) {
            return hash % 2 == 0;
        }

        @Override
        public void durable(Map<String, Sighting> topics) {
            topics.forEach((topic, sighting) -> {
                TopicView view = sighting.view();
                if (view != null && view.end() > 0 && cluster.history.covers(topic)) {
                    cluster.history.read(
                            topic,
                            view.read(cluster.logs.instant(), view.end() - 1, 1)
                                    .join()
                                    .get(0));
                }
            });
        }

        @Override
        public void left(HashRange range) {}
    };

    private final NodeInfo info;
    private Node node;
    private long versionGiven;
    private long wakeAt;

    NodeHost(Cluster cluster, int id, String machine) {
        super(cluster, "node" + id);
        info = new NodeInfo(id, machine, address(), address(), address());
        node = newNode();
    }

    int id() {
        return info.id();
    }

    /** A client's request, which arrives after a while unless this life of the process is over by then. */
    void call(Consumer<Broker> request) {
        after(wire.latency(), () -> request.accept(node));
    }

    /** From within one of this host's own tasks, so that requests arrive in a known order. */
    void callNow(Consumer<Broker> request) {
        request.accept(node);
    }

    /** As on SIGTERM: it hands over for as long as that is worth it, exits, and is started again after a while. */
    void stopAndStart(long patience, long downFor) {
        Runnable exit = () -> {
            crash();
            cluster.showVanishing(this);
            world.after(downFor, this::start);
        };
        execute(() -> {
            node.leave();
            after(patience, exit);
            every(10 * World.MS, () -> after(0, node.mayStop() ? exit : () -> {}));
        });
    }

    @Override
    protected void boot() {
        super.boot();
        node = newNode();
        versionGiven = 0;
        wakeAt = Long.MAX_VALUE;
    }

    @Override
    protected void receive(Address from, Message message) {
        if (message instanceof Gossip gossip) {
            follower().receive(from, gossip);
        } else {
            node.receive(from, message);
        }
    }

    @Override
    protected void afterTask() {
        Table table = table();
        world.require(table.version() >= versionGiven, () -> this + "'s table went backwards");
        if (table.version() > versionGiven) {
            world.require(
                    table.snapshot()
                            .equals(cluster.store.tableAt(table.version()).snapshot()),
                    () -> this + " has a table that was never committed");
            world.trace(() -> this + " has table " + table.version());
            versionGiven = table.version();
            node.tableChanged(table);
        }
        // Sometimes other tasks get in before the tick, as when the real thread takes a batch from its mailbox.
        wakeIn(world.chance(0.2) ? world.random.nextLong(MAX_BATCHING) : node.tick() - nanos());
        if (node.isOutOfTouch()) {
            refresh();
        }
    }

    private void wakeIn(long delay) {
        long at = world.now() + Math.max(1000, delay);
        if (at < wakeAt) {
            wakeAt = at;
            after(at - world.now(), () -> wakeAt = wakeAt == at ? Long.MAX_VALUE : wakeAt);
        }
    }

    private Node newNode() {
        return new Node(
                info,
                cluster.shape.limits(),
                new Surroundings(
                        this,
                        cluster.logs.at(this),
                        this,
                        world.random.split(),
                        this,
                        task -> after(world.between(1000, 10 * World.MS), task),
                        liveReader,
                        line -> world.trace(() -> this + ": " + line)));
    }
}
