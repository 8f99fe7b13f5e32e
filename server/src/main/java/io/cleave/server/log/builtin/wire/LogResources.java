package io.cleave.server.log.builtin.wire;

import io.cleave.server.config.Allowance;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;

/**
 * The memory and threads that the log may use in one process.
 *
 * @param windowBytes how much may be on its way to one bookie
 * @param tailBytes how much of its own acknowledged log a node keeps, for live readers and for a bookie that lags
 * @param unsyncedBytes how much may wait for a bookie's disk
 * @param checksumBytes how much heap a bookie may spend on {@code EntryBlocks}
 * @param cacheBytes how much of its disk a bookie keeps for readers, off the heap. It is taken only as readers need it.
 */
public record LogResources(
        int windowBytes,
        int tailBytes,
        int readsInFlight,
        int unsyncedBytes,
        int checksumBytes,
        long cacheBytes,
        int threads,
        int chunkOrder) {

    private static final int MB = 1 << 20;
    private static final int PAGE_BYTES = 8192;
    private static final LogResources SMALL = new LogResources(4 * MB, 4 * MB, 64, 8 * MB, 4 * MB, 16 * MB, 1, 7);

    public static LogResources of(Config config) {
        return config.flag(Setting.SMALL) ? SMALL : of(Allowance.ofThisProcess());
    }

    /** What serves readers grows with it. A node writes one log however large it is, so what serves that doesn't. */
    public static LogResources of(Allowance allowance) {
        int shares = allowance.shares();
        return new LogResources(
                16 * MB,
                64 * MB,
                256,
                64 * MB,
                shares * 32 * MB,
                shares * 256L * MB,
                Math.max(2, allowance.threads()),
                9);
    }

    /** How much may wait to be sent to other nodes' readers. */
    public int unsentRecordBytes() {
        return 4 * windowBytes;
    }

    /** How much heap a node may spend on nodes of topics' indexes that it has read. */
    public int indexNodeBytes() {
        return checksumBytes;
    }

    /** What a full tail takes of a pool, which rounds sizes up and leaves gaps. */
    public int tailPoolBytes() {
        return tailBytes + tailBytes / 8 * 3;
    }

    /** Off-heap, with one arena: buffers are few and large, and each further arena keeps chunks of its own. */
    public ByteBufAllocator newAllocator() {
        return new PooledByteBufAllocator(true, 1, 1, PAGE_BYTES, chunkOrder, 0, 0, false);
    }
}
