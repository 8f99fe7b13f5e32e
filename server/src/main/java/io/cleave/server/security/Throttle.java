package io.cleave.server.security;

/** Decides how long a client must wait after a write, or after a read. Any thread may call it. */
public interface Throttle {
    /** Counts the bytes, which may be 0, and returns the nanoseconds to wait from now. */
    long charge(int bytes);

    /** The most that it would ever let through in a second. */
    default long bytesPerSecond() {
        return Long.MAX_VALUE;
    }
}
