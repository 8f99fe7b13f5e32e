package io.cleave.server.log.builtin.disk.io;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PreallocationTest {
    private static final long QUICK_NANOS = 200_000;
    private static final long SLOW_NANOS = 2_000_000;

    private final Preallocation preallocation = new Preallocation();
    private long overwritingNanos = QUICK_NANOS;

    @Test
    void smallWritesGetZerosOnAnyDisk() {
        write(100, 4_096, QUICK_NANOS);

        assertThat(preallocation.bytesAhead()).isGreaterThan(16 * 4_096);
    }

    @Test
    void largerOnesGetNoneWhileLengtheningIsMostlyQuick() {
        for (int stall = 0; stall < 10; stall++) {
            write(20, 120_000, QUICK_NANOS);
            write(10, 120_000, SLOW_NANOS);
        }

        assertThat(preallocation.bytesAhead()).isZero();
    }

    @Test
    void aQuickDiskIsForgivenASlowSpellButNotALastingChange() {
        write(5_000, 120_000, QUICK_NANOS);
        write(500, 120_000, SLOW_NANOS);
        assertThat(preallocation.bytesAhead()).isZero();

        write(1_000, 120_000, SLOW_NANOS);
        assertThat(preallocation.bytesAhead()).isPositive();
    }

    @Test
    void whereItIsSlowTheyGetZerosUntilTheDiskIsBusy() {
        write(60, 120_000, SLOW_NANOS);
        assertThat(preallocation.bytesAhead()).isPositive();

        write(100, 300_000, SLOW_NANOS);
        assertThat(preallocation.bytesAhead()).isZero();
    }

    @Test
    void aDiskThatIsSlowEitherWayGetsNone() {
        overwritingNanos = SLOW_NANOS * 2 / 3;
        write(5_000, 120_000, SLOW_NANOS);
        assertThat(preallocation.bytesAhead()).isZero();
    }

    private void write(int times, int bytes, long lengtheningNanos) {
        for (int i = 0; i < times; i++) {
            preallocation.wrote(bytes);
            if (preallocation.bytesAhead() == 0) {
                preallocation.lengthenedIn(lengtheningNanos);
            } else {
                preallocation.overwroteIn(overwritingNanos);
            }
        }
    }
}
