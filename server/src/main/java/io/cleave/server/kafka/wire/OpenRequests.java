package io.cleave.server.kafka.wire;

import io.cleave.server.kafka.memory.LargeResponses;
import io.cleave.server.kafka.memory.MemoryPool;
import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** One connection's requests, in the order that they came, from when each is admitted until its response leaves. */
final class OpenRequests {
    /** What a request costs beyond its bytes. It also bounds how many tiny ones can be open. */
    private static final int OVERHEAD_BYTES = 1024;

    /** Requests other than appends can have large responses, so few of them may be open. */
    private static final int MAX_QUERIES = 8;

    /** A request's place in the order of responses. */
    static final class Slot {
        MemoryPool budget;
        final int cost;
        long admittedAtNanos;

        /** Whether the connection closes after this response. */
        boolean last;

        @Nullable
        ByteBuf response;

        @Nullable
        Runnable whenAbandoned;

        /** Says that a wide request will make no more garbage. */
        Runnable endGarbage = () -> {};

        /** What its response has taken of the {@link LargeResponses}. */
        int largeBytes;

        /** What the parts of its response have taken of them, while the other parts are awaited. */
        int partBytes;

        private boolean query;
        private boolean fetch;
        private boolean metadata;
        private boolean findsCoordinator;

        /** What it still has of the budget. */
        private int held;

        /** Gives back whatever else it has taken. */
        private @Nullable Runnable giveBackMore;

        private boolean released;

        Slot(MemoryPool budget, int requestBytes) {
            this.budget = budget;
            cost = requestBytes + OVERHEAD_BYTES;
            held = cost;
        }

        int requestBytes() {
            return cost - OVERHEAD_BYTES;
        }

        boolean isAnswered() {
            return response != null;
        }

        boolean isQuery() {
            return query;
        }

        /** From any thread. */
        void whenReleased(Runnable giveBack) {
            synchronized (this) {
                if (!released) {
                    Runnable earlier = giveBackMore;
                    giveBackMore = earlier == null ? giveBack : () -> runBoth(earlier, giveBack);
                    return;
                }
            }
            giveBack.run();
        }

        private static void runBoth(Runnable first, Runnable second) {
            first.run();
            second.run();
        }

        void moveTo(MemoryPool other) {
            other.charge(held);
            budget.giveBack(held);
            budget = other;
        }

        void release() {
            budget.giveBack(held);
            held = 0;
            Runnable more;
            synchronized (this) {
                released = true;
                more = giveBackMore;
                giveBackMore = null;
            }
            if (more != null) {
                more.run();
            }
        }
    }

    private final long maxBytes;
    private final Queue<Slot> started = new ArrayDeque<>();
    private long bytes;
    private int queries;
    private boolean hasSentMetadata;

    OpenRequests(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean hasRoom() {
        return queries < MAX_QUERIES && bytes < maxBytes;
    }

    int count() {
        return started.size();
    }

    boolean isEmpty() {
        return bytes == 0;
    }

    /** Whether a fetch from before that time is unanswered, and others are waiting for the memory that it holds. */
    boolean hasFetchInTheWay(long beforeNanos) {
        return queries > 0
                && started.stream()
                        .anyMatch(slot -> slot.fetch
                                && slot.held > 0
                                && slot.admittedAtNanos - beforeNanos < 0
                                && slot.budget.isContended());
    }

    /** Whether all the unsent bytes wait here behind an earlier request, so that the client can't take them. */
    boolean holdsBack(long unsentBytes) {
        if (unsentBytes == 0) {
            return false;
        }
        long heldBack = 0;
        for (Slot slot : started) {
            heldBack += slot.response == null ? 0 : slot.response.readableBytes();
        }
        return heldBack == unsentBytes;
    }

    /** Whether the oldest request is an append that has been unanswered since before that time. */
    boolean isStuckOnAppend(long beforeNanos) {
        Slot oldest = started.peek();
        return oldest != null && !oldest.query && oldest.response == null && oldest.admittedAtNanos - beforeNanos < 0;
    }

    /** Whether the response to an append from that time or before has yet to leave. */
    boolean hasAppendFrom(long nanos) {
        return started.stream().anyMatch(slot -> !slot.query && slot.admittedAtNanos - nanos <= 0);
    }

    List<Slot> unansweredAppends() {
        return started.stream()
                .filter(slot -> !slot.query && slot.response == null)
                .toList();
    }

    /** Its bytes are on their way. */
    void admit(Slot slot) {
        bytes += slot.cost;
    }

    /** All of them have come. */
    void start(Slot slot, Api api) {
        slot.query = api != Api.PRODUCE;
        slot.fetch = api == Api.FETCH;
        slot.metadata = api == Api.METADATA;
        slot.findsCoordinator = api == Api.FIND_COORDINATOR;
        queries += slot.query ? 1 : 0;
        started.add(slot);
    }

    /**
     * Removes the oldest request, if it has its response.
     *
     * @param mayPassMetadata whether a request counts as the oldest if only Metadata requests are ahead of it. Those can wait
     *     for as long as another topic has no owner.
     */
    @Nullable
    Slot takeAnswered(boolean mayPassMetadata) {
        Slot oldest = started.peek();
        if (oldest == null || (oldest.response == null && !(mayPassMetadata && oldest.metadata))) {
            return null;
        }
        return oldest.response != null ? ended(started.remove()) : takeBehindMetadata();
    }

    private Slot ended(Slot slot) {
        hasSentMetadata |= slot.metadata;
        bytes -= slot.cost;
        queries -= slot.query ? 1 : 0;
        return slot;
    }

    private @Nullable Slot takeBehindMetadata() {
        boolean awaitsFirstMetadata = false;
        for (Iterator<Slot> slots = started.iterator(); slots.hasNext(); ) {
            Slot slot = slots.next();
            if (awaitsFirstMetadata && slot.findsCoordinator) {
                // That answer makes librdkafka drop a bootstrap connection. A consumer that had begun to join over it
                // would hang.
                continue;
            }
            if (slot.response != null) {
                slots.remove();
                return ended(slot);
            }
            if (!slot.metadata) {
                break;
            }
            awaitsFirstMetadata = !hasSentMetadata;
        }
        return null;
    }

    /** Frees the responses that will now never be sent. */
    void discard(IntConsumer giveBack) {
        for (Slot slot : started) {
            if (slot.response != null) {
                giveBack.accept(slot.response.readableBytes());
                slot.response.release();
            } else if (slot.whenAbandoned != null) {
                slot.whenAbandoned.run();
            }
        }
        started.clear();
    }
}
