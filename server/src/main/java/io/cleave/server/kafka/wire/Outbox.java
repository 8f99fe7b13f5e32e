package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.LargeResponses;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import java.nio.channels.SocketChannel;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Sends a connection's responses in the order of their requests, and counts their memory until they have left. */
final class Outbox {
    private static final int MAX_UNSENT_BYTES = 2 << 20;

    /** While the process is far over its budget for responses. This is what bounds the sum of small ones. */
    private static final int MAX_UNSENT_BYTES_WHEN_SHORT = 32 << 10;

    private static final long SECOND_NANOS = TimeUnit.SECONDS.toNanos(1);
    static final int LEAST_BYTES_PER_SECOND = 64 << 10;

    private final Connection connection;
    private final Channel channel;
    private final @Nullable SocketChannel plainSocket;
    private final OpenRequests open;
    private final LargeResponses.Account toQueries;
    private final LargeResponses.Account toAppends;

    private volatile int bytesPerSecond = Integer.MAX_VALUE;

    // These belong to the I/O thread.
    private final Progress progress = new Progress();
    private long unsentBytes;
    private long takenBytes;

    /** Small responses mostly leave in the turn in which they come, so the budget hears only of those that don't. */
    private long unchargedBytes;

    /** Nothing may take the {@link SocketShortcut} past these. */
    private int writesInPipeline;

    private boolean hasLookedAtSocket;
    private boolean flushDue;
    private boolean closed;

    Outbox(Connection connection, Channel channel, OpenRequests open) {
        this.connection = connection;
        this.channel = channel;
        plainSocket = SocketShortcut.socketOf(channel);
        this.open = open;
        toQueries = connection.budgets.toQueries()
        .new Account(connection.principal().name());
        toAppends = connection.budgets.toAppends()
        .new Account(connection.principal().name());
        progress.begin(connection.nanos());
    }

    void close() {
        closed = true;
        chargeSmallResponses();
        open.discard(bytes -> budgetFor(bytes).giveBack(bytes));
        toQueries.close();
        toAppends.close();
    }

    boolean isEmpty() {
        return unsentBytes == 0;
    }

    /** Whether it has no work under way on its thread. */
    boolean isAtRest() {
        return isEmpty() && writesInPipeline == 0 && !flushDue;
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
        if (response.readableBytes() > LargeResponses.SMALL_BYTES) {
            budgetFor(response.readableBytes()).charge(response.readableBytes());
        } else {
            unchargedBytes += response.readableBytes();
        }
        if (!flushDue) {
            flushDue = true;
            connection.thread().current().flushSoon(this);
        }
    }

    /** It comes after the answers that were already queued, so that they share one system call. */
    void flush() {
        flushDue = false;
        boolean passing = connection.clientKind().client().takesAnswersOutOfOrder();
        SocketShortcut shortcut = connection.thread().current().shortcut;
        SocketChannel socket = writesInPipeline == 0 ? plainSocket : null;
        int gathered = 0;
        Slot next = takeAnswered(passing);
        for (; socket != null && next != null && gather(next, shortcut); next = takeAnswered(passing)) {
            ByteBuf response = Objects.requireNonNull(next.response);
            gathered += response.readableBytes();
            response.release();
        }
        if (socket != null && gathered > 0) {
            wrote(gathered, shortcut.writeTo(socket));
        }
        chargeSmallResponses();
        for (; next != null; next = takeAnswered(passing)) {
            writeToPipeline(next);
        }
        if (writesInPipeline > 0) {
            channel.flush();
        }
        connection.inbox().startRequests();
    }

    private @Nullable Slot takeAnswered(boolean passing) {
        Slot next = open.takeAnswered(passing);
        if (next != null) {
            connection.greeting().answering(connection.inbox().isEmpty());
        }
        return next;
    }

    private static boolean gather(Slot slot, SocketShortcut shortcut) {
        ByteBuf response = Objects.requireNonNull(slot.response);
        return !slot.last
                && slot.largeBytes == 0
                && response.readableBytes() <= LargeResponses.SMALL_BYTES
                && shortcut.add(response);
    }

    private void wrote(int gathered, byte @Nullable [] rest) {
        int taken = gathered - (rest == null ? 0 : rest.length);
        unsentBytes -= taken;
        unchargedBytes -= taken;
        if (rest == null) {
            beginNextResponse(connection.nanos());
        } else {
            writesInPipeline++;
            channel.write(Unpooled.wrappedBuffer(rest))
                    .addListener(done -> sent(rest.length, connection.budgets.responses()));
        }
    }

    /** It gives some back if responses that had waited have now taken the shortcut. */
    private void chargeSmallResponses() {
        long bytes = unchargedBytes;
        unchargedBytes = 0;
        if (bytes > 0) {
            connection.budgets.responses().charge(bytes);
        } else if (bytes < 0) {
            connection.budgets.responses().giveBack(-bytes);
        }
    }

    private void writeToPipeline(Slot slot) {
        ByteBuf response = Objects.requireNonNull(slot.response);
        int bytes = response.readableBytes();
        if (bytes == 0 && !slot.last) {
            return;
        }
        writesInPipeline++;
        ChannelFuture written = channel.write(response).addListener(done -> {
            if (slot.largeBytes > 0) {
                account(slot).giveBack(slot.largeBytes);
            }
            sent(bytes, budgetFor(bytes));
        });
        if (slot.last) {

            written.addListener(ChannelFutureListener.CLOSE);
        }
    }

    private void notePace(int bytes, long nanos) {
        if (bytes > LEAST_BYTES_PER_SECOND && nanos > SECOND_NANOS) {
            bytesPerSecond = (int) Math.max(LEAST_BYTES_PER_SECOND, bytes * SECOND_NANOS / nanos);
        } else if (bytes > bytesPerSecond / 4 && nanos < SECOND_NANOS / 2) {
            int before = bytesPerSecond;
            bytesPerSecond = (int) Math.min(Integer.MAX_VALUE, 2L * before);
        }
    }

    private void sent(int bytes, MemoryPool budget) {
        writesInPipeline--;
        boolean mayHaveBeenFull = unsentBytes >= MAX_UNSENT_BYTES_WHEN_SHORT;
        unsentBytes -= bytes;
        long now = connection.nanos();
        notePace(bytes, now - progress.beganAtNanos());
        beginNextResponse(now);
        budget.giveBack(bytes);
        if (mayHaveBeenFull) {
            connection.post(connection.inbox()::startRequests);
        }
    }
}
