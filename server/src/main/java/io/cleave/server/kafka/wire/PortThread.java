package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import io.netty.channel.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One I/O thread, and what its connections share. All of it belongs to that thread. */
public final class PortThread {
    /** They share a timer, since one each would wake a quiet node more often than its appends do. More would hold the thread up. */
    static final int CHECKS_PER_TIMER = 128;

    /** A task that runs once a second. */
    static final class Check {
        private volatile @Nullable Runnable task;

        private Check(Runnable task) {
            this.task = task;
        }

        /** From any thread. */
        void cancel() {
            task = null;
        }
    }

    final EventLoop loop;
    final SocketShortcut shortcut = new SocketShortcut();
    private final Queue<Outbox> unflushed = new ArrayDeque<>();
    private final Runnable flushAll = this::flushAll;
    private boolean flushDue;

    /** Those of the timer that was started last. */
    private List<Check> newestChecks = List.of();

    public PortThread(EventLoop loop) {
        this.loop = loop;
    }

    /** Behind the tasks that are already queued. */
    void flushSoon(Outbox outbox) {
        unflushed.add(outbox);
        askForFlush();
    }

    private void askForFlush() {
        if (!flushDue) {
            try {
                flushDue = true;
                loop.execute(flushAll);
            } catch (RejectedExecutionException stopping) {
                unflushed.clear();
            }
        }
    }

    private void flushAll() {
        flushDue = false;
        try {
            // A flush may begin further requests, whose answers wait for the next one.
            for (int left = unflushed.size(); left > 0 && !unflushed.isEmpty(); left--) {
                unflushed.remove().flush();
            }
        } finally {
            if (!unflushed.isEmpty()) {
                askForFlush();
            }
        }
    }

    /** It runs first within a second. */
    Check everySecond(Runnable task) {
        if (newestChecks.isEmpty() || newestChecks.size() >= CHECKS_PER_TIMER) {
            newestChecks = new ArrayList<>();
            runInASecond(newestChecks);
        }
        Check check = new Check(task);
        newestChecks.add(check);
        return check;
    }

    private void runInASecond(List<Check> checks) {
        var unused = loop.schedule(Bugs.guarded(() -> run(checks)), 1, TimeUnit.SECONDS);
    }

    @SuppressWarnings("ReferenceEquality") // Which timer it is.
    private void run(List<Check> checks) {
        for (int i = 0; i < checks.size(); i++) {
            Runnable task = checks.get(i).task;
            if (task != null) {
                task.run();
            }
        }
        checks.removeIf(check -> check.task == null);
        if (checks.isEmpty()) {
            return;
        }
        // Connections that outlive their neighbours would otherwise end up with a timer each.
        if (checks != newestChecks && checks.size() < CHECKS_PER_TIMER / 4) {
            if (!newestChecks.isEmpty() && newestChecks.size() + checks.size() <= CHECKS_PER_TIMER) {
                newestChecks.addAll(checks);
                return;
            }
            newestChecks = checks;
        }
        runInASecond(checks);
    }
}
