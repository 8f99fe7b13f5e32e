package io.cleave.server.kafka.wire;

import static io.cleave.common.PollingIoHandler.Schedule.AWAIT_SOCKETS;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.WriteClock;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ClockedReadsTest {
    private static final long MS = 1_000_000;

    private long now = System.nanoTime() + MS;
    private long cpu;
    private int connections = 1000;
    private int nodeWoken;
    private final WriteClock clock = new WriteClock(() -> nodeWoken++);
    private final ClockedReads reads = new ClockedReads(clock, () -> connections, () -> now, () -> cpu);

    @Test
    void itSleepsUntilJustBeforeTheWriteAndThenAwaitsItsSockets() {
        clock.willWriteAt(now + 5 * MS);

        assertThat(poll(0)).isEqualTo(5 * MS - ClockedReads.MIN_LEAD_NANOS);
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(AWAIT_SOCKETS);
        assertThat(nodeWoken).isZero();
    }

    @Test
    void aLogThatIsIdleOrBusyKeepsNobodyWaiting() {
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(AWAIT_SOCKETS);
        assertThat(reads.admits(now)).isFalse();

        clock.willWriteAt(now + MS / 2);
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(AWAIT_SOCKETS);
        assertThat(reads.admits(now)).isFalse();
    }

    @Test
    void aReadIsBroughtForwardButNeverPutOff() {
        clock.willWriteAt(now + 5 * MS);
        long planned = reads.nanosUntilPoll(now);

        clock.willWriteAt(now + 9 * MS);
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(planned);
        clock.willWriteAt(now + 2 * MS);
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(planned - 3 * MS);
    }

    @Test
    void theNodeWaitsForALateReadButNotForLong() {
        clock.willWriteAt(now + 5 * MS);
        assertThat(reads.nanosUntilPoll(now)).isPositive();
        assertThat(clock.readOwedUntil(now)).isEqualTo(WriteClock.NEVER);

        now += 5 * MS;
        assertThat(clock.readOwedUntil(now)).isBetween(now, now + 2 * MS);
        assertThat(clock.readOwedUntil(now + 2 * MS)).isEqualTo(WriteClock.NEVER);
        clock.wakeAfterRead();
        reads.served(3, () -> connections, now);

        assertThat(nodeWoken).isEqualTo(1);
        assertThat(clock.readOwedUntil(now)).isEqualTo(WriteClock.NEVER);
    }

    @Test
    void theAppendsOfOneReadWakeTheNodeOnceAtItsEnd() {
        assertThat(clock.holdsWake(now)).isFalse();
        assertThat(reads.nanosUntilPoll(now)).isEqualTo(AWAIT_SOCKETS);

        assertThat(clock.holdsWake(now)).isTrue();
        assertThat(clock.holdsWake(now + MS / 2)).isTrue();
        assertThat(clock.holdsWake(now + MS)).isFalse();
        reads.served(3, () -> connections, now);

        assertThat(nodeWoken).isEqualTo(1);
        assertThat(clock.holdsWake(now)).isFalse();
    }

    @Test
    void slowReadsBeginEarlier() {
        long slept = 0;
        for (int write = 0; write < 100; write++) {
            clock.willWriteAt(now + 5 * MS);
            slept = poll(MS / 2);
        }

        assertThat(5 * MS - slept).isBetween(MS * 45 / 100, MS * 55 / 100);
    }

    @Test
    void itTakesConnectionsOneAtATimeAndOnlyOfACrowd() {
        clock.willWriteAt(now + 5 * MS);
        connections = ClockedReads.MIN_CONNECTIONS - 1;
        assertThat(reads.admits(now)).isFalse();

        connections++;
        assertThat(reads.admits(now)).isTrue();
        assertThat(reads.admits(now)).isFalse();
        assertThat(reads.admits(now + ClockedReads.NANOS_PER_ARRIVAL)).isTrue();
    }

    @Test
    void theBusierItIsTheMoreItSheds() {
        assertThat(shedAfterAWindowAt(10)).isZero();
        assertThat(admitsNow()).isTrue();
        assertThat(shedAfterAWindowAt(30)).isZero();
        assertThat(admitsNow()).isFalse();
        assertThat(shedAfterAWindowAt(50)).isBetween(250L, 251L);
        assertThat(shedAfterAWindowAt(90)).isGreaterThanOrEqualTo(1000);

        now += ClockedReads.CLOSED_WHEN_FULL_NANOS;
        assertThat(admitsNow()).isTrue();
    }

    private boolean admitsNow() {
        clock.willWriteAt(now + 5 * MS);
        return reads.admits(now);
    }

    private long shedAfterAWindowAt(int percent) {
        now += ClockedReads.WINDOW_NANOS;
        cpu += ClockedReads.WINDOW_NANOS * percent / 100;
        reads.served(1, () -> connections, now);
        return IntStream.range(0, 2000).filter(each -> reads.sheds()).count();
    }

    /** Returns how long it slept first. */
    private long poll(long takesNanos) {
        long sleep = reads.nanosUntilPoll(now);
        long began = now + sleep;
        now = began + takesNanos;
        reads.served(3, () -> connections, began);
        return sleep;
    }
}
