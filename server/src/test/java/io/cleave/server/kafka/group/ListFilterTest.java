package io.cleave.server.kafka.group;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListFilterTest {
    @Test
    void theFilterIsReadOnceForEachStateAndNotForEachGroup() {
        AtomicInteger reads = new AtomicInteger();
        ListFilter filter = new ListFilter(Lists.transform(List.of("dead", "stable"), state -> {
            reads.incrementAndGet();
            return state;
        }));

        for (int group = 0; group < 100; group++) {
            assertThat(filter.passes("Stable")).isTrue();
            assertThat(filter.passes("Empty")).isFalse();
        }

        assertThat(reads).hasValue(4);
    }
}
