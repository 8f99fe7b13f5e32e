package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class RelayAllowanceTest implements Clock {
    private long nanos;

    @Test
    void largeLotsTakeTurnsAndNeverKeepASmallOneBack() {
        RelayAllowance allowance = new RelayAllowance(this);

        assertThat(allowance.admits(6 << 20)).isFalse();
        assertThat(allowance.admits(3 << 20)).isTrue();
        assertThat(allowance.admits(3 << 20)).isFalse();
        assertThat(allowance.admits(128 << 10)).isTrue();
        nanos += Duration.ofMillis(100).toNanos();
        assertThat(allowance.admits(3 << 20)).isTrue();
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
