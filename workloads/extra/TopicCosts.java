import io.cleave.core.Clock;
import io.cleave.core.log.Logs;
import io.cleave.core.metrics.NodeLatencies;
import io.cleave.core.node.Owner;
import io.cleave.core.node.recovery.Replay;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.HashRanges;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.ProducerIds;
import io.cleave.core.topic.TopicStateResult;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;

/**
 * What topics cost one owner, without sockets or disks: appends with their checkpoints, a replay, memory and a full collection.
 * Run it with {@code java @release/conf/jvm.options -cp 'cli/target/lib/*' workloads/extra/TopicCosts.java TOPICS PRODUCERS own|stock APPENDS}.
 * Each producer first writes once to each topic. The timed appends then go to topics and producers at random.
 */
class TopicCosts implements Clock, Broker.Watcher, Logs.Writer {
    private static final int APPENDS_PER_TURN = 64;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Runnable> pending = new ArrayDeque<>();
    private final ByteBuffer batch = ByteBuffer.allocate(110);
    private final List<Append> turn = new ArrayList<>();
    private final long[] producers;
    private final short[] sequences;
    private final boolean isStock;
    private final Owner owner;
    private Logs.Listener listener;
    private Replay replay;
    private long replayNanos;
    private long entries;
    private long logged;
    private long refused;
    private long nanos;

    TopicCosts(int topics, int producerCount, boolean isStock) {
        this.isStock = isStock;
        producers = random.longs(producerCount, 0, Long.MAX_VALUE)
                .map(id -> isStock ? ProducerIds.issuedAt(wallMillis(), id << 1) : id)
                .toArray();
        sequences = new short[topics * producerCount];
        Logs others = new MemoryLogs();
        Logs logs = (Logs) Proxy.newProxyInstance(
                Logs.class.getClassLoader(), new Class<?>[] {Logs.class}, (proxy, method, arguments) -> {
                    if (!method.getName().equals("open")) {
                        return method.invoke(others, arguments);
                    }
                    listener = (Logs.Listener) arguments[1];
                    return this;
                });
        Incarnation self = new Incarnation(0, 1);
        owner = new Owner(
                self,
                new NodeEnvironment(
                        (to, message) -> {}, logs, this, random, pending::add, pending::add, this, line -> {}),
                NodeSettings.of(Duration.ZERO, Duration.ofHours(1)),
                new NodeLatencies());
        Address address = new Address("nowhere", 1);
        Member member = new Member(new NodeInfo(0, "", address, address, address), 0, self, true, false);
        Table table = Table.UNSEEDED.apply(new Commit(
                1,
                1,
                0,
                0,
                0,
                "",
                "",
                List.of(
                        new Change.Seed("costs", 1),
                        new Change.RaiseFormatLevel(FormatLevel.newest()),
                        new Change.PutMember(member))));
        owner.tableChanged(table.apply(new Commit(
                2,
                2,
                0,
                0,
                0,
                "",
                "",
                List.of(new Change.PutPartition(table.partitionOf(0).passedTo(self, 2))))));
        for (int i = 0; i < 100; i++) {
            endTurn();
        }
    }

    public static void main(String[] args) {
        int topics = Integer.parseInt(args[0]);
        int producers = Integer.parseInt(args[1]);
        int appends = Integer.parseInt(args[3]);
        TopicCosts costs = new TopicCosts(topics, producers, args[2].equals("stock"));
        long empty = heapAfterCollection();
        for (int pair = 0; pair < topics * producers; pair++) {
            costs.send(pair % topics, pair / topics);
        }
        costs.endTurn();
        System.out.printf(
                "first_bytes_per_topic=%d pairs_refused=%d%n", (heapAfterCollection() - empty) / topics, costs.refused);
        if (appends == 0) {
            return;
        }
        costs.sendAtRandom(topics, appends / 2);
        long[] before = {threadNanos(), processNanos(), THREADS.getCurrentThreadAllocatedBytes(), costs.logged};
        costs.sendAtRandom(topics, appends);
        System.out.printf(
                "thread_ns=%d process_ns=%d allocated=%d logged=%d refused=%d%n",
                (threadNanos() - before[0]) / appends,
                (processNanos() - before[1]) / appends,
                (THREADS.getCurrentThreadAllocatedBytes() - before[2]) / appends,
                (costs.logged - before[3]) / appends,
                costs.refused);
        long bytes = heapAfterCollection() - empty;
        long collecting = processNanos();
        System.gc();
        System.out.printf(
                "bytes_per_topic=%d collection_ms=%d%n", bytes / topics, (processNanos() - collecting) / 1_000_000);
        costs.replay = new Replay(0, HashRanges.ALL);
        costs.sendAtRandom(topics, appends);
        System.out.printf("replay_ns=%d%n", costs.replayNanos / appends);
    }

    private void sendAtRandom(int topics, int appends) {
        for (int i = 0; i < appends; i++) {
            send(random.nextInt(topics), random.nextInt(producers.length));
        }
    }

    private void send(int topic, int producer) {
        String name = "customer-" + (10_000_000 + topic);
        int pair = topic * producers.length + producer;
        PartitionRef ref = new PartitionRef(name, 0, TopicNames.hash(name), 0);
        int digest = isStock ? random.nextInt() | 1 : Append.NO_DIGEST;
        turn.add(new Append(ref, true, producers[producer], 0, sequences[pair]++, 1, wallMillis(), digest, batch));
        if (turn.size() == APPENDS_PER_TURN) {
            endTurn();
        }
    }

    private void endTurn() {
        nanos += 4000L * APPENDS_PER_TURN;
        owner.handler.append(
                2,
                nanos,
                List.copyOf(turn),
                results -> results.forEach(each -> refused += each.outcome() == Outcome.OK ? 0 : 1));
        turn.clear();
        owner.step();
        while (!pending.isEmpty()) {
            pending.remove().run();
        }
    }

    private static long threadNanos() {
        return THREADS.getCurrentThreadCpuTime();
    }

    private static long processNanos() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toNanos();
    }

    /** Of the objects that are alive, whatever the collector has left between them. */
    private static long heapAfterCollection() {
        try {
            String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new javax.management.ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {null},
                            new String[] {String[].class.getName()});
            return Long.parseLong(histogram
                    .substring(histogram.stripTrailing().lastIndexOf(' '))
                    .strip());
        } catch (javax.management.JMException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void append(ByteBuffer entry) {
        logged += entry.remaining();
        if (replay != null) {
            byte[] bytes = new byte[entry.remaining()];
            entry.get(entry.position(), bytes);
            long began = System.nanoTime();
            replay.apply(entries, bytes);
            replayNanos += System.nanoTime() - began;
        }
        listener.durable(++entries);
    }

    @Override
    public void checkpointed(long replayFrom) {}

    @Override
    public void abandon() {}

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 1_800_000_000_000L + nanos / 1_000_000;
    }

    @Override
    public boolean changed(long hash) {
        return false;
    }

    @Override
    public void durable(Map<PartitionRef, TopicStateResult> topics) {}

    @Override
    public void left(HashRange range) {}
}
