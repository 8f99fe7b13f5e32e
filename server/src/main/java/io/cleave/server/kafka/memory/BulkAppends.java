package io.cleave.server.kafka.memory;

import io.cleave.server.security.Principal;
import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;

/**
 * Lets large appends in only as fast as the log stores them. The rest stay in their sockets and take turns, so the queue in
 * front of the disks stays short, and a small append passes them all.
 */
public final class BulkAppends {
    public static final int MIN_BYTES = 8 << 10;

    /** For what has been let in and hasn't reached the node, and for what the log is behind with. */
    static final int WINDOW_BYTES = Integer.getInteger("x.window", 1024) << 10;

    /** A request that arrives slowly, or is refused on its way to the node, keeps the others waiting no longer than this. */
    static final long MAX_TRANSIT_NANOS = Duration.ofMillis(5).toNanos();

    private record Admitted(MemoryPool share, int bytes, long atNanos) {}

    private final MemoryPool window = new MemoryPool(WINDOW_BYTES);
    private final Queue<Admitted> inTransit = new ConcurrentLinkedQueue<>();
    private final Runnable updateWanted;
    private long backlogBytes;

    /** @param updateWanted is called on any thread, and must lead to an {@link #update} */
    public BulkAppends(Runnable updateWanted) {
        this.updateWanted = updateWanted;
    }

    /** From any thread. Returns true if the request may begin. Otherwise it may once {@code granted} is called, on any thread. */
    boolean admit(Principal principal, int bytes, Runnable granted) {
        MemoryPool share = window.shareOf(principal);
        Runnable note = () -> inTransit.add(new Admitted(share, bytes, System.nanoTime()));
        boolean admitted = share.take(bytes, () -> {
            note.run();
            granted.run();
        });
        if (admitted) {
            note.run();
        }
        if (!share.hasRoom()) {
            updateWanted.run();
        }
        return admitted;
    }

    /** For the node's thread, once for each large request that it has taken in. */
    public void arrived() {
        Admitted oldest = inTransit.poll();
        if (oldest != null) {
            oldest.share().giveBack(oldest.bytes());
        }
    }

    /** For the node's thread. Returns when it must be called again at the latest. */
    public long update(long logBacklogBytes, long nowNanos) {
        if (logBacklogBytes != backlogBytes) {
            window.giveBack(backlogBytes - logBacklogBytes);
            backlogBytes = logBacklogBytes;
        }
        while (!inTransit.isEmpty() && nowNanos - inTransit.element().atNanos() >= MAX_TRANSIT_NANOS) {
            arrived();
        }
        return inTransit.isEmpty() ? Long.MAX_VALUE : inTransit.element().atNanos() + MAX_TRANSIT_NANOS;
    }
}
