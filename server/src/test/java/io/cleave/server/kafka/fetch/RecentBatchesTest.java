package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.List;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
    private static final long HASH = 7;
    private static final long LIFE = 3;
    private static final int BYTES = 1000;

    private final RecentBatches recent = new RecentBatches(10 * BYTES);
    private long now;

    @Test
    void aReaderGetsExactlyTheBatchesUpToTheEndThatItWasShown() {
        add(10, 12, 14, 16);

        assertThat(between(12, 16)).containsExactly(12L, 14L);
        assertThat(between(10, 18)).containsExactly(10L, 12L, 14L, 16L);
    }

    @Test
    void itGetsOnlyWholeBatchesThatLeadUpToThatEnd() {
        add(10, 12, 14);

        assertThat(between(8, 14)).as("before the first").containsExactly(10L, 12L);
        assertThat(between(11, 14)).as("from within a batch").containsExactly(12L);
        assertThat(between(10, 13)).as("to within a batch").isEmpty();
        assertThat(between(10, 18)).as("beyond the last").isEmpty();
        assertThat(recent.lastOf(HASH, LIFE, 10, 16, 3 * BYTES - 1, now)).hasSize(2);
        assertThat(recent.lastOf(HASH, LIFE + 1, 10, 16, Integer.MAX_VALUE, now))
                .isEmpty();
    }

    @Test
    void whatIsLeftToTheLogLeavesNoGapInAnAnswer() {
        add(0);
        recent.add(HASH, LIFE, 2, 2, ByteBuffer.allocate(RecentBatches.MAX_BATCH_BYTES + 1), now);
        add(4);
        recent.add(
                HASH,
                LIFE,
                6,
                2,
                ByteBuffer.allocate(BYTES).putShort(Batches.ATTRIBUTES, (short) Batches.TRANSACTIONAL_BIT),
                now);
        add(8);

        assertThat(between(0, 10)).containsExactly(8L);
        assertThat(between(0, 6)).isEmpty();
        assertThat(between(8, 10)).containsExactly(8L);
    }

    @Test
    void aTopicOfTheSameNameDoesNotContinueTheDeletedOne() {
        recent.add(HASH, LIFE - 1, 0, 2, ByteBuffer.allocate(BYTES), now);
        add(2);

        assertThat(between(0, 4)).containsExactly(2L);
    }

    @Test
    void theOldestGoWhenTheyTakeTooMuchOrAreTooOld() {
        add(0, 2, 4, 6, 8, 10, 12, 14, 16, 18);
        assertThat(between(2, 6)).containsExactly(4L);
        assertThat(between(4, 8)).containsExactly(4L, 6L);

        now += RecentBatches.MAX_AGE_NANOS + 1;
        assertThat(between(18, 20)).isEmpty();
    }

    private void add(long... offsets) {
        for (long offset : offsets) {
            recent.add(HASH, LIFE, offset, 2, ByteBuffer.allocate(BYTES), now);
        }
    }

    private List<Long> between(long from, long to) {
        return recent.lastOf(HASH, LIFE, from, to, Integer.MAX_VALUE, now).stream()
                .map(batch -> batch.offset)
                .toList();
    }
}
