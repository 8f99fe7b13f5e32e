package io.cleave.server.kafka.login;

import io.cleave.common.PollingIoHandler;
import io.netty.channel.IoEventLoopGroup;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.SingleThreadIoEventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** An event loop that can leave its work to a {@link SharedPoller} for a while. One thread at a time runs it, as ever. */
final class IoLoop extends SingleThreadIoEventLoop {
    private static final long MAX_TASK_NANOS_PER_POLL = TimeUnit.MILLISECONDS.toNanos(1);

    private final SharedPoller poller;

    /** Set and cleared by the poller. */
    volatile @Nullable Thread polledBy;

    IoLoop(IoEventLoopGroup group, Executor executor, IoHandlerFactory handlers, SharedPoller poller) {
        super(group, executor, handlers);
        this.poller = poller;
    }

    @Override
    public boolean inEventLoop(Thread thread) {
        Thread polling = polledBy;
        return polling == null ? super.inEventLoop(thread) : polling.equals(thread);
    }

    @Override
    public void execute(Runnable task) {
        lazyExecute(task);
        if (inEventLoop()) {
            return;
        }
        if (polledBy == null) {
            wakeup(false);
        } else {
            poller.wake();
        }
    }

    @Override
    protected int runIo() {
        if (poller.isWanted() && !isShuttingDown()) {
            poller.share(this);
        }
        int ready = super.runIo();
        poller.served(ready);
        return ready;
    }

    /** Returns how many sockets were ready. */
    int pollSockets() {
        return ioHandler().run(PollingIoHandler.WITHOUT_BLOCKING);
    }

    boolean hasWork() {
        return hasTasks();
    }

    void runTasks() {
        runAllTasks(MAX_TASK_NANOS_PER_POLL);
    }
}
