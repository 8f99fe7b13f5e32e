package io.cleave.server.node;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ProcessCpuTest {
    @Test
    void itCountsTheCoresToWhichTheProcessIsConfined() {
        assertThat(ProcessCpu.coresAllowedBy("Name:\tjava\nCpus_allowed:\t00000100\nCpus_allowed_list:\t8\n"))
                .isOne();
        assertThat(ProcessCpu.coresAllowedBy("Cpus_allowed:\tff,80000001\n")).isEqualTo(10);
        assertThat(ProcessCpu.coresAllowedBy("Name:\tjava\n")).isEqualTo(Integer.MAX_VALUE);
    }
}
