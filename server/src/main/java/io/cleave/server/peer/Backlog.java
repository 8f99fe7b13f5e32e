package io.cleave.server.peer;

import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Bounds the memory of the messages that are under way, in one direction, on all of a process's connections together.
 * Bytes that several connections share count once. Used by the I/O thread.
 */
final class Backlog {
    static final long MAX_BYTES = 64 << 20;

    /** Each connection may have this much whatever the others hold, so that heartbeats always get through. */
    static final int ALLOWANCE_BYTES = 16 << 10;

    static final long STALLED_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** One end of a connection. */
    interface Holder {
        /** Releases all that it holds, at once, and closes the connection. */
        void giveUp();
    }

    private final LongSupplier nanos;
    private final Map<byte[], Integer> holdsOf = new IdentityHashMap<>();

    /** Those that hold anything, beginning with the one that has stood still for longest. */
    private final Map<Holder, Long> movedAt = new LinkedHashMap<>();

    private long bytes;

    Backlog(LongSupplier nanos) {
        this.nanos = nanos;
    }

    /** Makes room at the cost of stalled connections, or a few frozen peers would keep it all. One message always fits. */
    boolean hasRoomFor(int more) {
        while (bytes > 0 && bytes + more > MAX_BYTES) {
            Map.Entry<Holder, Long> oldest = movedAt.entrySet().iterator().next();
            if (nanos.getAsLong() - oldest.getValue() < STALLED_NANOS) {
                return false;
            }
            oldest.getKey().giveUp();
        }
        return true;
    }

    boolean holds(byte[] message) {
        return holdsOf.containsKey(message);
    }

    void hold(Holder holder, byte[] message) {
        if (holdsOf.merge(message, 1, Integer::sum) == 1) {
            bytes += message.length;
        }
        movedAt.computeIfAbsent(holder, first -> nanos.getAsLong());
    }

    void release(byte[] message) {
        if (holdsOf.computeIfPresent(message, (same, holds) -> holds == 1 ? null : holds - 1) == null) {
            bytes -= message.length;
        }
    }

    /** Call it when the connection has carried some bytes, and after releasing any. */
    void moved(Holder holder, boolean stillHolds) {
        movedAt.remove(holder);
        if (stillHolds) {
            movedAt.put(holder, nanos.getAsLong());
        }
    }
}
