package io.cleave.core.node.courier;

import java.util.HashMap;
import java.util.Map;

/**
 * Memory that several families share. One that waits for an unreachable node fills all of the common part, so there is a reserve
 * as well, for those that hold little.
 */
public final class HeapShares {
    /** A family may go on while it holds less than one such part of what is left of the reserve. */
    private static final int PARTS_OF_RESERVE = 16;

    private static final long FEEDS_RESERVE_BYTES = 16 << 20;
    private static final long ASSURED_BYTES_OF_A_FEED = 256 << 10;

    private final long commonBytes;
    private final long reserveBytes;
    private final long assuredBytes;
    private final Map<String, Long> byFamily = new HashMap<>();
    private long totalBytes;

    private HeapShares(long commonBytes, long reserveBytes, long assuredBytes) {
        this.commonBytes = commonBytes;
        this.reserveBytes = reserveBytes;
        this.assuredBytes = assuredBytes;
    }

    /** Any tenant can create carriers, so none is assured of anything. */
    public static HeapShares ofCarriers(long commonBytes, long reserveBytes) {
        return new HeapShares(commonBytes, reserveBytes, 0);
    }

    /** Only operators declare feeds, and a cluster has few. So each can be assured of a little, however much the others hold. */
    public static HeapShares ofFeeds(long commonBytes) {
        return new HeapShares(commonBytes, FEEDS_RESERVE_BYTES, ASSURED_BYTES_OF_A_FEED);
    }

    public void clear() {
        byFamily.clear();
        totalBytes = 0;
    }

    /** @param family the name of its carrier or its feed */
    public void add(String family, long bytes) {
        byFamily.merge(family, bytes, Long::sum);
        totalBytes += bytes;
    }

    public boolean hasRoomFor(String family) {
        if (totalBytes < commonBytes) {
            return true;
        }
        long held = byFamily.getOrDefault(family, 0L);
        return held < assuredBytes || held * PARTS_OF_RESERVE < commonBytes + reserveBytes - totalBytes;
    }

    /** Whether half of the reserve is gone. */
    public boolean isShort() {
        return totalBytes >= commonBytes + reserveBytes / 2;
    }
}
