package io.cleave.core.log;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The replicated logs, one for each incarnation. A log is a sequence of entries numbered from 0. Which ledgers and
 * bookies hold them is nobody else's business, so an entry's number is known before it is written and never changes.
 */
public interface Logs extends LogReader {
    /** Starts a new incarnation's log. It takes entries at once, and writes them when it can. */
    Writer open(long logId, Listener listener);

    /**
     * Fences an evicted incarnation's log and fixes its end. Every entry reported durable lies before that end. Any
     * number of callers may do this at once or again, and all get the same answer. It fails, saying what it is waiting
     * for, if too few trustworthy copies are reachable; the caller tries again.
     *
     * @return the number of entries, 0 if the log was never written
     */
    CompletableFuture<Long> close(long logId);

    /**
     * A number of entries that are surely durable, found without disturbing the writer. However the log is closed, it
     * will have these. The number is usually a few short of the truth, and may be far short.
     */
    CompletableFuture<Long> knownDurable(long logId);

    /** Used by one thread. */
    interface Writer {
        /** Copies the next entry and returns at once. It is retried until it is durable or the log is closed. */
        void append(ByteBuffer entry);

        /** No heir will replay anything before this entry, so what lies there may go once it is old enough. */
        void checkpointed(long replayFrom);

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
    }
}
