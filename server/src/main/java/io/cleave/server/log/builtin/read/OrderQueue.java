package io.cleave.server.log.builtin.read;

import io.cleave.server.log.builtin.wire.RecordOrder;
import io.cleave.server.log.builtin.wire.RecordOrder.Delivery;
import io.cleave.server.log.window.ByteWindow;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One link's unanswered orders. An order can't be called off once it is sent, so no more are sent than the link has lately
 * delivered in about a second. Small ones don't wait. For the link's thread, unless a method says otherwise.
 */
final class OrderQueue {
    private static final int MAX_RECORDS = 1 << 19;
    private static final int MAX_ORDERS = 1024;
    private static final int SMALL_BYTES = 64 << 10;
    private static final int FIRST_WINDOW_BYTES = 8 << 20;
    private static final Duration SLOW = Duration.ofSeconds(1);

    /** Two orders fit into a window, so that the link isn't idle between them. */
    static final long FIRST_ORDER_BYTES = FIRST_WINDOW_BYTES / 2;

    private final LongSupplier nanos;
    private final ByteWindow window = new ByteWindow(8L * SMALL_BYTES, FIRST_WINDOW_BYTES, 32 << 20, SLOW);
    private final Deque<Trip> unsent = new ArrayDeque<>();
    private final Map<Long, Trip> sent = new LinkedHashMap<>();
    private long lastNumber;
    private long sentBytes;
    private int records;

    private volatile long orderBytes = FIRST_ORDER_BYTES;
    private volatile long heardAt;
    private volatile long windowMovedAt;

    /** When the order was sent whose frame came last. */
    private volatile long reachedOrdersOf;

    OrderQueue(LongSupplier nanos) {
        this.nanos = nanos;
        windowMovedAt = nanos.getAsLong();
        reachedOrdersOf = windowMovedAt;
        heardAt = windowMovedAt - SLOW.toNanos();
    }

    /** One order. Any thread may make it. */
    final class Trip {
        final RecordOrder order;
        final Delivery delivery;
        long number;

        /** What it takes of the window. */
        private final long bytes;

        private long sentAt;
        private volatile long movedAt;
        private volatile boolean isSent;
        private volatile boolean calledOff;

        Trip(RecordOrder order, Delivery delivery) {
            this.order = order;
            this.delivery = delivery;
            long expected = (long) order.wanted() * order.recordBytes();
            bytes = expected <= SMALL_BYTES || order.isForEntries() ? 0 : expected;
        }

        /** From any thread. Whether the link is delivering, and hasn't yet got to orders that are much younger. */
        boolean isOnlyWaiting(long patienceNanos) {
            return nanos.getAsLong() - heardAt < patienceNanos
                    && reachedOrdersOf - (isSent ? movedAt : windowMovedAt) < SLOW.toNanos();
        }

        /** From any thread. If it is still unsent, it stays so, and its delivery hears no more. */
        void callOff() {
            calledOff = true;
        }

        private void moved(long now) {
            movedAt = now;
            if (bytes > 0) {
                windowMovedAt = now;
            }
        }
    }

    /** From any thread. The most that one order should ask for. */
    long orderBytes() {
        return orderBytes;
    }

    /** False if there are too many. */
    boolean add(Trip trip) {
        if (records > MAX_RECORDS || sent.size() + unsent.size() >= MAX_ORDERS) {
            return false;
        }
        records += trip.order.size();
        if (trip.bytes == 0) {
            unsent.addFirst(trip);
        } else {
            unsent.addLast(trip);
        }
        return true;
    }

    /** The next order that is to be sent now, if any. */
    @Nullable
    Trip takeUnsent() {
        while (!unsent.isEmpty() && unsent.element().calledOff) {
            records -= unsent.remove().order.size();
        }
        if (unsent.isEmpty() || (unsent.element().bytes > 0 && sentBytes >= window.bytes())) {
            return null;
        }
        Trip trip = unsent.remove();
        trip.number = ++lastNumber;
        trip.sentAt = nanos.getAsLong();
        trip.moved(trip.sentAt);
        trip.isSent = true;
        sent.put(trip.number, trip);
        sentBytes += trip.bytes;
        return trip;
    }

    /** Bytes have come, though perhaps no whole frame. */
    void heard() {
        heardAt = nanos.getAsLong();
    }

    /** A frame has come for the order with that number. Null if that has ended. */
    @Nullable
    Trip answering(long number) {
        Trip trip = sent.get(number);
        if (trip != null) {
            trip.moved(heardAt);
            reachedOrdersOf = trip.sentAt;
        }
        return trip;
    }

    void ended(Trip trip) {
        sent.remove(trip.number);
        records -= trip.order.size();
        sentBytes -= trip.bytes;
        window.arrived(trip.bytes, heardAt - trip.sentAt);
        orderBytes = window.bytes() / 2;
    }

    /** For a link that has closed. */
    List<Trip> takeAll() {
        List<Trip> all = new ArrayList<>(sent.values());
        all.addAll(unsent);
        sent.clear();
        unsent.clear();
        return all;
    }
}
