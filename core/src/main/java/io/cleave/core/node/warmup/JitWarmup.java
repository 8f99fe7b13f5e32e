package io.cleave.core.node.warmup;

import io.cleave.core.Clock;
import io.cleave.core.format.Format;
import io.cleave.core.format.Formats;
import io.cleave.core.log.Logs;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.metrics.Timings;
import io.cleave.core.node.Owner;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.passing.PassingWarmup;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Network;
import io.cleave.core.relay.RelayWarmup;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.TopicStateResult;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/**
 * Plays a split and a failover under load, in memory, with make-believe topics. A node does this once as it starts.
 *
 * <p>Otherwise its first real split is also the first time that the JVM meets that code. It would load classes and link
 * lambdas on the thread that appends wait for, and throw away compiled code that had never seen a refusal.
 */
public final class JitWarmup implements Clock, Broker.Watcher {
    private static final int TOPICS = 8192;
    private static final int APPENDS_PER_STEP = 32;
    private static final int STEPS_PER_ACT = 200;

    private static final HashRange STAYING = HashRange.evenShare(0, 2);
    private static final HashRange MOVING = HashRange.evenShare(1, 2);

    private final Incarnation source = new Incarnation(0, 1);
    private final Incarnation destination = new Incarnation(1, 1);
    private final Map<Address, Owner> owners = new LinkedHashMap<>();
    private final Queue<Runnable> pending = new ArrayDeque<>();
    private final Logs logs = new MemoryLogs();
    private final RandomGenerator random = new SplittableRandom(1);
    private final ByteBuffer batch = ByteBuffer.allocate(64);
    private final boolean isPaced;
    private final int[] sequences = new int[TOPICS];
    private Table table = Table.UNSEEDED;
    private long nanos;

    /** @param isPaced whether the split is, so that the child comes by the source's log and not by pulls */
    private JitWarmup(boolean isPaced) {
        this.isPaced = isPaced;
    }

    /** Returns whether every topic ended up with the heir, holding exactly what was acknowledged. */
    public static boolean play() {
        return new JitWarmup(false).playsThrough()
                && new JitWarmup(true).playsThrough()
                && RelayWarmup.run()
                && PassingWarmup.run();
    }

    private boolean playsThrough() {
        splitThenFailOver();
        return endsAgree();
    }

    private void splitThenFailOver() {
        act(
                new Change.Seed("warm-up", 1),
                new Change.RaiseFormatLevel(FormatLevel.newest()),
                join(source),
                join(destination));
        Partition parent = table.partitionOf(0).passedTo(source, nextRing());
        act(new Change.PutPartition(parent));

        ownerOf(source).survey(addressOf(destination), new Control.Survey(0, 0, HashRange.ALL));
        act(split(Phase.INTENT), new Change.Ordered(List.of("warm-up")));
        Partition stays = new Partition(2, STAYING, source, parent.epoch(), List.of());
        Partition moves = new Partition(3, MOVING, source, parent.epoch(), List.of()).passedTo(destination, nextRing());
        act(split(Phase.CUTOVER), new Change.PutPartition(stays), new Change.PutPartition(moves));
        act(split(Phase.DONE), new Change.PutPartition(moves.settled()));

        ownerOf(source).depose();
        owners.remove(addressOf(source));
        act(
                member(source, false),
                new Change.Bury(source),
                new Change.PutPartition(stays.passedTo(destination, nextRing())));
    }

    private void act(Change... changes) {
        Commit commit = new Commit(table.version() + 1, nextRing(), 0, 0, 0, "", "", List.of(changes));
        carried(new Gossip.Rumour(commit.version(), List.of(commit)));
        carried(new Gossip.Commits(List.of(commit)));
        table = table.apply(commit);
        carried(Formats.RING_UPDATE, table.ringSince(0));
        owners.values().forEach(owner -> owner.tableChanged(table));
        for (int step = 0; step < STEPS_PER_ACT; step++) {
            for (Owner owner : owners.values()) {
                sendAppends(owner);
            }
            step();
        }
    }

    private void step() {
        nanos += Duration.ofMillis(1).toNanos();
        for (Owner owner : owners.values()) {
            owner.step();
            if (owner.hasNews()) {
                carried(owner.heartbeat(0, Timings.UNKNOWN));
            }
        }
        while (!pending.isEmpty()) {
            pending.remove().run();
        }
    }

    /** Half go to the wrong owner, to be refused or held. */
    private void sendAppends(Owner owner) {
        int[] topics = random.ints(APPENDS_PER_STEP, 0, TOPICS)
                .map(topic -> topic >> random.nextInt(8))
                .toArray();
        List<Append> appends = new ArrayList<>();
        for (int topic : topics) {
            String name = nameOf(topic);
            appends.add(new Append(name, TopicNames.hash(name), 1, 0, sequences[topic], 1, nanos, batch));
        }
        owner.handler.append(table.ringVersion(), nanos(), appends, results -> {
            for (int i = 0; i < topics.length; i++) {
                sequences[topics[i]] =
                        (int) Math.max(sequences[topics[i]], results.get(i).offset() + 1);
            }
        });
    }

    private boolean endsAgree() {
        List<String> names =
                IntStream.range(0, TOPICS).mapToObj(JitWarmup::nameOf).toList();
        List<TopicStateResult> sightings = new ArrayList<>();
        ownerOf(destination)
                .handler
                .readState(
                        Broker.NO_RING,
                        nanos,
                        names.stream().map(PartitionRef::named).toList(),
                        sightings::addAll);
        for (int step = 0; step < STEPS_PER_ACT; step++) {
            step();
        }
        int[] ends = sightings.stream()
                .map(TopicStateResult::view)
                .mapToInt(view -> view == null ? 0 : (int) view.end())
                .toArray();
        return Arrays.equals(ends, sequences);
    }

    private Change join(Incarnation incarnation) {
        Address self = addressOf(incarnation);
        Network network = (to, message) -> pending.add(() -> deliver(self, to, carried(message)));
        NodeEnvironment environment =
                new NodeEnvironment(network, logs, this, random, pending::add, pending::add, this, line -> {});
        owners.put(
                self,
                new Owner(
                        incarnation,
                        environment,
                        new NodeSettings(Duration.ofMillis(5), 256 << 10, Duration.ofHours(1), 512),
                        new NodeLatencies()));
        return member(incarnation, true);
    }

    private void deliver(Address from, Address to, Message message) {
        Owner owner = owners.get(to);
        if (owner != null && message instanceof Handover handover) {
            owner.receive(from, handover);
        }
    }

    private static Message carried(Message message) {
        return carried(Formats.MESSAGE, message);
    }

    private static <T> T carried(Format<T> format, T value) {
        return format.decode(format.encode(value));
    }

    private Change split(Phase phase) {
        List<Child> children = List.of(
                new Child(2, STAYING, Incarnation.NONE, Incarnation.NONE, 0, 0, 0),
                new Child(3, MOVING, destination, Incarnation.NONE, TOPICS / 2, 0, 0));
        Split.Terms terms = new Split.Terms(isPaced ? Integer.MAX_VALUE : 0, false, Split.Terms.NO_NEIGHBOUR, "", "");
        return new Change.PutSplit(
                new Split(1, 0, source, phase, children, terms, 0, new Split.Timeline(0, 0, 0, 0, "")));
    }

    private static Change member(Incarnation incarnation, boolean live) {
        Address address = addressOf(incarnation);
        NodeInfo info = new NodeInfo(incarnation.node(), "", address, address, address);
        return new Change.PutMember(new Member(info, 0, incarnation, live, false));
    }

    private long nextRing() {
        return table.ringVersion() + 1;
    }

    private Owner ownerOf(Incarnation incarnation) {
        return Objects.requireNonNull(owners.get(addressOf(incarnation)));
    }

    private static Address addressOf(Incarnation incarnation) {
        return new Address("warm-up", incarnation.node());
    }

    private static String nameOf(int topic) {
        return "topic-" + topic;
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return nanos / 1_000_000;
    }

    @Override
    public boolean changed(long hash) {
        return hash % 16 == 0;
    }

    @Override
    public void durable(Map<PartitionRef, TopicStateResult> topics) {}

    @Override
    public void left(HashRange range) {}
}
