package io.cleave.core.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class StallMeterTest {
    private static final long MS = 1_000_000;
    private static final long HEARTBEAT = 200 * MS;

    private final StallMeter meter = new StallMeter(0);
    private final SplittableRandom random = new SplittableRandom(1);
    private long now;
    private long heartbeatAt;
    private long stopBegins;
    private long stopEnds;

    @Test
    void aThreadThatIsOnTimeWakesOnlyForItsHeartbeats() {
        assertThat(wakeUpsIn(10_000, due -> due + MS / 10)).isEqualTo(50);
        assertThat(meter.micros(now)).isEqualTo(100);
    }

    /** Half of the moments fall into a stop, and 17 ms of it are left on average. */
    @Test
    void anIdleThreadThatRunsHalfOfTheTimeFindsWhatARequestWouldWait() {
        wakeUpsIn(2000, this::starved);
        long sum = 0;
        for (int second = 0; second < 50; second++) {
            wakeUpsIn(1000, this::starved);
            sum += meter.micros(now);
            assertThat(meter.micros(now)).isGreaterThan(3000);
        }
        assertThat(sum / 50).isBetween(6000L, 11_000L);

        wakeUpsIn(2000, due -> due);
        assertThat(meter.micros(now)).isLessThan(100);
        assertThat(wakeUpsIn(10_000, due -> due)).isEqualTo(50);
    }

    @Test
    void aLongPauseIsKnownAtItsEnd() {
        wakeUpsIn(2000, due -> due);
        wakeUpsIn(1, due -> due + 400 * MS);

        assertThat(meter.micros(now)).isGreaterThan(50_000);
    }

    private long starved(long due) {
        while (stopEnds <= due) {
            stopBegins = stopEnds + random.nextLong(5 * MS, 50 * MS);
            stopEnds = stopBegins + random.nextLong(5 * MS, 50 * MS);
        }
        return due < stopBegins ? due : stopEnds;
    }

    private int wakeUpsIn(long millis, LongUnaryOperator runsAt) {
        int wakeUps = 0;
        for (long end = now + millis * MS; now < end; wakeUps++) {
            heartbeatAt = now >= heartbeatAt ? now + HEARTBEAT : heartbeatAt;
            now = runsAt.applyAsLong(meter.running(now, heartbeatAt));
        }
        heartbeatAt = now >= heartbeatAt ? now + HEARTBEAT : heartbeatAt;
        meter.running(now, heartbeatAt);
        return wakeUps;
    }
}
