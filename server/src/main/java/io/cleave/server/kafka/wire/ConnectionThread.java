package io.cleave.server.kafka.wire;

import io.netty.channel.Channel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.StampedLock;
import java.util.function.BooleanSupplier;

/**
 * Runs one connection's tasks and timers on its I/O thread, one at a time and in the order given, also while the connection moves to
 * another. So its state has one thread at any moment, and needs no locks.
 */
final class ConnectionThread implements Executor {
    private final Channel channel;
    private final Runnable everySecond;

    /** A move has the write lock, and begins on one thread and ends on another. Nobody waits for it. */
    private final StampedLock moving = new StampedLock();

    /** What was posted during the move. */
    private final List<Runnable> parked = new ArrayList<>(0);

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
        long stamp = moving.tryReadLock();
        if (stamp == 0) {
            synchronized (parked) {
                stamp = moving.tryReadLock();
                if (stamp == 0) {
                    parked.add(task);
                    return;
                }
            }
        }
        try {
            current.loop.execute(task);
        } finally {
            moving.unlockRead(stamp);
        }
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
        long stamp = moving.tryWriteLock();
        if (stamp == 0) {
            return false;
        }
        current.loop.execute(() -> {
            if (!channel.isOpen() || !mayLeave.getAsBoolean()) {
                endMove(stamp, ended);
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
                        endMove(stamp, ended);
                    }));
        });
        return true;
    }

    private void endMove(long stamp, Runnable ended) {
        synchronized (parked) {
            try {
                current.loop.execute(ended);
                parked.forEach(current.loop::execute);
            } finally {
                parked.clear();
                moving.unlockWrite(stamp);
            }
        }
    }

    void stopChecks() {
        check.cancel();
    }
}
