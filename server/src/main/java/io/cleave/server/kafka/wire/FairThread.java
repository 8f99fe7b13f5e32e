package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Shares one thread's time among tokens. Each token's tasks run in order, and the next task is that of the token which has had
 * the least time lately. So whatever one token queues, another waits for a single task of it. Thread-safe.
 */
public final class FairThread {
    private static final Logger LOG = LoggerFactory.getLogger(FairThread.class);

    private final Executor thread;
    private final LongSupplier nanos;
    private final Map<String, Lane> lanes = new HashMap<>();
    private final Queue<Lane> waiting = new PriorityQueue<>(Comparator.comparingLong(lane -> lane.usedNanos));

    /** What the latest lane to run had used before that. An idle token can't save time up, since it starts from here. */
    private long floorNanos;

    /** Whether a turn is queued or running. There is only ever one, so what the thread is given directly waits for one task too. */
    private boolean hasTurn;

    public FairThread(Executor thread, LongSupplier nanos) {
        this.thread = thread;
        this.nanos = nanos;
    }

    public synchronized Executor laneOf(String token) {
        return lanes.computeIfAbsent(token, absent -> new Lane());
    }

    private final class Lane implements Executor {
        final Queue<Runnable> tasks = new ArrayDeque<>();
        long usedNanos;

        /** Whether it is waiting or running. */
        boolean isActive;

        @Override
        public void execute(Runnable task) {
            synchronized (FairThread.this) {
                tasks.add(task);
                if (!isActive) {
                    isActive = true;
                    usedNanos = Math.max(usedNanos, floorNanos);
                    waiting.add(this);
                }
                if (hasTurn) {
                    return;
                }
                hasTurn = true;
            }
            thread.execute(FairThread.this::runNext);
        }
    }

    private void runNext() {
        Lane lane;
        Runnable task;
        synchronized (this) {
            lane = waiting.remove();
            floorNanos = lane.usedNanos;
            task = lane.tasks.remove();
        }
        long startNanos = nanos.getAsLong();
        try {
            task.run();
        } catch (RuntimeException e) {
            // It would end this thread, and leave every other token's tasks undone.
            LOG.error("A task failed", e);
            Bugs.report(e);
        } finally {
            if (charge(lane, nanos.getAsLong() - startNanos)) {
                askForAnotherTurn();
            }
        }
    }

    /** Returns whether any task is left. */
    private synchronized boolean charge(Lane lane, long usedNanos) {
        lane.usedNanos += usedNanos;
        lane.isActive = !lane.tasks.isEmpty();
        if (lane.isActive) {
            waiting.add(lane);
        }
        hasTurn = !waiting.isEmpty();
        return hasTurn;
    }

    private void askForAnotherTurn() {
        try {
            thread.execute(this::runNext);
        } catch (RejectedExecutionException e) {
            // The process is stopping, and its connections have been closed.
        }
    }
}
