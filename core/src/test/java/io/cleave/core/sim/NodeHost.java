package io.cleave.core.sim;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.passing.Passing;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Passed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.relay.Relaying;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.core.transaction.TransactionBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;

/** Drives the shipped {@link Node}, as the server's node role does. */
public final class NodeHost extends FollowingHost {
    final KeyedBatches batches = new KeyedBatches();

    private static final long MAX_BATCHING = World.MS;
    /** Takes the newest record of whatever it is shown, so the history will miss any that was shown too soon. */
    private final Broker.Watcher liveReader = new Broker.Watcher() {
        @Override
        public boolean changed(long hash) {
            return hash % 2 == 0;
        }

        @Override
        public void durable(Map<PartitionRef, TopicStateResult> topics) {
            topics.forEach((partition, result) -> {
                String topic = partition.label();
                TopicView view = result.view();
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

    /** Through all of the process's lives. */
    final List<String> logged = new ArrayList<>();

    /** What it reports of its CPU. */
    int busyPercent;

    private final NodeInfo info;

    @SuppressWarnings("NullAway.Init") // Every host is started as soon as it is made.
    private Node node;

    @SuppressWarnings("NullAway.Init")
    private Passing passing;

    private long versionGiven;
    private long wakeAt;

    NodeHost(Cluster cluster, int id, String name, String machine) {
        super(cluster, name);
        info = new NodeInfo(id, machine, address(), address(), address());
    }

    public int id() {
        return info.id();
    }

    public String machine() {
        return info.machine();
    }

    public boolean isRefusingAppends() {
        return isRunning() && node.status().refusingAppends();
    }

    boolean isServing() {
        return isRunning() && node.isWritable();
    }

    Optional<Incarnation> incarnation() {
        return isRunning() ? node.incarnation() : Optional.empty();
    }

    /** A client's request, which arrives after a while unless this life of the process is over by then. */
    void call(Consumer<Broker> request) {
        after(wire.latency(), () -> request.accept(node));
    }

    <R> void coordinate(long ringVersion, GroupRequest<R> request, Consumer<R> answer) {
        after(wire.latency(), () -> node.coordinate(ringVersion, request, answer));
    }

    <R> void coordinate(GroupRequest<R> request, Runnable onArrival, Consumer<R> answer) {
        after(wire.latency(), () -> {
            onArrival.run();
            node.coordinate(request, answer);
        });
    }

    <R> void change(long ringVersion, ClientsChange<R> change, Consumer<Optional<R>> answer) {
        after(wire.latency(), () -> node.change(ringVersion, change, (bytes, changesGroup) -> {}, answer));
    }

    /** From within one of this host's own tasks, so that requests arrive in a known order. */
    void callNow(Consumer<Broker> request) {
        request.accept(node);
    }

    /** From within one of this host's own tasks. */
    Relaying relaying() {
        return node;
    }

    /** From within one of this host's own tasks. */
    TransactionBroker transactors() {
        return node.transactors();
    }

    Passing passing() {
        return passing;
    }

    /** As on SIGTERM: it hands over for as long as that is worth it, exits, and is started again after a while. */
    void stopAndStart(long timeout, long downFor) {
        Runnable exit = () -> {
            crash();
            cluster.showVanishing(this);
            world.after(downFor, this::start);
        };
        execute(() -> {
            node.leave();
            after(timeout, exit);
            every(10 * World.MS, () -> after(0, node.mayStop() ? exit : () -> {}));
        });
    }

    @Override
    protected void boot() {
        NodeInfo self = cluster.logs.starting(this, info);
        runOnDisk(self.disk());
        super.boot();
        node = newNode(self);
        node.stages().watchCpu(() -> busyPercent);
        passing = new Passing(
                node,
                this,
                this::table,
                DirectProducer::firstTimestamp,
                this,
                new SplittableRandom(((long) id() << 32) + life()));
        versionGiven = 0;
        wakeAt = Long.MAX_VALUE;
    }

    @Override
    protected void receive(Address from, Message message) {
        if (message instanceof Gossip gossip) {
            follower().receive(from, gossip);
        } else if (message instanceof Passed passed) {
            passing.receive(from, passed);
        } else if (message instanceof Directory.Manage manage) {
            if (manage.orders().stream().allMatch(TopicOrder::isWellFormed)) {
                node.manage(manage.orders(), results -> send(from, new Directory.Managed(manage.id(), results)));
            }
        } else {
            node.receive(from, message);
        }
    }

    @Override
    protected void afterTask() {
        if (!rememberTable()) {
            return;
        }
        Table table = table();
        if (table.version() > versionGiven) {
            world.trace(() -> this + " has table " + table.version());
            versionGiven = table.version();
            passing.tableChanged(table);
            node.tableChanged(table);
            if (node.displacedBy()
                    .filter(other -> !other.peer().equals(address()))
                    .isPresent()) {
                log("was displaced by its twin");
                exitAndRestart();
                return;
            }
        }
        passing.runsAs(node.incarnation().orElse(Incarnation.NONE));
        // Sometimes other tasks get in before the tick, as when the real thread takes a batch from its mailbox.
        wakeIn(world.chance(0.2) ? world.random.nextLong(MAX_BATCHING) : node.tick() - nanos());
        cluster.logs.afterTask(this, node);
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

    private Node newNode(NodeInfo self) {
        return new Node(
                self,
                cluster.shape.limits(),
                new NodeEnvironment(
                        this,
                        cluster.logs.at(this),
                        this,
                        world.random.split(),
                        this,
                        task -> after(world.between(1000, 10 * World.MS), task),
                        liveReader,
                        this::log,
                        batches));
    }

    private void log(String line) {
        logged.add(line);
        cluster.moments.logged(this, line);
        world.trace(() -> this + ": " + line);
    }
}
