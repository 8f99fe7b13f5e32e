package io.cleave.server.security;

/**
 * One token's throttles at one server. Every request's bytes count against exactly one of the first three.
 *
 * @param changes for the bytes that its changes to groups and topics put into the log
 */
public record Throttles(Throttle writes, Throttle reads, Throttle others, Throttle changes) {
    public enum Kind {
        WRITE,
        READ,
        /** It counts as {@link #OTHER}, and also waits until what the token's changes have written is paid for. */
        CHANGE,
        /** Metadata, heartbeats and questions. */
        OTHER
    }

    /** For a server that stores no groups. */
    public Throttles(Throttle writes, Throttle reads, Throttle others) {
        this(writes, reads, others, bytes -> 0);
    }

    public Throttle of(Kind kind) {
        return switch (kind) {
            case WRITE -> writes;
            case READ -> reads;
            case CHANGE -> bytes -> Math.max(others.charge(bytes), changes.charge(0));
            case OTHER -> others;
        };
    }
}
