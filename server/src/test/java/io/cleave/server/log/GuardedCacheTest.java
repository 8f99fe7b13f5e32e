package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledHeapByteBuf;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.bookkeeper.bookie.storage.ldb.WriteCache;
import org.junit.jupiter.api.Test;

class GuardedCacheTest {
    private final CompletableFuture<Void> asleep = new CompletableFuture<>();
    private final CompletableFuture<Void> woken = new CompletableFuture<>();

    @Test
    void aWriterThatSleepsThroughAFlushLeavesNoGarbage() throws Exception {
        try (WriteCache cache = new GuardedCache(ByteBufAllocator.DEFAULT, 4096)) {
            Thread writer = new Thread(() -> cache.put(1, 1, sleepyEntry()));
            Thread flusher = new Thread(cache::clear);
            writer.start();
            asleep.join();
            flusher.start();
            LogCluster.eventually().until(() -> flusher.getState() == Thread.State.WAITING || !flusher.isAlive());
            woken.complete(null);
            writer.join();
            flusher.join();

            cache.put(2, 2, Unpooled.copyLong(2));

            Map<Long, Long> flushed = new HashMap<>();
            cache.forEach((ledger, id, entry) -> flushed.put(id, entry.getLong(entry.readerIndex())));
            assertThat(flushed)
                    .containsKey(2L)
                    .allSatisfy((id, bytes) -> assertThat(bytes).isEqualTo(id));
        }
    }

    /** The cache asks where the entry begins once it has claimed room for it. */
    private ByteBuf sleepyEntry() {
        return new UnpooledHeapByteBuf(ByteBufAllocator.DEFAULT, Long.BYTES, Long.BYTES) {
            @Override
            public int readerIndex() {
                asleep.complete(null);
                woken.join();
                return super.readerIndex();
            }
        }.writeLong(1);
    }
}
