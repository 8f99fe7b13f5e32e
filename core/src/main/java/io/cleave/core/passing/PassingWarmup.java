package io.cleave.core.passing;

import io.cleave.core.Clock;
import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Passed;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/**
 * Moves a make-believe partition to and fro under a make-believe client. Otherwise a node's first move would load this code and link its
 * lambdas, on threads that the hand-over and all appends wait for.
 */
public final class PassingWarmup implements Clock, ClientConnection {
    private static final int MOVES = 20;
    private static final int REQUESTS_PER_LEADER = 100;
    private static final int BATCHES_PER_REQUEST = 8;

    private final List<Incarnation> owners = List.of(new Incarnation(0, 2), new Incarnation(1, 3));
    private final List<Passing> nodes = new ArrayList<>();
    private final List<Lane> lanes = new ArrayList<>();
    private final Queue<Runnable> pending = new ArrayDeque<>();
    private final Queue<Runnable> timers = new ArrayDeque<>();
    private Table table = Table.UNSEEDED;
    private long nanos;
    private int batches;
    private int unanswered;

    private PassingWarmup() {}

    /** Returns whether every request was answered. */
    public static boolean run() {
        PassingWarmup warmup = new PassingWarmup();
        warmup.commit(new Change.Seed("warm-up", 1));
        warmup.owners.forEach(warmup::join);
        for (int move = 0; move < MOVES; move++) {
            warmup.moveTo(move % 2);
            boolean isPlain = move % 4 >= 2;
            warmup.send(1 - move % 2, isPlain);
            warmup.send(move % 2, isPlain);
        }
        return warmup.unanswered == 0;
    }

    private void join(Incarnation self) {
        Address address = new Address("warm-up", self.node());
        commit(new Change.PutMember(
                new Member(new NodeInfo(self.node(), "", address, address, address), 0, self, true, false)));
        Passing node = new Passing(
                this::store,
                (to, message) -> pending.add(() -> nodes.get(to.port())
                        .receive(address, (Passed) Formats.MESSAGE.decode(Formats.MESSAGE.encode(message)))),
                () -> table,
                Append::maxTimestamp,
                this,
                new SplittableRandom(self.node()));
        node.runsAs(self);
        nodes.add(node);
        lanes.add(node.connected(0, this));
    }

    private void moveTo(int node) {
        commit(new Change.PutPartition(table.partitionOf(0)
                .passedTo(owners.get(node), table.ringVersion() + 1)
                .settled()));
    }

    private void commit(Change change) {
        table = table.apply(new Commit(table.version() + 1, table.ringVersion() + 1, 0, 0, 0, "", "", List.of(change)));
        nodes.forEach(node -> node.tableChanged(table));
    }

    private void send(int node, boolean isPlain) {
        long producer = isPlain ? Append.NO_PRODUCER : 1;
        for (int request = 0; request < REQUESTS_PER_LEADER; request++) {
            List<Append> appends = IntStream.range(request, request + BATCHES_PER_REQUEST)
                    .mapToObj(hash -> new Append("topic", hash % 16, producer, 0, 0, 1, nanos, ByteBuffer.allocate(64)))
                    .toList();
            unanswered++;
            lanes.get(node).append(appends, Lane.Producer.FOLLOWS_HINTS, results -> unanswered--);
            step();
        }
        for (int i = 0; unanswered > 0 && i < REQUESTS_PER_LEADER; i++) {
            step();
        }
    }

    /** Now and then a batch has overtaken another. */
    private void store(long ring, List<Append> appends, Consumer<List<Appended>> answer) {
        List<Appended> results = new ArrayList<>();
        for (Append append : appends) {
            boolean followsAGap = ++batches % 100 == 0 && append.producer() != Append.NO_PRODUCER;
            results.add(
                    followsAGap ? Appended.without(Outcome.FIRST_BATCH_MISSING) : new Appended(Outcome.OK, batches));
        }
        timers.add(() -> answer.accept(results));
    }

    private void step() {
        nanos += 4 * Lane.TICK.toNanos();
        pending.addAll(timers);
        timers.clear();
        while (!pending.isEmpty()) {
            pending.remove().run();
        }
    }

    @Override
    public void execute(Runnable task) {
        pending.add(task);
    }

    @Override
    public void schedule(Duration delay, Runnable task) {
        timers.add(task);
    }

    @Override
    public boolean isOpen() {
        return true;
    }

    @Override
    public boolean catchUp() {
        return true;
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
