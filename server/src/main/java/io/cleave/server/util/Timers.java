package io.cleave.server.util;

import io.cleave.core.Bugs;
import io.netty.channel.EventLoop;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** One thread's clock, and the tasks that it is to run later. */
public interface Timers {
    /** A task that is waiting for its time. */
    interface Scheduled {
        /** Only that thread may call it. */
        void cancel();
    }

    Scheduled schedule(Runnable task, long delay, TimeUnit unit);

    /** Never goes backwards, and means nothing to another process. */
    long nanos();

    static Timers on(EventLoop thread) {
        return new Timers() {
            @Override
            public Scheduled schedule(Runnable task, long delay, TimeUnit unit) {
                Future<?> waiting = thread.schedule(Bugs.guarded(task), delay, unit);
                return () -> waiting.cancel(false);
            }

            @Override
            public long nanos() {
                return System.nanoTime();
            }
        };
    }
}
