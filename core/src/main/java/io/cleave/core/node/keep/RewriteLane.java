package io.cleave.core.node.keep;

import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs rewrites' tasks one at a time in the background, so that they take at most one core and leave room for replays. */
final class RewriteLane implements Executor {
    private static final int TASKS_PER_TURN = 16;

    private final Executor background;
    private final Queue<Runnable> tasks = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean running = new AtomicBoolean();
    private volatile boolean paused;

    RewriteLane(Executor background) {
        this.background = background;
    }

    @Override
    public void execute(Runnable task) {
        tasks.add(task);
        wake();
    }

    void setPaused(boolean paused) {
        if (paused != this.paused) {
            this.paused = paused;
            wake();
        }
    }

    private void wake() {
        if (!paused && !tasks.isEmpty() && running.compareAndSet(false, true)) {
            background.execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        for (int left = TASKS_PER_TURN; left > 0 && !paused && !tasks.isEmpty(); left--) {
            tasks.remove().run();
        }
        running.set(false);
        wake();
    }
}
