package io.cleave.server.peer;

/**
 * Bounds the off-heap memory of the links together. Netty copies there whatever a socket is given, once for each socket,
 * and keeps it until the kernel has taken it. Used by the I/O thread.
 */
final class SocketBuffers {
    private static final int AMPLE_BELOW_BYTES = 16 << 20;
    private static final int AMPLE_WINDOW_BYTES = 1 << 20;

    private long bytes;

    /** How much one link may have given its socket. */
    int windowBytes() {
        return bytes < AMPLE_BELOW_BYTES ? AMPLE_WINDOW_BYTES : Backlog.ALLOWANCE_BYTES;
    }

    void add(int more) {
        bytes += more;
    }
}
