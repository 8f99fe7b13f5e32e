package io.cleave.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A real log behind a link of some capacity and delay. Appends wait in order while it is crowded. All times are the model's. */
class WriteWindowTest implements Clock, Logs.Writer {
    private static final long MS = 1_000_000;
    private static final long STEP = MS / 4;
    private static final byte[] APPEND = new byte[1000];

    private record Sent(long atNanos, long durableAtNanos) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final OwnLog log = new OwnLog(1, this, this, Duration.ofMillis(5));
    private final Queue<Long> waitingSince = new ArrayDeque<>();
    private final Queue<Sent> sent = new ArrayDeque<>();
    private double offeredMbPerSecond = 20;
    private double linkMbPerSecond = 200;
    private LongSupplier delayNanos = () -> MS;
    private long now;
    private long linkFreeAt;
    private long lastDurableAt;
    private long durable;
    private double due;

    // Of the last run.
    private long longestWriteMs;
    private long longestHeldMs;
    private double storedMbPerSecond;

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 38})
    void aLinkThatIsALittleTooSlowStaysFullAndHasNoLongQueue(int delayMs) {
        delayNanos = () -> delayMs * MS;
        run(2000);
        linkMbPerSecond = 18.6;
        run(20_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.94 * linkMbPerSecond);
        assertThat(longestWriteMs).isLessThan(70 + 4 * delayMs);
        assertThat(longestHeldMs).isGreaterThan(1000);

        linkMbPerSecond = 200;
        run(1000);
        assertThat(waitingSince).isEmpty();
    }

    @Test
    void aLinkThatLosesMostOfItsSpeedHasItsQueueCutWithinTwoSeconds() {
        run(2000);
        linkMbPerSecond = 5;
        run(2000);
        run(10_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.97 * linkMbPerSecond);
        assertThat(longestWriteMs).isLessThan(130);
    }

    @Test
    void soHasOneOnWhichAFullEntryTakesATenthOfASecond() {
        offeredMbPerSecond = 2.3;
        run(2000);
        linkMbPerSecond = 2;
        run(3000);
        run(10_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.97 * linkMbPerSecond);
        assertThat(longestWriteMs).isLessThan(70);
    }

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 300})
    void disksThatSuddenlyAnswerLateHoldAppendsBackOnlyForOneWrite(int delayMs) {
        run(2000);
        delayNanos = () -> delayMs * MS;
        run(20_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.97 * offeredMbPerSecond);
        assertThat(longestHeldMs).isLessThan(delayMs + 5);
    }

    @Test
    void soDoDisksThatSlowDownByDegrees() {
        delayNanos = () -> now / 100;
        run(20_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.97 * offeredMbPerSecond);
        assertThat(longestHeldMs).isLessThan(200);
    }

    @Test
    void disksThatAnswerAtRandomHoldNothingBack() {
        delayNanos = () -> random.nextInt(4) == 0 ? random.nextLong(60 * MS) : 3 * MS;
        run(20_000);

        assertThat(storedMbPerSecond).isGreaterThan(0.99 * offeredMbPerSecond);
        assertThat(longestHeldMs).isZero();
    }

    @Test
    void aQuietLogThatIsFarFromItsDisksTakesAHotPartition() {
        delayNanos = () -> 20 * MS;
        offeredMbPerSecond = 0.25;
        run(2000);
        offeredMbPerSecond = 20;
        run(2000);

        assertThat(longestHeldMs).isZero();
    }

    private void run(long millis) {
        longestWriteMs = 0;
        longestHeldMs = 0;
        long before = log.bytesAdded();
        for (long end = now + millis * MS; now < end; now += STEP) {
            while (!sent.isEmpty() && sent.element().durableAtNanos() <= now) {
                longestWriteMs = Math.max(longestWriteMs, (now - sent.remove().atNanos()) / MS);
                log.durable(++durable);
            }
            for (due += offeredMbPerSecond * STEP / MS; due >= 1; due--) {
                waitingSince.add(now);
            }
            while (!waitingSince.isEmpty() && !log.isFull() && !log.isCrowded(now)) {
                longestHeldMs = Math.max(longestHeldMs, (now - waitingSince.remove()) / MS);
                log.begin(RecordKind.APPEND).raw(APPEND, 0, APPEND.length);
                log.end();
                log.appendsWait(1);
            }
            if (log.isFull() || log.dueAtNanos() <= now) {
                log.flushEntry();
            }
        }
        storedMbPerSecond = (log.bytesAdded() - before) / 1e3 / millis;
    }

    @Override
    public void append(ByteBuffer entry) {
        linkFreeAt = Math.max(now, linkFreeAt) + (long) (entry.remaining() * 1e3 / linkMbPerSecond);
        lastDurableAt = Math.max(lastDurableAt, linkFreeAt + delayNanos.getAsLong());
        sent.add(new Sent(now, lastDurableAt));
    }

    @Override
    public void checkpointed(long replayFrom) {}

    @Override
    public void abandon() {}

    @Override
    public long nanos() {
        return now;
    }

    @Override
    public long wallMillis() {
        return now / MS;
    }
}
