package io.cleave.core.log;

import io.cleave.core.metrics.RoundTrip;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongUnaryOperator;

/**
 * The replicated logs, one for each incarnation. A log is a sequence of entries numbered from 0. Which ledgers and
 * bookies hold them is nobody else's business, so an entry's number is known before it is written and never changes.
 */
public interface Logs extends LogReader, LogEnds {
    /** The most that any engine takes in one entry. It leaves room for headers in 4 MiB. */
    int MAX_ENTRY_BYTES = (4 << 20) - 4096;

    /** Starts a new incarnation's log. It takes entries at once, and writes them when it can. */
    Writer open(long logId, Listener listener);

    /** Of the disk on which this process keeps copies. It doesn't block. */
    default DiskUsage diskUsage() {
        return DiskUsage.UNKNOWN;
    }

    /**
     * For the next moments, moves old copies from this process's disk to the taker's. It doesn't block.
     *
     * @return false if it has lately found none that can move
     */
    default boolean shed(int taker, long lackingBytes, long roomBytes) {
        return false;
    }

    /** As {@link #firstKept}, but it knows of every drop that landed before this call, and fails if it can't find out. */
    default CompletableFuture<Long> firstKeptAfresh(long logId) {
        return firstKept(logId);
    }

    /** Gives, for an age in milliseconds, an entry below which all are known to be that old, as expiry counts ages. */
    default CompletableFuture<LongUnaryOperator> agedEntries(long logId) {
        return CompletableFuture.completedFuture(ageMs -> 0);
    }

    /** As {@link #knownDurable}, for a follower that knows of so many entries already. While the log grows, it needs no store. */
    default CompletableFuture<Long> knownDurableBeyond(long logId, long entries) {
        return knownDurable(logId);
    }

    /** Every log's id, with a number of entries that leaves out none that was durable a moment ago. It is for searches after a loss. */
    default CompletableFuture<Map<Long, Long>> durableEnds() {
        return CompletableFuture.completedFuture(Map.of());
    }

    /** Of a log that this process has just closed: whether its last entries may have gone with disks that were given up. */
    default boolean mayBeCutShort(long logId) {
        return false;
    }

    /** What this node's expiry is waiting for a round to release. It doesn't block. */
    default ExpiryWish expiryWish() {
        return ExpiryWish.NONE;
    }

    /** Covers every answer that {@link #firstKept} has given. It doesn't block. */
    default KnownStarts knownStarts() {
        return KnownStarts.NONE;
    }

    /** From now on {@link #firstKept} gives nothing earlier than these. It doesn't block. */
    default void learn(KnownStarts starts) {}

    /** Used by one thread. */
    interface Writer {
        /** Copies the next entry and returns at once. It is retried until it is durable or the log is closed. */
        void append(ByteBuffer entry);

        /** No heir will replay anything before this entry, so what lies there may go once it is old enough. */
        void checkpointed(long replayFrom);

        /** A log that can be {@linkplain Listener#full full} must. */
        default boolean canCheckOpen() {
            return false;
        }

        /**
         * Finds out, without storing anything, whether the log is still open. It is answered by {@link Listener#checked}, and
         * may be called only if it {@link #canCheckOpen}.
         */
        default void checkOpen() {
            throw new UnsupportedOperationException("this log can only be written");
        }

        /** The nodes whose bookies lack entries that are durable, and that the log's chain still counts on them for. */
        default List<Integer> laggingNodes() {
            return List.of();
        }

        /** More than this wouldn't be sent any sooner. */
        default int mostBytesUnderWay() {
            return Integer.MAX_VALUE;
        }

        /** How long each node that holds a copy has lately taken to store an entry. */
        default List<RoundTrip> copyRoundTrips() {
            return List.of();
        }

        /** These nodes are said to be slow at present, so copies should go to others. It replaces the last list. */
        default void avoid(List<Integer> slowNodes) {}

        /** Stops trying, and frees what it holds. */
        void abandon();
    }

    /** Called on any thread. */
    interface Listener {
        /**
         * The first {@code entries} entries are on two disks, and the log was not closed when the last was appended.
         */
        void durable(long entries);

        /** Somebody is closing the log. Entries not yet reported durable may or may not be in it. */
        void fenced();

        /**
         * Whether too few disks have room. A full log still makes its entries durable, in the disks' reserve, so its owner
         * must add only what a failover, a hand-over or expiry needs.
         */
        default void full(boolean full) {}

        /** The log wasn't closed when any of the first so many calls of {@link Writer#checkOpen} was made. */
        default void checked(long checks) {}

        /** The size limit would soon have to wait for a checkpoint. One that is larger than this isn't worth its room. */
        default void checkpointWanted(long maxBytes) {}
    }
}
