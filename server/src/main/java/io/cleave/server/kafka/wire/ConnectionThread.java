package io.cleave.server.kafka.wire;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicIntegerFieldUpdater;
import java.util.function.BooleanSupplier;

/**
 * Runs one connection's tasks and timers on its I/O thread, one at a time and in the order given, also while the connection moves to
 * another. So its state has one thread at any moment, and needs no locks.
 */
final class ConnectionThread implements Executor {
    private static final int MOVING = Integer.MIN_VALUE;
    private static final AtomicIntegerFieldUpdater<ConnectionThread> POSTERS =
            AtomicIntegerFieldUpdater.newUpdater(ConnectionThread.class, "posters");

    private final Channel channel;
    private final Runnable everySecond;

    /** What was posted during the move. */
    private final List<Runnable> parked = new ArrayList<>(0);

    /** How many threads are in the middle of posting, or {@link #MOVING}. A lock would be one more cache miss for the node's thread. */
    private volatile int posters;

    private volatile PortThread current;
    private volatile boolean hasLeft;
    private volatile PortThread.Check check;

    ConnectionThread(Channel channel, PortThread first, Runnable everySecond) {
        this.channel = channel;
        this.everySecond = everySecond;
        current = first;
        check = first.everySecond(everySecond);
    }

    PortThread current() {
        return current;
    }

    boolean isHere() {
        // A move ends by setting these two in the other order.
        return !hasLeft && current.loop.inEventLoop();
    }

    /** From any thread. */
    @Override
    public void execute(Runnable task) {
        while (!beginPosting()) {
            synchronized (parked) {
                if (posters == MOVING) {
                    parked.add(task);
                    return;
                }
            }
        }
        try {
            current.loop.execute(task);
        } finally {
            POSTERS.decrementAndGet(this);
        }
    }

    private boolean beginPosting() {
        int others = posters;
        return others != MOVING && POSTERS.compareAndSet(this, others, others + 1);
    }

    /** From any thread. */
    void schedule(Duration delay, Runnable task) {
        var unused = current.loop.schedule(() -> runHere(task), delay.toNanos(), TimeUnit.NANOSECONDS);
    }

    /** From any thread, and at once on the connection's own. */
    void runHere(Runnable task) {
        if (isHere()) {
            task.run();
        } else {
            execute(task);
        }
    }

    /**
     * Begins a move, unless another thread is posting just now, and returns whether it did. The caller must then stop reading the socket.
     *
     * @param mayLeave is asked once the tasks that were posted so far have run. A socket that is waited on for room can't move.
     * @param ended is the first task to run afterwards, wherever the connection then is
     */
    boolean moveTo(PortThread next, BooleanSupplier mayLeave, Runnable ended) {
        if (!POSTERS.compareAndSet(this, 0, MOVING)) {
            return false;
        }
        Runnable leave = () -> {
            if (!channel.isOpen() || !mayLeave.getAsBoolean()) {
                endMove(ended);
                return;
            }
            check.cancel();
            hasLeft = true;
            channel.deregister()
                    .addListener(left -> next.loop.register(channel).addListener(arrived -> {
                        current = next;
                        hasLeft = false;
                        if (channel.isOpen()) {
                            check = next.everySecond(everySecond);
                        }
                        endMove(ended);
                    }));
        };
        // An answer that was posted just now asks for a flush, which must come first too.
        current.loop.execute(() -> current.loop.execute(leave));
        return true;
    }

    private void endMove(Runnable ended) {
        synchronized (parked) {
            try {
                current.loop.execute(ended);
                parked.forEach(current.loop::execute);
            } finally {
                parked.clear();
                posters = 0;
            }
        }
    }

    void stopChecks() {
        check.cancel();
    }
}
