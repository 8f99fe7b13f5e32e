package io.cleave.server.admin.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LastAttemptTest {
    @Test
    void aTimeoutNamesTheEarlierReasonAndARefusalStaysAsItIs() {
        AdminException reason = AdminException.unavailable("a node may still serve");
        AdminException refusal = AdminException.invalid("no such family");

        assertThat(AdminException.unavailable("timed out").after(reason))
                .hasMessage("timed out (the attempt before: a node may still serve)");
        assertThat(reason.after(reason)).hasMessage("a node may still serve");
        assertThat(refusal.after(reason)).isSameAs(refusal);
    }
}
