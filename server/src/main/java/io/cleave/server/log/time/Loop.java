package io.cleave.server.log.time;

import io.cleave.server.util.Timers;
import io.netty.channel.EventLoop;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** One thread that runs tasks in turn, and its clock. No task may block. */
public interface Loop extends Executor, Timers {
    boolean isShuttingDown();

    static Loop on(EventLoop thread) {
        Timers timers = Timers.on(thread);
        return new Loop() {
            @Override
            public void execute(Runnable task) {
                thread.execute(task);
            }

            @Override
            public Scheduled schedule(Runnable task, long delay, TimeUnit unit) {
                return timers.schedule(task, delay, unit);
            }

            @Override
            public long nanos() {
                return timers.nanos();
            }

            @Override
            public boolean isShuttingDown() {
                return thread.isShuttingDown();
            }
        };
    }
}
