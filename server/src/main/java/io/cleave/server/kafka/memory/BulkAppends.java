package io.cleave.server.kafka.memory;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.cleave.core.node.serve.Crowding;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Lets large appends in only as fast as the log stores them. The rest stay in their sockets and take turns, so the queue in
 * front of the disks stays short, and a small append passes them all.
 *
 * <p>Tokens get equal bytes, and so do the connections of each. A request is due once all who wait could have had as many
 * bytes as it has. Turns by request would leave a small writer that had once fallen behind there for good.
 *
 * <p>That is meant for a flood. If a crowd of ordinary writers is a little too much for the log, its busiest mustn't bear all of the
 * shortfall. So large appends may always have half of the node's queue, and what counts as large grows with the wait there, as every writer's requests do.
 */
public final class BulkAppends {
    public static final int MIN_BYTES = 8 << 10;

    /** For what has been let in and hasn't reached the node, and for what the log is behind with. */
    static final int WINDOW_BYTES = 512 << 10;

    /** A request that arrives slowly, or is refused on its way to the node, keeps the others waiting no longer than this. */
    static final long MAX_TRANSIT_NANOS = Duration.ofMillis(3).toNanos();

    /** A request counts as large from {@link #MIN_BYTES} for each time this long that appends wait in the node. */
    private static final long WAIT_PER_MIN_BYTES_NANOS = Duration.ofMillis(25).toNanos();

    private record Admitted(int bytes, long atNanos) {}

    private record Waiter(String token, int bytes, long dueAtShare, Runnable granted) {}

    private final Queue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::dueAtShare));
    private final Multiset<String> waitingTokens = HashMultiset.create();
    private final Queue<Admitted> inTransit = new ArrayDeque<>();
    private final Runnable updateWanted;
    private long inTransitBytes;
    private long backlogBytes;
    private volatile long largeFromBytes = MIN_BYTES;

    /** Of the large requests that the node has taken in and not answered. */
    private long unansweredBytes;

    /** The bytes that a token would have had by now, if it had always been waiting. */
    private long share;

    /** @param updateWanted is called on any thread, and must lead to an {@link #update} */
    public BulkAppends(Runnable updateWanted) {
        this.updateWanted = updateWanted;
    }

    public boolean isLarge(long bytes) {
        return bytes >= MIN_BYTES && bytes >= largeFromBytes;
    }

    /** From any thread. Returns true if the request may begin. Otherwise it may once {@code granted} is called, on any thread. */
    boolean admit(String token, int bytes, Runnable granted) {
        synchronized (this) {
            if (waiters.isEmpty() && hasRoom()) {
                letIn(bytes);
                return true;
            }
            waitingTokens.add(token);
            waiters.add(new Waiter(token, bytes, share + (long) bytes * waitingTokens.count(token), granted));
        }
        updateWanted.run();
        return false;
    }

    /** For the node's thread, once for each large request that it has taken in. */
    public synchronized void arrived(long bytes) {
        unansweredBytes += bytes;
        endOldestTransit();
    }

    public synchronized void answered(long bytes) {
        unansweredBytes -= bytes;
    }

    private void endOldestTransit() {
        Admitted oldest = inTransit.poll();
        inTransitBytes -= oldest == null ? 0 : oldest.bytes();
    }

    /** For the node's thread. Returns when it must be called again at the latest. */
    public synchronized long update(Crowding crowding, long nowNanos) {
        long othersBytes = Math.max(0, crowding.heldBytes() - unansweredBytes);
        backlogBytes = crowding.writtenBytes() + crowding.heldBytes() - 2 * othersBytes;
        long large = MIN_BYTES * Math.max(1, crowding.waitNanos() / WAIT_PER_MIN_BYTES_NANOS);
        if (large != largeFromBytes) {
            largeFromBytes = large;
        }
        while (!inTransit.isEmpty() && nowNanos - inTransit.element().atNanos() >= MAX_TRANSIT_NANOS) {
            endOldestTransit();
        }
        while (!waiters.isEmpty() && hasRoom()) {
            Waiter next = waiters.remove();
            share += next.bytes() / waitingTokens.elementSet().size();
            waitingTokens.remove(next.token());
            letIn(next.bytes());
            next.granted().run();
        }
        return waiters.isEmpty() || inTransit.isEmpty()
                ? Long.MAX_VALUE
                : inTransit.element().atNanos() + MAX_TRANSIT_NANOS;
    }

    private boolean hasRoom() {
        return inTransitBytes + backlogBytes < WINDOW_BYTES;
    }

    private void letIn(int bytes) {
        inTransit.add(new Admitted(bytes, System.nanoTime()));
        inTransitBytes += bytes;
    }
}
