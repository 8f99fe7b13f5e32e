package io.cleave.server.node;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.group.GroupList;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.load.Delivery;
import io.cleave.core.log.WriteSchedule;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.relay.RelaySender;
import io.cleave.core.relay.Relaying;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.server.kafka.memory.AppendGate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The one thread that calls a {@link Node}. Everybody else posts to it, and bounds what they have outstanding.
 *
 * <p>It has two queues. Table changes, peers' messages and the log's confirmations go ahead of clients' requests, so a
 * hand-over never waits behind the load that it is meant to relieve.
 */
final class NodeThread implements Broker, GroupBroker, Relaying, AutoCloseable {
    /** So that heartbeats and log writes go out on time however much is queued. */
    private static final int MAX_TASKS_PER_TICK = 64;
    /** In a backlog, each task may be a request of a thousand topics. */
    private static final long MAX_NANOS_PER_TICK = Duration.ofMillis(1).toNanos();
    /** Beyond the linger, for which requests may be left in the queue on purpose. */
    private static final long MAX_QUEUE_DELAY_NANOS = Duration.ofMillis(20).toNanos();
    /** Enough to bring the log's next write well forward. */
    private static final int BURST_BYTES = 4 * WriteSchedule.BYTES_WORTH_A_WRITE;

    private record ClientTask(long queuedAtNanos, Consumer<Node> work) {}

    private final long lingerNanos;
    private final AppendGate gate;
    private final AtomicLong bytesWhileAsleep = new AtomicLong();
    private final Queue<Consumer<Node>> controlTasks = new ConcurrentLinkedQueue<>();
    private final Queue<ClientTask> clientTasks = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread sleeper;
    private volatile long wakeAtNanos;
    private volatile boolean gathering;
    private volatile Relayed.Advice advice = Relayed.Advice.DIRECT;
    private volatile boolean closed;

    NodeThread(Duration linger, AppendGate gate) {
        lingerNanos = linger.toNanos();
        this.gate = gate;
    }

    void start(Node node, Runnable afterTick) {
        new Thread(() -> run(node, afterTick), "node").start();
    }

    /** Ahead of every client's request that hasn't begun. */
    void post(Consumer<Node> task) {
        controlTasks.add(task);
        LockSupport.unpark(sleeper);
    }

    /** In turn with clients' requests. */
    void postRelayed(Message message, Consumer<Node> task) {
        postForClient(task, message instanceof Relayed.Requests && gathering ? WriteSchedule.SHORTEST_GAP_NANOS : 0);
    }

    private void postForClient(Consumer<Node> task, long timeoutNanos) {
        postForClient(task, System.nanoTime(), timeoutNanos);
    }

    /** A wake-up costs more than most requests do, so a thread that will wake within that delay is left asleep. */
    private void postForClient(Consumer<Node> task, long now, long timeoutNanos) {
        clientTasks.add(new ClientTask(now, task));
        Thread asleep = sleeper;
        if (asleep != null && wakeAtNanos - now > timeoutNanos) {
            LockSupport.unpark(asleep);
        }
    }

    private void run(Node node, Runnable afterTick) {
        while (!closed) {
            for (int i = 0; i < MAX_TASKS_PER_TICK && !controlTasks.isEmpty(); i++) {
                controlTasks.remove().accept(node);
            }
            serveClients(node);
            wakeAtNanos = node.tick();
            gathering = node.isGathering();
            advice = node.advice();
            afterTick.run();
            bytesWhileAsleep.set(0);
            // Set before looking at the queues, so that a task posted in between finds somebody to wake.
            sleeper = Thread.currentThread();
            if (controlTasks.isEmpty() && clientTasks.isEmpty()) {
                gate.open();
                LockSupport.parkNanos(wakeAtNanos - System.nanoTime());
            }
            sleeper = null;
        }
    }

    private void serveClients(Node node) {
        long now = System.nanoTime();
        long tickAt = now + MAX_NANOS_PER_TICK;
        for (int i = 0; i < MAX_TASKS_PER_TICK && now < tickAt && !clientTasks.isEmpty(); i++) {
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

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        long now = System.nanoTime();
        postForClient(node -> node.append(ringVersion, now, appends, answer), now, timeoutNanos(appends));
    }

    /** The log writes sooner once it has enough, but a sleeping node can't see a burst arrive, such as a split's child. */
    private long timeoutNanos(List<Append> appends) {
        if (!gathering) {
            return 0;
        }
        boolean isBurst = bytesWhileAsleep.addAndGet(Append.bytesOf(appends)) >= BURST_BYTES;
        return isBurst ? WriteSchedule.SHORTEST_GAP_NANOS : lingerNanos;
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
    public Relayed.Advice advice() {
        return advice;
    }

    @Override
    public void relay(Relayed.Request request, Consumer<Relaying.Answer> answer) {
        postForClient(node -> node.relay(request, answer), RelaySender.LINGER_NANOS);
    }

    @Override
    public void close() {
        closed = true;
    }
}
