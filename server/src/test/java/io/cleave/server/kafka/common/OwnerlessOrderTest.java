package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.Outcome;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

class OwnerlessOrderTest {
    @Test
    void anAdminCallThatFindsNoOwnerGetsTheOneErrorThatConnectAndStreamsRetry() {
        assertThat(Refusal.ofOrder(Outcome.NOT_OWNER)).extracting("error").isEqualTo(Errors.REQUEST_TIMED_OUT);
    }
}
