package io.cleave.core.quota;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.cleave.core.protocol.Quotas;
import io.cleave.core.ring.Address;
import java.util.List;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class WriteLimiterTest {
    private static final long RATE = 1 << 16;
    private static final long SECOND = 1_000_000_000;

    private final WriteLimiter limiter = new WriteLimiter("tenant");

    WriteLimiterTest() {
        limiter.setQuota(RATE, 0);
    }

    @Test
    void changesToTopicsWaitForTheirOwnWritesAndHoldUpNoGroup() {
        assertThat(limiter.chargeTopics(WriteLimiter.TOPICS_BURST_BYTES + 2 * RATE, 0))
                .isEqualTo(SECOND);
        assertThat(limiter.chargeGroups(RATE, 0)).isZero();
    }

    @Test
    void whatGroupsWriteIsReported() {
        assertThat(limiter.chargeGroups(3 * RATE, 0)).isZero();

        assertThat(limiter.report(0)).isEqualTo(new Quotas.RateUsage("tenant", false, 3 * RATE, false));
    }

    @Test
    void appendsAreHeldToTheShare() {
        limiter.setShare(RATE / 2, 0);

        assertThat(limiter.chargeAppends(RATE, 0)).isEqualTo(SECOND);
    }

    @Test
    void whatGroupsWriteAtOneNodeIsTakenFromTheAppendsOfAllNodesAlike() {
        List<WriteLimiter> nodes = List.of(limiter, new WriteLimiter("tenant"), new WriteLimiter("tenant"));
        nodes.forEach(node -> node.setQuota(RATE, 0));
        RateAllocator leaseHolder = new RateAllocator(RATE, 0);
        long[] appended = new long[nodes.size()];

        for (long now = 0; now < 200 * SECOND; now += SECOND / 100) {
            limiter.chargeGroups(RATE * 6 / 10 / 100, now);
            for (int id = 0; id < nodes.size(); id++) {
                WriteLimiter node = nodes.get(id);
                while (node.chargeAppends(0, now) == 0) {
                    node.chargeAppends(100, now);
                    appended[id] += now < 100 * SECOND ? 0 : 100;
                }
                if (now % Quotas.REPORT_INTERVAL.toNanos() == 0) {
                    Quotas.RateUsage usage = Objects.requireNonNull(node.report(now));
                    node.setShare(leaseHolder.report(new Address("node", 1 + id), usage, now), now);
                }
            }
        }

        for (long bytes : appended) {
            assertThat(bytes / 100).isCloseTo(RATE * 4 / 10 / 3, withinPercentage(2));
        }
    }

    @Test
    void groupsWaitForTheirOwnWritesAtTheWholeRateAndNotForAppends() {
        limiter.chargeAppends(1000 * RATE, 0);
        assertThat(limiter.chargeGroups(WriteLimiter.GROUPS_BURST_BYTES + RATE, 0))
                .isZero();

        limiter.setShare(RATE / 2, 0);

        assertThat(limiter.chargeGroups(RATE, 0)).isEqualTo(SECOND);
    }
}
