package io.cleave.server.node;

import io.cleave.core.log.OwnLog;
import io.cleave.core.node.Broker;
import io.cleave.core.node.Node;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.Sighting;
import io.cleave.core.topic.TopicAction;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The one thread that calls a {@link Node}. Everybody else posts to it, and bounds what they have outstanding. */
final class NodeThread implements Broker, AutoCloseable {
    /** So that heartbeats and log writes go out on time however much is queued. */
    private static final int MAX_TASKS_PER_TICK = 64;

    /** In a backlog, each task may be a request of a thousand topics. */
    private static final long MAX_NANOS_PER_TICK = Duration.ofMillis(5).toNanos();

    /** What earns the log's shortest gap between writes. */
    private static final int BURST_BYTES = OwnLog.BYTES_WORTH_A_WRITE * (OwnLog.MAX_WRITES_PER_LINGER - 1);

    private final long lingerNanos;
    private final AtomicLong bytesWhileAsleep = new AtomicLong();
    private final Queue<Consumer<Node>> mailbox = new ConcurrentLinkedQueue<>();
    private volatile @Nullable Thread sleeper;
    private volatile long wakeAtNanos;
    private volatile boolean closed;

    NodeThread(Duration linger) {
        lingerNanos = linger.toNanos();
    }

    void start(Node node, Runnable afterTick) {
        new Thread(() -> run(node, afterTick), "node").start();
    }

    void post(Consumer<Node> task) {
        mailbox.add(task);
        LockSupport.unpark(sleeper);
    }

    private void run(Node node, Runnable afterTick) {
        while (!closed) {
            long tickAt = System.nanoTime() + MAX_NANOS_PER_TICK;
            for (int i = 0; i < MAX_TASKS_PER_TICK && !mailbox.isEmpty() && System.nanoTime() < tickAt; i++) {
                mailbox.remove().accept(node);
            }
            wakeAtNanos = node.tick();
            afterTick.run();
            bytesWhileAsleep.set(0);
            // Set before looking at the mailbox, so that a task posted in between finds somebody to wake.
            sleeper = Thread.currentThread();
            if (mailbox.isEmpty()) {
                LockSupport.parkNanos(wakeAtNanos - System.nanoTime());
            }
            sleeper = null;
        }
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        mailbox.add(node -> node.append(ringVersion, appends, answer));
        // A wake-up costs more than serving the append does, and it would wait for the next log write anyway.
        Thread asleep = sleeper;
        if (asleep != null && wakeAtNanos - System.nanoTime() > patienceNanos(appends)) {
            LockSupport.unpark(asleep);
        }
    }

    /** The log writes sooner once it has enough, but a sleeping node can't see a burst arrive, such as a split's child. */
    private long patienceNanos(List<Append> appends) {
        int bytes = 0;
        for (Append append : appends) {
            bytes += append.batch().remaining();
        }
        boolean isBurst = bytesWhileAsleep.addAndGet(bytes) >= BURST_BYTES;
        return isBurst ? lingerNanos / OwnLog.MAX_WRITES_PER_LINGER : lingerNanos;
    }

    @Override
    public void look(long ringVersion, long askedAtNanos, List<String> topics, Consumer<List<Sighting>> answer) {
        post(node -> node.look(ringVersion, askedAtNanos, topics, answer));
    }

    @Override
    public void manage(TopicAction action, long mark, List<String> topics, Consumer<List<Outcome>> answer) {
        post(node -> node.manage(action, mark, topics, answer));
    }

    @Override
    public void list(int limit, Consumer<List<String>> answer) {
        post(node -> node.list(limit, answer));
    }

    @Override
    public void close() {
        closed = true;
    }
}
