package io.cleave.server.util;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AllowedCoresTest {
    @Test
    void itCountsTheCoresToWhichTheProcessIsConfined() {
        assertThat(AllowedCores.allowedBy("Name:\tjava\nCpus_allowed:\t00000100\nCpus_allowed_list:\t8\n"))
                .isOne();
        assertThat(AllowedCores.allowedBy("Cpus_allowed:\tff,80000001\n")).isEqualTo(10);
        assertThat(AllowedCores.allowedBy("Name:\tjava\n")).isEqualTo(Integer.MAX_VALUE);
    }
}
