package io.cleave.server.kafka.wire;

import io.cleave.core.Bugs;
import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.cleave.server.security.Principal;
import io.cleave.server.security.Throttles;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.nio.AbstractNioChannel;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a connection's next request begins. It stops reading while the connection, its token or the whole process has too
 * much in flight. For the I/O thread.
 */
final class Inbox {
    private static final int MAX_READS_TO_CATCH_UP = 16;

    /** A connection with all the open requests that it may have isn't read, but a hang-up may lie behind a few more. */
    private static final int MAX_BYTES_READ_AHEAD = 16 << 10;

    private final Connection connection;
    private final Channel channel;
    private final OpenRequests open;
    private final Throttler throttler = new Throttler();
    private final Frames frames = new Frames();
    private final Progress progress = new Progress();
    private final Runnable gateOpened;
    private final String machine;

    /** The request that is admitted and still arriving. */
    private @Nullable Slot arriving;

    private @Nullable WaitingRequest waiting;
    private boolean awaitingBudget;

    /** Whether the waiting request has its turn among large appends, once it is resumed. */
    private boolean hasTurn;

    private int holds;

    /** While this is set, the client is over its quota, and no request of its is begun. */
    private @Nullable ScheduledFuture<?> throttled;

    private long reads;
    private boolean closed;

    Inbox(Connection connection, Channel channel, OpenRequests open) {
        this.connection = connection;
        this.channel = channel;
        this.open = open;
        gateOpened = () -> connection.post(this::resume);
        machine = connection.machine;
    }

    void received(ByteBuf bytes) {
        reads++;
        if (arriving != null || waiting != null) {
            progress.moved(bytes.readableBytes(), connection.nanos());
        }
        frames.add(channel.alloc(), bytes);
        startRequests();
    }

    void close() {
        closed = true;
        if (throttled != null) {
            throttled.cancel(false);
        }
        frames.discard();
        if (waiting != null) {
            waiting.abandon();
            waiting = null;
        }
        dropArriving();
    }

    /** Whether every byte that has come belongs to a request that has begun. */
    boolean isEmpty() {
        return frames.isEmpty();
    }

    boolean isThrottled() {
        return throttled != null;
    }

    boolean isAwaitingBudget() {
        return awaitingBudget;
    }

    /** A client isn't to blame for a request that isn't being read. */
    boolean hasStalled() {
        Slot slot = beingRead();
        return slot != null && progress.hasStalled(connection.nanos(), slot.budget.isContended());
    }

    /** Of the request that is being read. */
    MemoryPool budget() {
        return Objects.requireNonNull(beingRead()).budget;
    }

    /** Nothing tells a waiting request that there is memory to read more of it. */
    void tick() {
        if (waiting != null) {
            startRequests();
        }
    }

    private @Nullable Slot beingRead() {
        return waiting != null && waiting.isBeingRead() ? waiting.slot : arriving;
    }

    void throttle(long nanos) {
        if (!closed && nanos > 0) {
            throttler.paused(nanos);
            pause(nanos);
        }
    }

    void hold() {
        holds++;
    }

    void release() {
        holds--;
        startRequests();
    }

    void readWhatHasArrived() {
        long before = -1;
        for (int i = 0; i < MAX_READS_TO_CATCH_UP && reads != before; i++) {
            before = reads;
            if (channel.isOpen()
                    && (channel.config().isAutoRead() || frames.unreadBytes() < MAX_BYTES_READ_AHEAD)
                    && channel.unsafe() instanceof AbstractNioChannel.NioUnsafe socket) {
                socket.read();
            }
        }
    }

    void startRequests() {
        try {
            while (channel.isOpen() && (arriving != null || admitEarly() || admitNext())) {
                ByteBuffer frame = frames.take();
                if (frame == null) {
                    break;
                }
                Slot slot = Objects.requireNonNull(arriving);
                arriving = null;
                connection.start(slot, frame);
            }
        } catch (MalformedException e) {
            // Closing can take a while, as when TLS says goodbye, and nothing more may start meanwhile.
            hold();
            dropArriving();
            connection.hangUp(String.valueOf(e.getMessage()));
        }
        frames.tidy();
        channel.config().setAutoRead(beingRead() != null || hasRoom());
    }

    private void dropArriving() {
        if (arriving != null) {
            arriving.release();
            arriving = null;
        }
    }

    private boolean hasRoom() {
        return holds == 0
                && throttled == null
                && !awaitingBudget
                && !connection.outbox().isBackedUp()
                && open.hasRoom();
    }

    private boolean admitNext() {
        int length = hasRoom() ? frames.waitingLength() : -1;
        if (length < 0) {
            return false;
        }
        Principal principal = connection.principal();
        Api api = Api.withKey(frames.waitingApiKey());
        Throttles throttles = connection.throttlesFor(api);
        if (length > Limits.MAX_REQUEST_BYTES && api != Api.PRODUCE) {
            throw new MalformedException("a %s request of %d bytes; only Produce may have over %d"
                    .formatted(api.key().name, length, Limits.MAX_REQUEST_BYTES));
        }
        Throttles.Kind kind = api.quota();
        boolean mayBeWide = api.footprint() == Api.Footprint.BY_PARTITIONS;
        long delay = throttles == null ? 0 : throttler.delay(throttles, kind, length);
        if (mayBeWide) {
            delay = Math.max(delay, connection.budgets.wide().delay(principal.name(), length, connection.nanos()));
        }
        if (delay > 0) {
            pause(delay);
            return false;
        }
        if (kind == Throttles.Kind.WRITE && !connection.budgets.appends().pass(gateOpened)) {
            awaitingBudget = true;
            return false;
        }
        if (api == Api.PRODUCE && !hasTurn && !connection.budgets.appends().takeTurn(principal, length, gateOpened)) {
            hasTurn = true;
            awaitingBudget = true;
            return false;
        }
        hasTurn = false;
        if (throttles != null) {
            throttle(throttler.begin(throttles, kind, length));
        }
        MemoryPool budget = connection.budgets.forRequest(length, frames.isWhole(length));
        Slot slot = new Slot(budget, length);
        if (mayBeWide) {
            slot.endGarbage = connection.budgets.wide().begin(principal.name(), length, connection.nanos());
            slot.whenReleased(slot.endGarbage);
        }
        Runnable granted = () -> connection.post(() -> admitAfterWait(slot));
        if (budget.take(slot.cost, machine, granted)) {
            admit(slot);
            return true;
        }
        awaitingBudget = true;
        if (!frames.isWhole(length) && length <= Limits.MAX_REQUEST_BYTES) {
            waiting = new WaitingRequest(connection, slot, machine, granted);
        }
        return admitEarly();
    }

    private boolean admitEarly() {
        WaitingRequest request = waiting;
        if (request == null) {
            return false;
        }
        if (!request.isBeingRead()) {
            progress.begin(connection.nanos());
        }
        boolean whole = frames.isWhole(request.slot.requestBytes());
        request.hasCome(frames.unreadBytes(), whole);
        if (!whole || !request.overtake()) {
            return false;
        }
        waiting = null;
        awaitingBudget = false;
        admit(request.slot);
        return true;
    }

    private void resume() {
        awaitingBudget = false;
        if (!closed) {
            startRequests();
        }
    }

    private void admitAfterWait(Slot slot) {
        if (waiting != null) {
            waiting.hasItsTurn();
            waiting = null;
        }
        awaitingBudget = false;
        if (closed) {
            slot.release();
        } else {
            admit(slot);
            startRequests();
        }
    }

    private void admit(Slot slot) {
        connection.busy();
        open.admit(slot);
        slot.admittedAtNanos = connection.nanos();
        progress.begin(slot.admittedAtNanos);
        arriving = slot;
        frames.admit();
    }

    private void pause(long nanos) {
        ScheduledFuture<?> earlier = throttled;
        if (earlier == null || (earlier.getDelay(TimeUnit.NANOSECONDS) < nanos && earlier.cancel(false))) {
            throttled = channel.eventLoop().schedule(Bugs.guarded(this::endThrottle), nanos, TimeUnit.NANOSECONDS);
        }
    }

    private void endThrottle() {
        throttled = null;
        startRequests();
    }
}
