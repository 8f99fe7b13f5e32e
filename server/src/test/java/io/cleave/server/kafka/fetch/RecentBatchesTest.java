package io.cleave.server.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.common.Batches;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RecentBatchesTest {
    private static final long HASH = 7;
    private static final long LIFE = 3;
    private static final int BYTES = 1000;

    private final RecentBatches recent = new RecentBatches(10 * BYTES);
    private long now;

    @Test
    void aReaderGetsTheWholeBatchesFromItsOffsetOn() {
        add(10, 12, 14);

        assertThat(from(12)).containsExactly(12L, 14L);
        assertThat(from(8)).as("before the first").containsExactly(10L, 12L, 14L);
        assertThat(from(11)).as("from within a batch").containsExactly(12L, 14L);
        assertThat(from(16)).as("beyond the last").isEmpty();
        assertThat(recent.firstFrom(HASH, LIFE + 1, 10, now)).isNull();
    }

    @Test
    void whatHasLeftIsNotContinuedWhenItReturns() {
        add(0, 2);
        recent.forget(new HashRange(HASH + 1, HASH + 9));
        assertThat(from(0)).containsExactly(0L, 2L);

        recent.forget(new HashRange(HASH, HASH));
        assertThat(from(0)).isEmpty();
        add(4);
        assertThat(from(0)).containsExactly(4L);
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

        assertThat(from(0)).containsExactly(8L);
    }

    @Test
    void aTopicOfTheSameNameDoesNotContinueTheDeletedOne() {
        recent.add(HASH, LIFE - 1, 0, 2, ByteBuffer.allocate(BYTES), now);
        add(2);

        assertThat(from(0)).containsExactly(2L);
    }

    @Test
    void theOldestGoWhenTheyTakeTooMuchOrAreTooOld() {
        for (long offset = 0; offset < 20; offset += 2) {
            add(offset);
            now += RecentBatches.OPEN_NANOS;
        }
        now -= RecentBatches.OPEN_NANOS;
        assertThat(from(0)).containsExactly(10L, 12L, 14L, 16L, 18L);

        for (long hash = 100; hash < 106; hash++) {
            recent.add(hash, LIFE, 0, 1, ByteBuffer.allocate(BYTES), now);
        }
        assertThat(from(0)).containsExactly(18L);

        now += RecentBatches.MAX_AGE_NANOS + 1;
        assertThat(from(18)).isEmpty();
    }

    private void add(long... offsets) {
        for (long offset : offsets) {
            recent.add(HASH, LIFE, offset, 2, ByteBuffer.allocate(BYTES), now);
        }
    }

    private List<Long> from(long offset) {
        return Stream.iterate(recent.firstFrom(HASH, LIFE, offset, now), Objects::nonNull, run -> run.next)
                .flatMap(run -> IntStream.range(run.firstFrom(offset), run.count())
                        .mapToObj(batch -> run.bytes.getLong(run.positionOf(batch))))
                .toList();
    }
}
