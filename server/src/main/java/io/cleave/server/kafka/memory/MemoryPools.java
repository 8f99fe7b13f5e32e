package io.cleave.server.kafka.memory;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.security.Principal;

/**
 * A node's memory for its clients.
 *
 * @param arrived for requests that had come whole when they were admitted
 * @param arriving for those that hadn't. It is apart so that clients who stall in mid-request can't delay the first
 *     kind.
 * @param large for appends of over {@link Limits#MAX_REQUEST_BYTES}, one of which would use up the memory for all others
 * @param entries for the objects that stand for what open requests name, which are many times their bytes
 * @param toQueries well above {@code responses}, so that those who wait for that pool don't reach it
 * @param toAppends apart, so that no answer to a query can cost an append its own
 */
public record MemoryPools(
        MemoryPool arrived,
        MemoryPool arriving,
        EarlyBytes early,
        MemoryPool large,
        MemoryPool entries,
        MemoryPool responses,
        LargeResponses toQueries,
        LargeResponses toAppends,
        AppendGate appends,
        CostlyRequests costly,
        WideRequests wide,
        IdleConnections idle) {
    public static MemoryPools of(Limits limits) {
        return of(limits, new AppendGate(), WideRequests.unpaced());
    }

    /** For a request that is about to be admitted. */
    public MemoryPool forRequest(int bytes, boolean isWhole) {
        if (bytes > Limits.MAX_REQUEST_BYTES) {
            return large;
        }
        return isWhole ? arrived : arriving;
    }

    /** Returns what gives them back. If there is no room, this throws. */
    public Runnable takeEntries(long count) {
        if (count <= Limits.FREE_ENTRIES) {
            return () -> {};
        }
        if (!entries.tryTake(count * Limits.BYTES_PER_ENTRY)) {
            throw new MalformedException("there is no memory for " + count + " more topics, partitions or groups");
        }
        return () -> entries.giveBack(count * Limits.BYTES_PER_ENTRY);
    }

    public MemoryPools shareOf(Principal principal) {
        return new MemoryPools(
                arrived.shareOf(principal),
                arriving.shareOf(principal),
                early,
                large.shareOf(principal),
                entries.shareOf(principal),
                responses.shareOf(principal),
                toQueries,
                toAppends,
                appends,
                costly,
                wide,
                idle);
    }

    public static MemoryPools of(Limits limits, AppendGate appends, WideRequests wide) {
        return new MemoryPools(
                new MemoryPool(limits.requestBytes() / 2),
                new MemoryPool(limits.requestBytes() / 2),
                new EarlyBytes(limits.requestBytes() / 4),
                new MemoryPool(Math.min(limits.requestBytes(), Limits.MAX_PRODUCE_BYTES)),
                new MemoryPool(
                        Math.min(Limits.MAX_ENTRY_BYTES, Runtime.getRuntime().maxMemory() / 3)),
                new MemoryPool(limits.responseBytes()),
                new LargeResponses(2L * limits.responseBytes()),
                new LargeResponses(limits.responseBytes()),
                appends,
                new CostlyRequests(),
                wide,
                new IdleConnections());
    }
}
