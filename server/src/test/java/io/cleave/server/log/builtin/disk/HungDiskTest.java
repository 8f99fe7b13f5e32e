package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A node exits once its bookie no longer runs, and repair then makes its copies again. */
class HungDiskTest {
    private final AtomicLong nanos = new AtomicLong();
    private final Semaphore begun = new Semaphore(0);
    private final Semaphore answers = new Semaphore(0);
    private final Syncer syncer = new Syncer(
            entries -> {
                begun.release();
                answers.acquireUninterruptibly();
            },
            1 << 20,
            nanos::get);

    @BeforeEach
    void beginWriting() throws InterruptedException {
        write();
    }

    @AfterEach
    void stop() throws IOException {
        answers.release(2);
        syncer.close();
    }

    @Test
    void aWriteThatNeverEndsStopsTheBookie() {
        assertThat(runsAfterLooksFor(60)).isFalse();
    }

    @Test
    void itIsReportedLongBeforeThat() {
        runsAfterLooksFor(4);
        assertThat(syncer.hangs()).isFalse();

        runsAfterLooksFor(1);
        assertThat(syncer.hangs()).isTrue();
    }

    @Test
    void slowWritesDoNot() throws InterruptedException {
        runsAfterLooksFor(50);
        answers.release();
        write();

        assertThat(runsAfterLooksFor(50)).isTrue();
    }

    @Test
    void norDoesAPauseOfTheProcess() {
        nanos.addAndGet(Duration.ofHours(1).toNanos());

        assertThat(runsAfterLooksFor(1)).isTrue();
    }

    private void write() throws InterruptedException {
        syncer.offer(Unpooled.buffer(1), () -> {});
        begun.acquire();
    }

    private boolean runsAfterLooksFor(int seconds) {
        boolean runs = true;
        for (int second = 0; second < seconds; second++) {
            nanos.addAndGet(Duration.ofSeconds(1).toNanos());
            runs = syncer.isRunning();
        }
        return runs;
    }
}
