package io.cleave.lab.history;

import io.cleave.gateway.api.SingleBroker;

/**
 * One thing that a client did or was told. Times are by the {@link LabClock}. An append is known by its topic and its
 * {@code number}, which counts the appends to that topic and is also written in the payload.
 */
public sealed interface Entry {
    /** Numbers start at this times the load's life, so that a load that was restarted repeats none. */
    long NUMBERS_PER_LIFE = 1L << 32;

    /** Decides the file, so that all of a topic's entries are in one place, in the order in which they happened. */
    int topic();

    /** Comes before anything else about the topic. */
    record Named(int topic, String name, long hash, boolean hot) implements Entry {}

    /** @param at when the generator handed it to the client */
    record Sent(int topic, long number, int writer, int bytes, long dueAt, long at) implements Entry {}

    /**
     * One try by the client, and what that node answered.
     *
     * @param relay the node that it went through, or a negative number
     */
    record Attempted(int topic, long number, int node, int relay, Fate fate, long sentAt, long at) implements Entry {
        /** For all of a stock client's tries together. It doesn't say which node answered, and a gateway hides that. */
        public static final int UNSEEN_NODE = SingleBroker.ID;
    }

    /** The client's last word to the writer. */
    record Answered(int topic, long number, Fate fate, long offset, long at) implements Entry {}

    /** A live reader began to follow the topic. */
    record Followed(int topic, long offset) implements Entry {}

    /**
     * @param number from the payload, or {@link #FOREIGN} if that belongs to no append to this topic
     * @param intact whether the rest of the payload is what that append carried
     */
    record Read(int topic, Reader reader, long offset, long number, boolean intact, long at) implements Entry {
        public static final long FOREIGN = -1;
    }

    record Unreadable(int topic, Reader reader, String reason) implements Entry {}

    /** A node said where the topic ends. */
    record EndReported(int topic, long end, int node, long askedAt) implements Entry {}

    /** A client began to route by another ring. */
    record RingTaken(int client, long version, long at) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    /** A member of the consumer group was told that its commit is stored. */
    record Committed(int topic, long offset, long at) implements Entry {}

    /** The group's coordinator said what is committed: -1 for nothing. */
    record CommitFetched(int topic, long offset, long askedAt) implements Entry {}

    /** The first member of the group got its share in another generation. */
    record Rebalanced(int generation, long at) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    /** Where a topic ended after the traffic, whose deletion had been confirmed. */
    record Deleted(String name, long end) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    /** A transactional producer was told that a transaction is committed, or aborted it, or learned nothing. */
    record Transacted(Fate fate, long dueAt, long at) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    /** A committed reader got something else than a transactional producer had committed. */
    record Torn(String evidence) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    /** What a member of the backlog's group has read since its last such entry, and its longest waits for any record and for one topic's next. */
    record CaughtUp(int records, long gap, long topicGap, long at) implements Entry {
        @Override
        public int topic() {
            return 0;
        }
    }

    enum Fate {
        STORED,
        NOT_STORED,
        UNKNOWN
    }

    enum Reader {
        TAIL,
        REPLAY,
        READ_BACK,
        /** One of a hot partition's many live readers. Each checks its own order. */
        FURTHER_TAIL
    }
}
