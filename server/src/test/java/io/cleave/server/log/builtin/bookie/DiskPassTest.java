package io.cleave.server.log.builtin.bookie;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.PackTiers;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.chain.Ledger;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskPassTest {
    private static final long LOG = Ledger.id(1, 0, PackTiers.NONE, 0);
    private static final long PACK = Ledger.id(1, 0, 7, 0);
    private static final int RECORD_BYTES = 12_000;
    private static final int RECORDS = 8;

    @TempDir
    Path root;

    @Test
    void anEntryOfAPackIsReadWholeOnlyIfOverHalfOfItIsWanted() throws Exception {
        assertThat(isReadWhole(PACK, 3, RECORD_BYTES)).isFalse();
        assertThat(isReadWhole(PACK, 5, RECORD_BYTES)).isTrue();
        assertThat(isReadWhole(LOG, 1, RECORD_BYTES)).isTrue();
    }

    @Test
    void aWrongGuessAtTheSizeChangesNoRecord() throws Exception {
        assertThat(isReadWhole(PACK, RECORDS, 1)).isFalse();
        assertThat(isReadWhole(PACK, RECORDS, 5000)).isFalse();
        assertThat(isReadWhole(PACK, 1, 3 * RECORD_BYTES)).isFalse();
        assertThat(isReadWhole(PACK, 1, Integer.MAX_VALUE)).isTrue();
    }

    /** Orders so many of an entry's last records, and checks them. */
    private boolean isReadWhole(long ledgerId, int count, int expectedBytes) throws Exception {
        byte[] payload = new byte[RECORDS * RECORD_BYTES];
        new Random(1).nextBytes(payload);
        IntStream.range(0, RECORDS)
                .forEach(i -> ByteBuffer.wrap(payload).putInt(i * RECORD_BYTES, RECORD_BYTES - Integer.BYTES));
        Path folder = root.resolve(ledgerId + "-" + count + "-" + expectedBytes);
        EntryCache cache = new EntryCache(32 << 20);
        try (EntryStore store = EntryStore.open(folder, UnpooledByteBufAllocator.DEFAULT, 1 << 20)) {
            ByteBuf entry = Envelope.stored(ledgerId).wrapFlat(0, Unpooled.wrappedBuffer(payload));
            assertThat(store.offer(entry, () -> {}) && store.awaitStored(1)).isTrue();
            entry.release();
            RecordCutter cutter = new RecordCutter(store, 1 << 20);
            try (Prefetcher prefetcher = new Prefetcher(store, cutter, cache, 1)) {
                var parts = new DiskPass.Parts(store, cutter, cache, prefetcher, Runnable::run);
                assertThat(deliver(parts, lastRecords(ledgerId, count, expectedBytes)))
                        .succeedsWithin(Duration.ofSeconds(60))
                        .isEqualTo(ByteBuffer.wrap(payload, (RECORDS - count) * RECORD_BYTES, count * RECORD_BYTES));
            }
        }
        return cache.sizeOf(new EntryKey(ledgerId, 0)) >= 0;
    }

    private static RecordOrder lastRecords(long ledgerId, int count, int expectedBytes) {
        return new RecordOrder(
                IntStream.range(0, count).mapToLong(i -> ledgerId).toArray(),
                IntStream.range(RECORDS - count, RECORDS)
                        .mapToLong(i -> EntryIds.record(0, i * RECORD_BYTES))
                        .toArray(),
                count,
                expectedBytes);
    }

    /** Gives the records as an entry holds them. */
    private static CompletableFuture<ByteBuffer> deliver(DiskPass.Parts parts, RecordOrder order) {
        ByteBuffer records = ByteBuffer.allocate(RECORDS * RECORD_BYTES);
        CompletableFuture<ByteBuffer> all = new CompletableFuture<>();
        RecordOrder.Delivery delivery = new RecordOrder.Delivery() {
            @Override
            public boolean record(ByteBuffer record) {
                records.putInt(record.remaining()).put(record);
                return true;
            }

            @Override
            public void ended(RecordOrder.End end) {
                all.complete(records.flip());
            }
        };
        new DiskPass(parts, order, delivery, () -> {}).run();
        return all;
    }
}
