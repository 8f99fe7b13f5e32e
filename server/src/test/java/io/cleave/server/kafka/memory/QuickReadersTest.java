package io.cleave.server.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.fetch.Appetite;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Slow readers have filled the memory for responses. */
class QuickReadersTest {
    private static final int MIB = 1 << 20;

    private final MemoryPool responses = new MemoryPool(16 * MIB);
    private final Appetite appetite = new Appetite(2 * MIB);

    @Test
    void quickOnesPassThemWithinAQuarterMore() {
        responses.charge(16 * MIB);
        assertThat(responses.take(MIB, () -> {})).isFalse();

        MemoryPool aside = responses.forQuickReader();
        assertThat(aside.take(4 * MIB, () -> {})).isTrue();
        boolean[] granted = {false};
        assertThat(responses.forQuickReader().take(MIB, () -> granted[0] = true))
                .isFalse();
        aside.giveBack(4 * MIB);
        assertThat(granted[0]).isTrue();
    }

    @Test
    void notOnceThoseWhoSeemedQuickHaveStalledToo() {
        responses.charge(20 * MIB);

        assertThat(responses.forQuickReader().take(MIB, () -> {})).isFalse();
    }

    @Test
    void aQuickOneSoonHasWholeResponses() {
        assertThat(bytesAfterFourFetches(100 * MIB)).isEqualTo(2 * MIB);
        assertThat(appetite.isProvedQuick(TimeUnit.MILLISECONDS.toNanos(20))).isTrue();
    }

    @Test
    void aSlowOneNeverDoes() {
        assertThat(bytesAfterFourFetches(50_000)).isEqualTo(64 << 10);
        assertThat(appetite.isProvedQuick(TimeUnit.SECONDS.toNanos(1))).isFalse();
    }

    /** Each is answered at time 0. */
    private long bytesAfterFourFetches(long bytesPerSecond) {
        long bytes = appetite.bytesWhenShort(0);
        for (int fetch = 1; fetch < 4; fetch++) {
            appetite.answered(bytes, true, 0);
            bytes = appetite.bytesWhenShort(TimeUnit.SECONDS.toNanos(bytes) / bytesPerSecond);
        }
        return bytes;
    }
}
