package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.LargeResponses;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/** Sends a connection's responses in the order of their requests, and counts their memory until they have left. */
final class Outbox {
    private static final int MAX_UNSENT_BYTES = 2 << 20;

    /** While the process is far over its budget for responses. This is what bounds the sum of small ones. */
    private static final int MAX_UNSENT_BYTES_WHEN_SHORT = 32 << 10;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final int LEAST_BYTES_PER_SECOND = 64 << 10;

    private final Connection connection;
    private final Channel channel;
    private final OpenRequests open;
    private final LargeResponses.Account toQueries;
    private final LargeResponses.Account toAppends;

    private volatile int bytesPerSecond = Integer.MAX_VALUE;

    // These belong to the I/O thread.
    private final Progress progress = new Progress();
    private long unsentBytes;
    private long takenBytes;
    private boolean hasLookedAtSocket;
    private boolean flushDue;
    private boolean closed;

    Outbox(Connection connection, Channel channel, OpenRequests open) {
        this.connection = connection;
        this.channel = channel;
        this.open = open;
        toQueries = connection.budgets.toQueries()
        .new Account(connection.principal().name());
        toAppends = connection.budgets.toAppends()
        .new Account(connection.principal().name());
        progress.begin(connection.nanos());
    }

    void close() {
        closed = true;
        open.discard(bytes -> budgetFor(bytes).giveBack(bytes));
        toQueries.close();
        toAppends.close();
    }

    boolean isEmpty() {
        return unsentBytes == 0;
    }

    /** When part of a response last left, or the first of those that are unsent came. */
    long progressAtNanos() {
        return progress.movedAtNanos();
    }

    /** From any thread. What its client has lately taken in a second, if a response took longer than that. */
    int bytesPerSecond() {
        return bytesPerSecond;
    }

    void tick() {
        if (isEmpty()) {
            return;
        }
        long taken = SlicedWrites.takenBy(channel);
        // What a socket takes at first only fills its buffer, so that is no sign of a reader.
        progress.moved(hasLookedAtSocket ? taken - takenBytes : 0, connection.nanos());
        takenBytes = taken;
        hasLookedAtSocket = true;
        excuseHeldAnswers();
    }

    boolean hasStalled() {
        return !isEmpty()
                && progress.hasStalled(
                        connection.nanos(), connection.budgets.responses().isContended());
    }

    private void beginNextResponse(long nowNanos) {
        progress.begin(nowNanos);
        hasLookedAtSocket = false;
    }

    /** A client isn't to blame for answers that wait here behind an earlier request, but may not keep memory that is getting short. */
    private void excuseHeldAnswers() {
        MemoryPool responses = connection.budgets.responses();
        boolean canSpare = unsentBytes <= LargeResponses.SMALL_BYTES || responses.isMostlyFree();
        if (open.holdsBack(unsentBytes) && canSpare && !responses.isContended()) {
            beginNextResponse(connection.nanos());
        }
    }

    /** From any thread. Throws {@link MalformedException} if there is no memory for a response so large. */
    ByteBuf allocate(Slot slot, int bytes, int newBytes) {
        if (bytes > LargeResponses.SMALL_BYTES) {
            if (!account(slot).take(bytes)) {
                throw new MalformedException("too many large responses are waiting for their clients to read them");
            }
            slot.largeBytes = bytes;
        }
        return allocateInTurn(newBytes);
    }

    /** For a response that has waited for the budget, and may be larger than all of it. */
    ByteBuf allocateInTurn(int bytes) {
        return channel.alloc().ioBuffer(bytes, bytes);
    }

    LargeResponses.Account account(Slot slot) {
        return slot.isQuery() ? toQueries : toAppends;
    }

    /** Counting every append's answer for its machine would cost more than those take. */
    private MemoryPool budgetFor(int responseBytes) {
        MemoryPool share = connection.budgets.responses();
        return responseBytes > LargeResponses.SMALL_BYTES ? share.partFor(connection.machine) : share;
    }

    boolean isBackedUp() {
        return unsentBytes >= MAX_UNSENT_BYTES
                || (unsentBytes >= MAX_UNSENT_BYTES_WHEN_SHORT
                        && connection.budgets.responses().isUsedTwiceOver());
    }

    void send(Slot slot, ByteBuf response) {
        if (slot.response != null) {
            response.release();
            return;
        }
        slot.response = response;
        slot.release();
        if (closed) {
            response.release();
            return;
        }
        if (unsentBytes == 0) {
            beginNextResponse(connection.nanos());
        }
        unsentBytes += response.readableBytes();
        budgetFor(response.readableBytes()).charge(response.readableBytes());
        if (!flushDue) {
            // Behind the answers that are already queued, so that they share one system call.
            flushDue = connection.post(this::flush);
        }
    }

    private void flush() {
        flushDue = false;
        boolean passing = connection.clientKind().client().takesAnswersOutOfOrder();
        for (Slot next = open.takeAnswered(passing); next != null; next = open.takeAnswered(passing)) {
            int bytes = Objects.requireNonNull(next.response).readableBytes();
            connection.greeting().answering(connection.inbox().isEmpty());
            if (bytes > 0 || next.last) {
                Slot slot = next;
                ChannelFuture written = channel.write(next.response).addListener(done -> sent(slot, bytes));
                if (next.last) {
                    written.addListener(ChannelFutureListener.CLOSE);
                }
            }
        }
        channel.flush();
        connection.inbox().startRequests();
    }

    private void notePace(int bytes, long nanos) {
        if (bytes > LEAST_BYTES_PER_SECOND && nanos > SECOND_NANOS) {
            bytesPerSecond = (int) Math.max(LEAST_BYTES_PER_SECOND, bytes * SECOND_NANOS / nanos);
        } else if (bytes > bytesPerSecond / 4 && nanos < SECOND_NANOS / 2) {
            int before = bytesPerSecond;
            bytesPerSecond = (int) Math.min(Integer.MAX_VALUE, 2L * before);
        }
    }

    private void sent(Slot slot, int bytes) {
        boolean mayHaveBeenFull = unsentBytes >= MAX_UNSENT_BYTES_WHEN_SHORT;
        if (slot.largeBytes > 0) {
            account(slot).giveBack(slot.largeBytes);
        }
        unsentBytes -= bytes;
        long now = connection.nanos();
        notePace(bytes, now - progress.beganAtNanos());
        beginNextResponse(now);
        budgetFor(bytes).giveBack(bytes);
        if (mayHaveBeenFull) {
            connection.post(connection.inbox()::startRequests);
        }
    }
}
