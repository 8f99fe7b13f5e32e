package io.cleave.common;

import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.IoRegistration;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Serves a busy thread's sockets and tasks at an interval, instead of waking it for each, as a network card moderates
 * its interrupts. A wake-up costs the two threads involved about as much as a small request does.
 */
public final class PollingIoHandler implements IoHandler {
    static final IoHandlerContext WITHOUT_BLOCKING = new IoHandlerContext() {
        @Override
        public boolean canBlock() {
            return false;
        }

        @Override
        public long delayNanos(long now) {
            return 0;
        }

        @Override
        public long deadlineNanos() {
            return 0;
        }
    };

    /** What becomes of a task that another thread posts between two polls. */
    public enum Tasks {
        /** For tasks that come one at a time, as an application's appends do. */
        WAIT_FOR_POLL,
        /** For tasks that come in bursts, as the answers to one log write do. */
        WAKE_THREAD
    }

    /** Its methods take turns, on the thread. */
    public interface Schedule {
        long AWAIT_SOCKETS = Long.MAX_VALUE;

        /** For how long the thread ignores its sockets, or {@link #AWAIT_SOCKETS} if the first that is ready wakes it. */
        long nanosUntilPoll(long now);

        /** @param openSockets is to be asked only now and then */
        void served(int readySockets, IntSupplier openSockets, long beganAtNanos);
    }

    private final IoHandler sockets;
    private final Tasks tasks;
    private final Schedule schedule;
    private final Queue<IoRegistration> registrations = new ArrayDeque<>();
    private final IntSupplier openSockets = this::countOpenSockets;
    private final AtomicReference<@Nullable Thread> sleeper = new AtomicReference<>();

    PollingIoHandler(IoHandler sockets, Tasks tasks) {
        this(sockets, tasks, new PollSchedule(System.nanoTime()));
    }

    private PollingIoHandler(IoHandler sockets, Tasks tasks, Schedule schedule) {
        this.schedule = schedule;
        this.sockets = sockets;
        this.tasks = tasks;
    }

    /** For NIO channels. */
    public static IoHandlerFactory newFactory(Tasks tasks) {
        IoHandlerFactory nio = NioIoHandler.newFactory();
        return thread -> new PollingIoHandler(nio.newHandler(thread), tasks);
    }

    /** For one thread with NIO channels, which tasks and timers wake. */
    public static IoHandlerFactory newFactory(Schedule schedule) {
        IoHandlerFactory nio = NioIoHandler.newFactory();
        return thread -> new PollingIoHandler(nio.newHandler(thread), Tasks.WAKE_THREAD, schedule);
    }

    @Override
    public int run(IoHandlerContext context) {
        long sleepNanos = schedule.nanosUntilPoll(System.nanoTime());
        boolean polling = sleepNanos != Schedule.AWAIT_SOCKETS;
        if (polling) {
            sleepUntilPoll(context, sleepNanos);
        }
        long began = System.nanoTime();
        int ready = sockets.run(polling ? WITHOUT_BLOCKING : context);
        schedule.served(ready, openSockets, began);
        return ready;
    }

    private void sleepUntilPoll(IoHandlerContext context, long nanos) {
        if (tasks == Tasks.WAKE_THREAD) {
            // Set before looking for tasks, so that one posted in between finds somebody to wake.
            sleeper.set(Thread.currentThread());
        }
        if (tasks == Tasks.WAIT_FOR_POLL || context.canBlock()) {
            // A timer may be as late as a socket's usual poll.
            long untilTimer = Math.max(
                    PollSchedule.INTERVAL_NANOS,
                    context.delayNanos(Ticker.systemTicker().nanoTime()));
            LockSupport.parkNanos(Math.min(nanos, untilTimer));
        }
        sleeper.set(null);
    }

    @Override
    public void wakeup() {
        sockets.wakeup();
        if (sleeper.get() != null) {
            LockSupport.unpark(sleeper.getAndSet(null));
        }
    }

    @Override
    public void initialize() {
        sockets.initialize();
    }

    @Override
    public void prepareToDestroy() {
        sockets.prepareToDestroy();
    }

    @Override
    public void destroy() {
        sockets.destroy();
    }

    @Override
    public IoRegistration register(IoHandle handle) throws Exception {
        IoRegistration registration = sockets.register(handle);
        registrations.add(registration);
        return registration;
    }

    /** Nothing says when a socket closes, so each count looks at the next few. It can be too high for a while. */
    private int countOpenSockets() {
        for (int left = Math.min(registrations.size(), Math.max(PollSchedule.MIN_SOCKETS, registrations.size() / 16));
                left > 0;
                left--) {
            IoRegistration next = registrations.remove();
            if (next.isValid()) {
                registrations.add(next);
            }
        }
        return registrations.size();
    }

    @Override
    public boolean isCompatible(Class<? extends IoHandle> type) {
        return sockets.isCompatible(type);
    }
}
