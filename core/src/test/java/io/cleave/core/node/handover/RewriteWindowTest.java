package io.cleave.core.node.handover;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import java.util.ArrayDeque;
import java.util.Deque;
import org.junit.jupiter.api.Test;

/** An heir writes 16 MiB of topics to a log that takes so many bytes a second, after a fixed delay. */
class RewriteWindowTest implements Clock {
    private static final long STEP_BYTES = 256 << 10;
    private static final int STEPS = 64;

    private record Write(long addedAtMs, long durableAtMs, Runnable then) {}

    private long nowMs;
    private long linkFreeAtMs;
    private long longestWaitMs;

    @Test
    void onASlowLinkNoWriteComesNearTheBookiesTimeoutAndTheLinkStaysFull() {
        rewrite(1 << 20, 5);

        assertThat(longestWaitMs).isLessThan(1000);
        assertThat(nowMs).isLessThan(17_000);
    }

    @Test
    void onAFastLinkItTakesAFewRoundTrips() {
        rewrite(Integer.MAX_VALUE, 5);

        assertThat(nowMs).isLessThanOrEqualTo(4 * 5);
    }

    @Test
    void aDistantLogIsNotWrittenOneStepAtATime() {
        rewrite(Integer.MAX_VALUE, 200);

        assertThat(nowMs).isLessThanOrEqualTo(8 * 200);
    }

    private void rewrite(long bytesPerSecond, long delayMs) {
        Deque<Write> writes = new ArrayDeque<>();
        RewriteWindow window = new RewriteWindow(
                then -> {
                    linkFreeAtMs = Math.max(nowMs, linkFreeAtMs) + 1000 * STEP_BYTES / bytesPerSecond;
                    writes.add(new Write(nowMs, linkFreeAtMs + delayMs, then));
                },
                this,
                STEP_BYTES);
        for (int left = STEPS; left > 0 || !writes.isEmpty(); ) {
            if (left > 0 && window.isOpen()) {
                left--;
                window.added(STEP_BYTES);
            } else {
                Write oldest = writes.remove();
                nowMs = oldest.durableAtMs();
                longestWaitMs = Math.max(longestWaitMs, nowMs - oldest.addedAtMs());
                oldest.then().run();
            }
        }
    }

    @Override
    public long nanos() {
        return nowMs * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return nowMs;
    }
}
