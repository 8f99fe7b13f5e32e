package io.cleave.server.log.sim;

import static io.cleave.core.sim.World.MS;

import io.cleave.core.sim.FollowingHost;
import io.cleave.core.sim.World;
import io.cleave.server.log.time.Loop;
import io.cleave.server.log.time.Scheduler;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;

/** One life of a host, as the log's threads and clocks. A pause holds its tasks back, and a crash ends them. */
final class SimulatedProcess implements Loop, Scheduler {
    private static final long PAUSED_POLL = 50 * MS;

    final FollowingHost host;
    private final World world;
    private final BlockedRounds blocked;
    private final Executor life;
    private final int born;
    private boolean stopped;

    SimulatedProcess(World world, FollowingHost host, BlockedRounds blocked) {
        this.world = world;
        this.host = host;
        this.blocked = blocked;
        life = host.thisLife();
        born = host.life();
    }

    boolean isAlive() {
        return !stopped && host.life() == born;
    }

    /** Ends these threads while the host lives on, as the end of a coordinator's term does. */
    void stop() {
        stopped = true;
    }

    void after(long delay, Runnable task) {
        world.after(delay, () -> run(task));
    }

    /** Runs the task now, or when the pause is over, or never. */
    void run(Runnable task) {
        if (isRunning()) {
            task.run();
        } else if (isAlive()) {
            life.execute(task);
        }
    }

    @Override
    public void execute(Runnable task) {
        after(0, task);
    }

    @Override
    public Scheduled schedule(Runnable task, long delay, TimeUnit unit) {
        AtomicBoolean cancelled = new AtomicBoolean();
        after(unit.toNanos(delay), () -> {
            if (!cancelled.get()) {
                task.run();
            }
        });
        return () -> cancelled.set(true);
    }

    @Override
    public boolean isShuttingDown() {
        return !isAlive();
    }

    @Override
    public long nanos() {
        return host.nanos();
    }

    @Override
    public long wallMillis() {
        return host.wallMillis();
    }

    @Override
    public Task repeat(String threadName, Duration firstPause, Round round) {
        world.after(firstPause.toNanos(), () -> runRound(round));
        return this::stop;
    }

    @Override
    public <T> T await(CompletableFuture<T> future) throws InterruptedException, ExecutionException, TimeoutException {
        blockUntil(future::isDone, AWAIT_TIMEOUT.toNanos());
        if (!future.isDone()) {
            throw new TimeoutException();
        }
        return future.get();
    }

    @Override
    public void sleepNanos(long nanos) throws InterruptedException {
        if (nanos > 0) {
            blockUntil(() -> false, nanos);
        }
    }

    @Override
    public <T> CompletableFuture<T> withTimeout(CompletableFuture<T> future, long millis) {
        after(millis * MS, () -> {
            if (!future.isDone()) {
                future.completeExceptionally(new TimeoutException());
            }
        });
        return future;
    }

    @Override
    public void compute(Runnable task) {
        task.run();
    }

    @Override
    public Random newRandom() {
        return new Random(world.random.nextLong());
    }

    private boolean isRunning() {
        return isAlive() && host.isRunning();
    }

    private void runRound(Round round) {
        if (isRunning()) {
            blocked.whenNoneIsReady(() -> {
                try {
                    long pause = isRunning() ? round.run().toNanos() : PAUSED_POLL;
                    world.after(Math.max(MS, pause), () -> runRound(round));
                } catch (InterruptedException crashed) {
                    world.trace(() -> host + " ended in the middle of its background work");
                }
            });
        } else if (isAlive()) {
            world.after(PAUSED_POLL, () -> runRound(round));
        }
    }

    private void blockUntil(BooleanSupplier condition, long timeout) throws InterruptedException {
        long deadline = world.now() + timeout;
        blocked.runWorldUntil(
                () -> !isAlive() || (host.isRunning() && (condition.getAsBoolean() || world.now() >= deadline)),
                timeout);
        if (!isAlive()) {
            throw new InterruptedException();
        }
    }
}
