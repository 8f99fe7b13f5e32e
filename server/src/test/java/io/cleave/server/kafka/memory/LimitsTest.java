package io.cleave.server.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.config.Allowance;
import io.cleave.server.log.builtin.wire.LogResources;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LimitsTest {
    private static final long GIB = 1 << 30;

    @Test
    void theShippedOptionsGiveTheDocumentedLimits() {
        assertThat(Limits.of(Allowance.USUAL)).isEqualTo(new Limits(2, 8192, 64 << 20, 128 << 20, 2 << 20, 1_000_000));
        assertThat(LogResources.of(Allowance.USUAL).cacheBytes()).isEqualTo(256 << 20);
    }

    @ParameterizedTest
    @CsvSource({
        // cores, heap, direct memory, descriptors; threads, connections, cache in MiB
        "1, 1, 2, 1024, 1, 8192, 256",
        "32, 16, 2, 65536, 8, 8192, 256",
        "32, 4, 8, 65536, 8, 8192, 256",
        "32, 16, 8, 65536, 8, 32768, 1024",
        "32, 16, 8, 20000, 8, 10000, 1024",
        "192, 512, 256, 1000000, 16, 65536, 2048"
    })
    void theyGrowWithWhateverIsShortest(
            int cores, int heapGib, int directGib, int descriptors, int threads, int connections, long cacheMib) {
        Allowance allowance = new Allowance(cores, heapGib * GIB, directGib * GIB, descriptors);
        Limits limits = Limits.of(allowance);

        assertThat(limits.threads()).isEqualTo(threads);
        assertThat(limits.connections()).isEqualTo(connections);
        assertThat(limits.responseBytes()).isEqualTo(2 * limits.requestBytes()).isPositive();
        assertThat(LogResources.of(allowance).cacheBytes()).isEqualTo(cacheMib << 20);
    }
}
