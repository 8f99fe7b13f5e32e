package io.cleave.core.log;

import java.nio.ByteBuffer;

/**
 * The replicated logs, one for each incarnation. A log is a sequence of entries numbered from 0. Which ledgers and
 * bookies hold them is nobody else's business, so an entry's number is known before it is written and never changes.
 */
public interface Logs extends LogReader, LogEnds {
    /** Starts a new incarnation's log. It takes entries at once, and writes them when it can. */
    Writer open(long logId, Listener listener);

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
