package io.cleave.core.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import java.nio.ByteBuffer;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class OwnLogTest implements Clock, Logs.Writer {
    private long nanos;
    private final OwnLog log = new OwnLog(1, this, this, Duration.ofMillis(5));

    @Test
    void aLogIsStalledOnlySinceItLastMadeProgress() {
        nanos = 1000;
        log.cut();
        log.cut();
        nanos = 1900;
        assertThat(log.stalledNanos()).isEqualTo(900);

        log.durable(1);
        nanos = 2000;
        assertThat(log.stalledNanos()).isEqualTo(100);

        log.durable(2);
        assertThat(log.stalledNanos()).isZero();
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    @Override
    public void append(ByteBuffer entry) {}

    @Override
    public void checkpointed(long replayFrom) {}

    @Override
    public void abandon() {}
}
