package io.cleave.server.log.retention;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.SystemClock;
import io.cleave.core.log.DiskUsage;
import io.cleave.server.log.LogCluster;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RetentionWorkerTest {
    private final ByHand time = new ByHand();
    private boolean diskRefuses = true;

    @Test
    void passesThatKeepFailingAreReportedUntilSoonAfterTheCauseHasGone(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            Expirer expirer = new Expirer(0, cluster.chains, SystemClock.INSTANCE, logId -> 0, Scheduler.SYSTEM);
            Sweeper sweeper = (table, logIds) -> {
                if (diskRefuses) {
                    throw new IOException("operation not permitted");
                }
            };
            RetentionWorker worker =
                    new RetentionWorker(cluster.members::table, () -> DiskUsage.UNKNOWN, expirer, sweeper, time);
            worker.start();

            time.pass(Duration.ofSeconds(80));
            assertThat(worker.keepsFailing()).as("20 s after the first pass").isFalse();
            time.pass(Duration.ofMinutes(2));
            assertThat(worker.keepsFailing()).isTrue();

            diskRefuses = false;
            time.pass(Duration.ofSeconds(30));
            assertThat(worker.keepsFailing()).isFalse();
        }
    }

    /** Runs the rounds on the test's thread. */
    private static final class ByHand implements Scheduler {
        private Round round = () -> Duration.ofDays(1);
        private long nanos;

        void pass(Duration span) throws InterruptedException {
            for (long end = nanos + span.toNanos(); nanos < end; ) {
                nanos += round.run().toNanos();
            }
        }

        @Override
        public Task repeat(String threadName, Duration firstPause, Round repeated) {
            round = repeated;
            return () -> {};
        }

        @Override
        public long nanos() {
            return nanos;
        }

        @Override
        public long wallMillis() {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> T await(CompletableFuture<T> future) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void sleepNanos(long span) {
            throw new UnsupportedOperationException();
        }

        @Override
        public <T> CompletableFuture<T> withTimeout(CompletableFuture<T> future, long millis) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void compute(Runnable task) {
            task.run();
        }

        @Override
        public Random newRandom() {
            throw new UnsupportedOperationException();
        }
    }
}
