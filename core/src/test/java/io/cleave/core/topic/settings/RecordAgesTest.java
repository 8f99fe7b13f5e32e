package io.cleave.core.topic.settings;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RecordAgesTest {
    private static final long MINUTE_MS = Duration.ofMinutes(1).toMillis();
    private static final long HOUR_MS = Duration.ofHours(1).toMillis();
    private static final long YEAR_MS = Duration.ofDays(365).toMillis();

    private RecordAges ages = new RecordAges();

    @Test
    void recordsStayForTheRetentionAndLittleLonger() {
        long start = 0;
        for (long minute = 0; minute < 600; minute++) {
            // One record a minute, so an offset is also the minute in which its record was written.
            start = Math.max(start, sweep(minute + 1, minute * MINUTE_MS, minute * MINUTE_MS));
            assertThat(start).isBetween(minute - 60 * 11 / 8, Math.max(0, minute - 59));
        }
    }

    @Test
    void whatItLearnsBetweenTwoCountsIsNotCountedTwice() {
        sweep(5, 0, 0);
        RecordAges found = new RecordAges();
        found.know(9, MINUTE_MS);
        found.know(7, 45 * MINUTE_MS);
        found.know(2, 59 * MINUTE_MS);

        ages.learn(found, Duration.ofMinutes(40).toNanos());

        assertThat(sweep(9, 50 * MINUTE_MS, 50 * MINUTE_MS)).isEqualTo(2);
        assertThat(sweep(9, 70 * MINUTE_MS, 70 * MINUTE_MS)).isEqualTo(7);
    }

    @Test
    void oneClockAloneAgesNothing() {
        sweep(5, 0, 0);
        assertThat(sweep(5, 10 * MINUTE_MS, YEAR_MS)).isZero();
        assertThat(sweep(5, YEAR_MS, YEAR_MS + 10 * MINUTE_MS)).isZero();
        assertThat(sweep(5, YEAR_MS + 10 * MINUTE_MS, 0)).isZero();
        assertThat(sweep(5, YEAR_MS + 50 * MINUTE_MS, 40 * MINUTE_MS)).isEqualTo(5);
    }

    @Test
    void aNewOwnerCarriesOnFromTheStoredAgesWhateverItsClocksSay() {
        sweep(5, 0, 0);
        sweep(5, 50 * MINUTE_MS, 50 * MINUTE_MS);
        ByteWriter stored = new ByteWriter(0);
        ages.writeTo(stored);
        ages = RecordAges.read(new ByteReader(stored.toBytes()));

        assertThat(sweep(5, YEAR_MS, YEAR_MS)).isZero();
        assertThat(sweep(5, YEAR_MS + 10 * MINUTE_MS, YEAR_MS + 10 * MINUTE_MS)).isEqualTo(5);
    }

    @Test
    void aRetentionThatKeepsGrowingTakesBoundedMemory() {
        for (long step = 1, now = 0; step < 400; step++, now += now / 50 + MINUTE_MS) {
            ages.count(step, now / 8, now * 1_000_000, now);
        }
        assertThat(ages.heapBytes()).isLessThan(1000);
    }

    private long sweep(long end, long monotonicMs, long wallMs) {
        ages.count(end, HOUR_MS, monotonicMs * 1_000_000, wallMs);
        return ages.expire(HOUR_MS);
    }
}
