package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SlowNodeTest {
    private final Writer writer = new Writer(Duration.ofSeconds(10));

    @Test
    void aWellFilledRequestDoesNotWaitOutTheLongerGap() {
        for (int i = 0; i < 20; i++) {
            writer.append("a");
            writer.pass(Duration.ofMillis(100));
            writer.network.roundTrip(0);
        }
        writer.append("a");
        int before = writer.network.requestsSent();
        for (int i = 1; i < RequestWindow.MIN_TOPICS; i++) {
            writer.append("topic-" + i);
        }
        assertThat(writer.network.requestsSent()).isEqualTo(before);

        writer.append("last");
        assertThat(writer.network.requestsSent()).isEqualTo(before + 1);
    }
}
