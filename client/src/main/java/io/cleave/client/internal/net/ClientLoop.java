package io.cleave.client.internal.net;

import io.cleave.client.ClientListener;
import io.cleave.client.internal.transport.Activity;
import io.cleave.client.internal.transport.Transport;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.netty.channel.EventLoop;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one client on one thread: it holds the ring, takes in work from other threads, and polls the activities after
 * every event.
 */
public final class ClientLoop {
    private static final Logger LOG = LoggerFactory.getLogger(ClientLoop.class);
    private static final long WATCH_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** So that a flood of appends can't keep the thread from its sockets. */
    private static final int WORK_PER_STEP = 8192;

    private static final long LONGEST_REST_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private record Work(Runnable task, Runnable ifClosed) {}

    private record Running(Activity activity, NodeConnections links) {}

    private final EventLoop loop;
    private final ClientListener listener;
    private final @Nullable Login login;
    private final RingFinder finder;
    private final LocalFailures localFailures;
    private final Queue<Work> inbox = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean stepQueued = new AtomicBoolean();
    private final Runnable step = this::step;
    private final long clientKey = ThreadLocalRandom.current().nextLong();
    private final List<Running> running = new CopyOnWriteArrayList<>();
    private volatile Ring ring = Ring.UNKNOWN;
    private volatile boolean closed;
    private volatile @Nullable String clusterId;
    private @Nullable Address lastStranger;
    private volatile int maxResponseBytes = 128 << 20;
    private volatile UnaryOperator<Address> dialled = UnaryOperator.identity();
    private volatile long sliceNanos = Activity.NEVER;

    /** Where the last step left off, if its time was up. */
    private int firstToPoll;

    private boolean isResting;
    private boolean doubted;
    private long watchAtNanos = Activity.NEVER;
    private long alarmAtNanos = Activity.NEVER;
    private @Nullable Future<?> alarm;

    public ClientLoop(EventLoop loop, List<Address> seeds, ClientListener listener, @Nullable Login login) {
        this.login = login;
        this.loop = loop;
        this.listener = listener;
        this.localFailures = new LocalFailures(listener);
        this.finder = new RingFinder(this, seeds);
    }

    public Ring ring() {
        return ring;
    }

    /** From now on, a new connection ends when a longer response begins to arrive. */
    public void limitResponses(long bytes) {
        maxResponseBytes = (int) Math.min(maxResponseBytes, bytes);
    }

    /** For a thread that others share. Once tasks or activities have taken so long, the rest wait while the others have a turn. */
    public void takeTurns(Duration slice) {
        sliceNanos = slice.toNanos();
    }

    /** From now on, a new connection to a node's address goes where this says. The certificate must still name that address. */
    public void dialVia(UnaryOperator<Address> addresses) {
        dialled = addresses;
    }

    Address toDial(Address node) {
        return dialled.apply(node);
    }

    int maxResponseBytes() {
        return maxResponseBytes;
    }

    public boolean isOwnThread() {
        return loop.inEventLoop();
    }

    /** Gives a new activity connections of its own, so that it never queues behind another. For any thread. */
    public <A extends Activity> A start(Function<Transport, A> build) {
        NodeConnections links = new NodeConnections(this);
        A activity = build.apply(links);
        running.add(new Running(activity, links));
        return activity;
    }

    /** Every step polls every activity, and most clients use only one. The supplier is for the client's thread only. */
    public <A extends Activity> Supplier<A> startOnFirstUse(Function<Transport, A> build) {
        return new Supplier<>() {
            private @Nullable A activity;

            @Override
            public A get() {
                if (activity == null) {
                    activity = start(build);
                }
                return activity;
            }
        };
    }

    /** On the client's thread only. */
    public void stop(Activity activity) {
        for (Running each : running) {
            if (each.activity.equals(activity)) {
                running.remove(each);
                activity.close();
                each.links.close();
            }
        }
    }

    /** For any thread. Tasks run on the client's thread, in the order submitted; or else {@code ifClosed} runs. */
    public void submit(Runnable task, Runnable ifClosed) {
        inbox.add(new Work(task, ifClosed));
        if (closed) {
            refuseWork();
        } else {
            stepSoon();
        }
    }

    /** For any thread. Completes once everything unfinished has failed. */
    public CompletableFuture<Void> close() {
        closed = true;
        refuseWork();
        try {
            return CompletableFuture.runAsync(this::stopAll, loop);
        } catch (RejectedExecutionException threadsAreGone) {
            return CompletableFuture.completedFuture(null);
        }
    }

    private void stopAll() {
        running.forEach(each -> stop(each.activity));
        finder.close();
        if (alarm != null) {
            alarm.cancel(false);
        }
    }

    private void refuseWork() {
        for (Work work = inbox.poll(); work != null; work = inbox.poll()) {
            work.ifClosed.run();
        }
    }

    /** For any thread. Events that come together share one step. */
    public void stepSoon() {
        if (!closed && !stepQueued.get() && stepQueued.compareAndSet(false, true)) {
            loop.execute(step);
        }
    }

    @Nullable
    Login login() {
        return login;
    }

    /** Tells a node which of its connections are this client's. */
    long clientKey() {
        return clientKey;
    }

    ClientListener listener() {
        return listener;
    }

    LocalFailures localFailures() {
        return localFailures;
    }

    EventLoop loop() {
        return loop;
    }

    /** Runs an event outside of whatever call caused it. */
    void later(Runnable event) {
        if (!closed) {
            loop.execute(event);
            loop.execute(step);
        }
    }

    void learn(RingUpdate update) {
        Ring newer = ring.apply(update);
        if (newer.version() > ring.version()) {
            boolean addressesChanged = !newer.endpoints().equals(ring.endpoints());
            ring = newer;
            listener.ringChanged(newer);
            for (Running each : running) {
                if (addressesChanged) {
                    each.links.addressesChanged();
                }
                each.activity.ringChanged();
            }
        }
    }

    /** Null until a node has said. */
    public @Nullable String clusterId() {
        return clusterId;
    }

    /** A client belongs to the first cluster that names itself, for life: its ring and its sequences mean nothing elsewhere. */
    boolean belongsTo(@Nullable String cluster) {
        if (cluster == null || cluster.isEmpty()) {
            return true;
        }
        if (clusterId == null) {
            clusterId = cluster;
        }
        return clusterId.equals(cluster);
    }

    void metStranger(Address address) {
        if (!address.equals(lastStranger)) {
            lastStranger = address;
            LOG.info("{} is no longer the node of cluster {} that this client knew there", address, clusterId);
        }
        doubtRing();
    }

    void doubtRing() {
        doubted = true;
    }

    /** Makes sure that there is a step, and a look at the connections, before long. */
    void watch() {
        watchBy(System.nanoTime() + WATCH_GAP_NANOS);
    }

    void watchBy(long nanos) {
        watchAtNanos = Math.min(watchAtNanos, nanos);
    }

    private void step() {
        stepQueued.set(false);
        if (closed || isResting) {
            return;
        }
        long startNanos = System.nanoTime();
        takeInWork(startNanos);
        long now = System.nanoTime();
        if (now >= watchAtNanos) {
            watchAtNanos = Activity.NEVER;
            for (Running each : running) {
                each.links.inspect(now);
            }
        }
        long next = pollActivities(now);
        if (doubted || ring.version() == Ring.UNKNOWN.version()) {
            doubted = false;
            finder.doubt(now);
            watch();
        }
        if (finder.poll(now)) {
            watch();
        }
        setAlarm(Math.min(next, watchAtNanos));
        if (isOutOfTime(startNanos)) {
            rest(Math.min(LONGEST_REST_NANOS, (System.nanoTime() - startNanos) / 4));
        }
    }

    private long pollActivities(long startNanos) {
        int first = firstToPoll;
        firstToPoll = 0;
        long next = first == 0 ? Activity.NEVER : startNanos;
        int index = 0;
        for (Running each : running) {
            if (index++ >= first) {
                next = Math.min(next, each.activity.poll());
                if (isOutOfTime(startNanos)) {
                    firstToPoll = index;
                    break;
                }
            }
        }
        return next;
    }

    private boolean isOutOfTime(long startNanos) {
        return sliceNanos != Activity.NEVER && System.nanoTime() - startNanos > sliceNanos;
    }

    private void rest(long nanos) {
        isResting = true;
        Runnable resume = () -> {
            isResting = false;
            step();
        };
        var unused = loop.schedule(resume, nanos, TimeUnit.NANOSECONDS);
    }

    private void takeInWork(long startNanos) {
        for (int i = 0; i < WORK_PER_STEP && (i == 0 || !isOutOfTime(startNanos)); i++) {
            Work work = inbox.poll();
            if (work == null) {
                return;
            }
            work.task.run();
        }
        stepSoon();
    }

    private void setAlarm(long nanos) {
        if (nanos < alarmAtNanos) {
            if (alarm != null) {
                alarm.cancel(false);
            }
            alarmAtNanos = nanos;
            alarm = loop.schedule(this::alarmRang, nanos - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void alarmRang() {
        alarmAtNanos = Activity.NEVER;
        alarm = null;
        step();
    }
}
