package io.cleave.server.log.time;

import io.cleave.server.util.RunSeed;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Real threads and the machine's clocks. */
public class SystemScheduler implements Scheduler {
    private static final Executor COMPUTING =
            Executors.newCachedThreadPool(new DefaultThreadFactory("log-compute", true));

    private static final Logger LOG = LoggerFactory.getLogger(SystemScheduler.class);
    private static final long STOP_TIMEOUT_MILLIS = 5_000;

    @Override
    public Task repeat(String threadName, Duration firstPause, Round round) {
        Thread thread = new Thread(() -> runRounds(firstPause, round), threadName);
        thread.setDaemon(true);
        thread.start();
        return () -> stop(thread);
    }

    @Override
    public <T> T await(CompletableFuture<T> future) throws InterruptedException, ExecutionException, TimeoutException {
        return future.get(AWAIT_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
    }

    @Override
    public void sleepNanos(long nanos) throws InterruptedException {
        TimeUnit.NANOSECONDS.sleep(nanos);
    }

    @Override
    public <T> CompletableFuture<T> withTimeout(CompletableFuture<T> future, long millis) {
        return future.orTimeout(millis, TimeUnit.MILLISECONDS);
    }

    @Override
    public void compute(Runnable task) {
        COMPUTING.execute(task);
    }

    @Override
    public Random newRandom() {
        return RunSeed.newRandom();
    }

    @Override
    public long nanos() {
        return System.nanoTime();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis();
    }

    private static void runRounds(Duration firstPause, Round round) {
        try {
            for (Duration pause = firstPause; ; pause = round.run()) {
                Thread.sleep(pause.toMillis());
            }
        } catch (InterruptedException stopped) {
            LOG.debug("{} has stopped", Thread.currentThread().getName());
        }
    }

    private static void stop(Thread thread) {
        thread.interrupt();
        try {
            thread.join(STOP_TIMEOUT_MILLIS);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
