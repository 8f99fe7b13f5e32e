package io.cleave.server.node;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.load.Delivery;
import io.cleave.core.node.Node;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.protocol.Carried;
import io.cleave.core.protocol.Fed;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.relay.RelaySender;
import io.cleave.core.relay.Relaying;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KnownProducers;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.core.transaction.TransactorView;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.kafka.memory.BulkAppends;
import io.cleave.server.kafka.memory.WriteClock;
import io.cleave.server.net.Sockets;
import io.cleave.server.process.FailStop;
import io.cleave.server.util.Alarm;
import io.cleave.server.util.Timers;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that calls a {@link Node}. Everybody else posts to it, and bounds what they have outstanding. Between the
 * node's turns it carries the log's entries to the bookies and reads their answers.
 *
 * <p>It has two queues. Table changes, peers' messages and the log's confirmations go ahead of clients' requests, so a
 * hand-over never waits behind the load that it is meant to relieve.
 */
final class NodeThread implements Broker, GroupBroker, TransactionBroker, Relaying, AutoCloseable {
    /** For each queue, so that heartbeats and log writes go out on time however much is queued. */
    private static final long MAX_NANOS_PER_TICK = Duration.ofMillis(1).toNanos();
    /** Beyond the linger, for which requests may be left in the queue on purpose. */
    private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    /** Enough to bring the log's next write well forward. */
    private static final int BURST_BYTES = 32 << 10;

    /** Their topics' cache misses overlap. More wouldn't stay in the cache until their turn. */
    private static final int LONE_APPENDS_PREFETCHED = 16;

    /** @param loneAppend if that is all that it brings */
    private record ClientTask(long queuedAtNanos, @Nullable Append loneAppend, Consumer<Node> work) {}

    private final long lingerNanos;
    private final AppendGate gate;
    private final BulkAppends bulk = new BulkAppends(this::wake);
    private final WriteClock clock = new WriteClock(this::wake);
    private final AtomicLong bytesWhileAsleep = new AtomicLong();
    private final Queue<Consumer<Node>> controlTasks = new ConcurrentLinkedQueue<>();
    private final Queue<ClientTask> clientTasks = new ConcurrentLinkedQueue<>();

    /** The gate doesn't hold relays back. In one queue with them, direct writers would find it shut for as long as the node is behind. */
    private final Queue<Consumer<Node>> relaysTasks = new ConcurrentLinkedQueue<>();

    private final List<Append> nextAppends = new ArrayList<>();
    private final EventLoop loop = Sockets.thread("node", false);

    /** Whether a turn will come without being asked for. Before the start and after the end, nobody is to ask. */
    private final AtomicBoolean awake = new AtomicBoolean(true);

    private final Alarm alarm = new Alarm(Timers.on(loop), this::wake);
    private volatile Runnable turn = () -> {};
    private volatile long wakeAtNanos;
    private volatile long provedOwnerAtNanos = Long.MIN_VALUE;
    private volatile boolean gathering;
    private volatile Relayed.Advice advice = Relayed.Advice.DIRECT;
    private volatile LongPredicate knownCarriers = hash -> false;
    private volatile boolean closed;

    /** Whether the last turn left work undone. */
    private boolean isBehind;

    NodeThread(Duration linger, AppendGate gate) {
        lingerNanos = linger.toNanos();
        this.gate = gate;
        gate.pace(bulk);
        gate.setClock(clock);
    }

    void start(Node node, Runnable afterTick) {
        knownCarriers = node::isKnownCarrier;
        turn = FailStop.guarded(() -> takeTurn(node, afterTick));
        loop.execute(turn);
    }

    EventLoop loop() {
        return loop;
    }

    /** Ahead of every client's request that hasn't begun. */
    void post(Consumer<Node> task) {
        controlTasks.add(task);
        wake();
    }

    /** In turn with clients' requests. */
    void postRelayed(Message message, Consumer<Node> task) {
        if (message instanceof Relayed.Requests) {
            relaysTasks.add(task);
            wakeWithin(gathering ? RelaySender.LINGER_NANOS : 0, System.nanoTime());
        } else {
            // These wait for the log's next write anyway, as appends do.
            boolean awaitsWrite = message instanceof Carried.Errands || message instanceof Fed.Offers;
            postForClient(task, awaitsWrite && gathering ? lingerNanos : 0);
        }
    }

    private void postForClient(Consumer<Node> task, long timeoutNanos) {
        postForClient(new ClientTask(System.nanoTime(), null, task), timeoutNanos);
    }

    private void postForClient(ClientTask task, long timeoutNanos) {
        clientTasks.add(task);
        wakeWithin(timeoutNanos, task.queuedAtNanos());
    }

    /** A wake-up costs more than most requests do, so a thread that will wake within that delay is left asleep. */
    private void wakeWithin(long timeoutNanos, long now) {
        if ((timeoutNanos == 0 || wakeAtNanos - now > timeoutNanos) && !clock.holdsWake(now)) {
            wake();
        }
    }

    private void wake() {
        if (!awake.get() && !awake.getAndSet(true) && !closed) {
            loop.execute(turn);
        }
    }

    private void takeTurn(Node node, Runnable afterTick) {
        if (closed || waitsForRead()) {
            return;
        }
        serve(controlTasks, node);
        serveClients(node);
        serve(relaysTasks, node);
        long dueAt = node.tick();
        long now = System.nanoTime();
        dueAt = Math.min(dueAt, bulk.update(node.crowding(), now));
        RequestHandler handler = node.handler();
        long gathersUntil = handler == null ? now : Math.min(handler.gathersUntilNanos(), now + lingerNanos);
        gathering = gathersUntil > now;
        clock.willWriteAt(Math.max(gathersUntil, now));
        wakeAtNanos = gathering ? Math.min(dueAt, gathersUntil) : dueAt;
        advice = node.advice();
        provedOwnerAtNanos = handler == null ? Long.MIN_VALUE : handler.provedOwnerAtNanos();
        afterTick.run();
        bytesWhileAsleep.set(0);
        // Before looking at the queues, so that a task posted in between finds somebody to wake.
        awake.set(false);
        if (clientTasks.isEmpty()) {
            gate.open();
        }
        isBehind = !controlTasks.isEmpty() || !clientTasks.isEmpty() || !relaysTasks.isEmpty();
        if (!isBehind) {
            alarm.set(wakeAtNanos);
        } else if (!awake.getAndSet(true)) {
            // Unlike a plain task, this lets the sockets be served first.
            loop.schedule(turn, 0, TimeUnit.NANOSECONDS);
        }
    }

    /** If the quiet writers' appends are being read just now, they would miss this write by a moment and wait for a whole further one. */
    private boolean waitsForRead() {
        long now = System.nanoTime();
        long until = clock.readOwedUntil(now);
        if (until == WriteClock.NEVER || isBehind || !controlTasks.isEmpty()) {
            return false;
        }
        alarm.set(until);
        clock.wakeAfterRead();
        awake.set(false);
        if (clock.readOwedUntil(now) == WriteClock.NEVER || !controlTasks.isEmpty()) {
            wake();
        }
        return true;
    }

    private static void serve(Queue<Consumer<Node>> tasks, Node node) {
        long until = System.nanoTime() + MAX_NANOS_PER_TICK;
        while (!tasks.isEmpty() && System.nanoTime() < until) {
            tasks.remove().accept(node);
        }
    }

    private void serveClients(Node node) {
        long now = System.nanoTime();
        long tickAt = now + MAX_NANOS_PER_TICK;
        for (int prefetched = 0; now < tickAt && !clientTasks.isEmpty(); prefetched--) {
            if (prefetched == 0) {
                prefetched = prefetchNext(node);
            }
            ClientTask task = clientTasks.remove();
            if (now - task.queuedAtNanos() > lingerNanos + MAX_QUEUE_DELAY_NANOS) {
                gate.shut();
            } else {
                gate.open();
            }
            task.work().accept(node);
            now = System.nanoTime();
        }
    }

    /** Returns how many tasks it has looked at. A request with several appends prefetches its own. */
    private int prefetchNext(Node node) {
        int tasks = 0;
        for (ClientTask task : clientTasks) {
            if (task.loneAppend() != null) {
                nextAppends.add(task.loneAppend());
            }
            if (++tasks == LONE_APPENDS_PREFETCHED) {
                break;
            }
        }
        RequestHandler handler = nextAppends.size() > 1 ? node.handler() : null;
        if (handler != null) {
            handler.prefetch(nextAppends);
        }
        nextAppends.clear();
        return tasks;
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        long now = System.nanoTime();
        long bytes = Append.bytesOf(appends);
        Consumer<Node> task = !bulk.isLarge(bytes)
                ? node -> node.append(ringVersion, now, appends, answer)
                : node -> {
                    bulk.arrived(bytes);
                    node.append(ringVersion, now, appends, results -> {
                        bulk.answered(bytes);
                        answer.accept(results);
                    });
                };
        // A transaction waits for three writes in a row, so it waits for no linger.
        boolean isTransactional = !appends.isEmpty() && appends.get(0).transaction() != null;
        postForClient(
                new ClientTask(now, appends.size() == 1 ? appends.get(0) : null, task),
                isTransactional ? 0 : timeoutNanos(bytes));
    }

    /** The log writes sooner once it has enough, but a sleeping node can't see a burst arrive, such as a split's child. */
    private long timeoutNanos(long bytes) {
        if (!gathering) {
            return 0;
        }
        boolean isBurst = bytesWhileAsleep.addAndGet(bytes) >= BURST_BYTES;
        return isBurst ? 0 : lingerNanos;
    }

    @Override
    public boolean isKnownCarrier(long hash) {
        return knownCarriers.test(hash);
    }

    @Override
    public long provedOwnerAtNanos() {
        return provedOwnerAtNanos;
    }

    @Override
    public void readState(
            long ringVersion,
            long askedAtNanos,
            List<PartitionRef> partitions,
            Consumer<List<TopicStateResult>> answer) {
        postForClient(node -> node.readState(ringVersion, askedAtNanos, partitions, answer), 0);
    }

    /** It wakes nobody, and doesn't pass for a client that has been kept waiting. */
    @Override
    public void delivered(List<Delivery> deliveries) {
        controlTasks.add(node -> node.delivered(deliveries));
    }

    @Override
    public void manage(List<TopicOrder> orders, Consumer<List<TopicResult>> answer) {
        postForClient(node -> node.manage(orders, answer), 0);
    }

    @Override
    public void listPartitions(long firstHash, Consumer<PartitionPage> answer) {
        postForClient(node -> node.listPartitions(firstHash, answer), 0);
    }

    @Override
    public void deleteRecords(
            long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer) {
        postForClient(node -> node.deleteRecords(ringVersion, deletions, answer), 0);
    }

    @Override
    public <R> void coordinate(long ringVersion, GroupRequest<R> request, IntConsumer written, Consumer<R> answer) {
        postForClient(node -> node.coordinate(ringVersion, request, written, answer), 0);
    }

    @Override
    public <R> void change(long ringVersion, ClientsChange<R> change, Written written, Consumer<Optional<R>> answer) {
        postForClient(node -> node.change(ringVersion, change, written, answer), 0);
    }

    @Override
    public void listGroups(Consumer<Optional<GroupList>> answer) {
        postForClient(node -> node.listGroups(answer), 0);
    }

    @Override
    public void transact(
            long ringVersion,
            TransactionRequest request,
            Attempt attempt,
            IntConsumer written,
            Consumer<TransactionRequest.Answer> answer) {
        postForClient(node -> node.transactors().transact(ringVersion, request, attempt, written, answer), 0);
    }

    @Override
    public void describeTransactions(List<String> ids, Consumer<List<TransactorView>> answer) {
        postForClient(node -> node.transactors().describeTransactions(ids, answer), 0);
    }

    @Override
    public void describeProducers(List<PartitionRef> partitions, Consumer<List<KnownProducers>> answer) {
        postForClient(node -> node.transactors().describeProducers(partitions, answer), 0);
    }

    @Override
    public void listTransactions(Consumer<Optional<TransactionBroker.Listing>> answer) {
        postForClient(node -> node.transactors().listTransactions(answer), 0);
    }

    @Override
    public Relayed.Advice advice() {
        return advice;
    }

    @Override
    public void relay(Relayed.Request request, Consumer<Relaying.Answer> answer) {
        postForClient(node -> node.relay(request, answer), RelaySender.LINGER_NANOS);
    }

    /** The log can still use the thread. */
    void stopNode() {
        closed = true;
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 0, TimeUnit.SECONDS);
    }
}
