package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LiveTurnsTest {
    private static final long STEP_NANOS = 20_000;

    private final EmbeddedChannel clock = new EmbeddedChannel();
    private long now;
    private double threadsPerCore = 1;
    private final LiveTurns turns = new LiveTurns(clock.eventLoop(), () -> now, at -> threadsPerCore);

    LiveTurnsTest() {
        clock.freezeTime();
    }

    @Test
    void anOccasionalRecordReachesTwoHundredReadersAtOnce() {
        for (int reader = 0; reader < 200; reader++) {
            assertThat(turns.isFree()).isTrue();
            work();
        }
    }

    @ParameterizedTest
    @CsvSource({"0.25, 0.5", "1, 0.5", "4, 0.125"})
    void readersThatAlwaysHaveNewsGetEqualTurnsAndHalfOfTheThreadOrOfTheCores(double crowding, double share) {
        threadsPerCore = crowding;
        int[] served = new int[200];
        for (int reader = 0; reader < served.length; reader++) {
            comeBack(served, reader);
        }

        while (now < TimeUnit.SECONDS.toNanos(3)) {
            pass(100_000);
            clock.runScheduledPendingTasks();
        }

        var counts = Arrays.stream(served).summaryStatistics();
        assertThat(counts.getMax() - counts.getMin()).isLessThanOrEqualTo(1);
        assertThat((double) counts.getSum() * STEP_NANOS / now).isBetween(share - 0.01, share + 0.01);
        assertThat(turns.isFree()).isFalse();
    }

    private void comeBack(int[] served, int reader) {
        turns.await(() -> {
            served[reader]++;
            work();
            comeBack(served, reader);
        });
    }

    private void work() {
        long began = now;
        pass(STEP_NANOS);
        turns.workedSince(began);
    }

    private void pass(long nanos) {
        now += nanos;
        clock.advanceTimeBy(nanos, TimeUnit.NANOSECONDS);
    }
}
