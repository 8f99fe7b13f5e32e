package io.cleave.server.log.builtin.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class FreshEntriesTest {
    private static final long LEDGER = 7;
    private static final int MAX_BYTES = 1000;

    private final UnpooledByteBufAllocator memory = new UnpooledByteBufAllocator(true);
    private long nanos;
    private final FreshEntries fresh = new FreshEntries(memory, MAX_BYTES, () -> nanos);

    @AfterEach
    void allMemoryIsGivenBack() {
        fresh.close();
        assertThat(memory.metric().usedDirectMemory()).isZero();
    }

    @Test
    void aLedgerIsKeptOnlyWhileItIsFollowed() {
        fresh.stored(entry(0));
        assertThat(read(0, 1)).isEmpty();

        LongStream.of(1, 2, 2, 4).forEach(id -> fresh.stored(entry(id)));
        assertThat(read(1, 4)).containsExactly(1L, 2L);

        nanos += FreshEntries.FOLLOWED_NANOS;
        fresh.stored(entry(5));
        assertThat(read(5, 1)).isEmpty();
        assertThat(memory.metric().usedDirectMemory()).isZero();
    }

    @Test
    void everyFollowerGetsAnEntryUntilItIsStale() {
        read(0, 1);
        fresh.stored(entry(0));
        assertThat(List.of(read(0, 1), read(0, 1), read(0, 1))).containsOnly(List.of(0L));

        nanos += FreshEntries.KEPT_NANOS;
        fresh.stored(entry(1));
        assertThat(read(0, 1)).isEmpty();
        assertThat(read(1, 1)).containsExactly(1L);
    }

    @Test
    void theOldestEntriesMakeRoom() {
        read(0, 1);
        LongStream.range(0, 500).forEach(id -> fresh.stored(entry(id)));

        assertThat(memory.metric().usedDirectMemory()).isLessThanOrEqualTo(MAX_BYTES);
        assertThat(read(0, 1)).isEmpty();
        assertThat(read(498, 2)).containsExactly(498L, 499L);
    }

    @Test
    void anEntryThatWasDamagedOnItsWayIsNotDelivered() {
        read(0, 1);
        ByteBuf damaged = entry(0);
        fresh.stored(damaged.setByte(damaged.writerIndex() - 1, 9));

        assertThat(read(0, 1)).isEmpty();
    }

    private static ByteBuf entry(long id) {
        return Envelope.stored(LEDGER).wrapFlat(id, Unpooled.copyLong(id));
    }

    private List<Long> read(long first, int count) {
        List<Long> payloads = new ArrayList<>();
        fresh.serve(
                RecordOrder.forEntries(LEDGER, first, count),
                new RecordOrder.Delivery() {
                    @Override
                    public boolean record(ByteBuffer entry) {
                        return payloads.add(entry.getLong());
                    }

                    @Override
                    public void ended(RecordOrder.End end) {
                        assertThat(end == RecordOrder.End.ENOUGH).isEqualTo(payloads.size() == count);
                    }
                },
                key -> RecordOrder.End.LACKING);
        return payloads;
    }
}
