package io.cleave.server.security;

/**
 * One token's throttles at one server. Every request's bytes count against exactly one of the first three.
 *
 * @param groupWrites for the bytes that its requests about groups put into the log
 * @param topicWrites the same for its changes to topics, in whichever node's log
 * @param commitWrites the same for its commits of offsets, which don't count among the groups' writes
 */
public record Throttles(
        Throttle writes,
        Throttle reads,
        Throttle others,
        Throttle groupWrites,
        Throttle topicWrites,
        Throttle commitWrites) {
    public enum Kind {
        WRITE,
        READ,
        /** It counts as {@link #OTHER}, and also waits until what the token's groups have written is paid for. */
        GROUP_CHANGE,
        /** The same, for what its changes to topics have written. */
        TOPIC_CHANGE,
        /** Metadata, heartbeats and questions. */
        OTHER
    }

    /** For a server that has no log. */
    public Throttles(Throttle writes, Throttle reads, Throttle others) {
        this(writes, reads, others, bytes -> 0, bytes -> 0, bytes -> 0);
    }

    public Throttle of(Kind kind) {
        return switch (kind) {
            case WRITE -> writes;
            case READ -> reads;
            case GROUP_CHANGE -> bytes -> Math.max(others.charge(bytes), groupWrites.charge(0));
            case TOPIC_CHANGE -> bytes -> Math.max(others.charge(bytes), topicWrites.charge(0));
            case OTHER -> others;
        };
    }
}
