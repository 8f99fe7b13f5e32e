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

    private final long commonBytes;
    private final long reserveBytes;
    private final Map<String, Long> byFamily = new HashMap<>();
    private long totalBytes;

    public HeapShares(long commonBytes, long reserveBytes) {
        this.commonBytes = commonBytes;
        this.reserveBytes = reserveBytes;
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
        return totalBytes < commonBytes
                || byFamily.getOrDefault(family, 0L) * PARTS_OF_RESERVE < commonBytes + reserveBytes - totalBytes;
    }

    /** Whether half of the reserve is gone. */
    public boolean isShort() {
        return totalBytes >= commonBytes + reserveBytes / 2;
    }
}
