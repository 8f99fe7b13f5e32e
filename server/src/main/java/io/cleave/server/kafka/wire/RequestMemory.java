package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import io.cleave.server.kafka.memory.CostlyRequests;
import io.cleave.server.kafka.memory.LargeResponses;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.OpenRequests.Slot;
import io.cleave.server.security.Throttles;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** Counts what a request keeps in memory against its token's share of the process's. */
public final class RequestMemory {
    private static final int FITS_INTO_A_SOCKET = 32 << 10;

    private final KafkaRequest request;
    private final Connection connection;
    private final Slot slot;

    RequestMemory(KafkaRequest request, Slot slot) {
        this.request = request;
        this.connection = request.connection;
        this.slot = slot;
    }

    public MemoryPool shareOf(MemoryPool pool) {
        return pool.shareOf(connection.principal());
    }

    /**
     * Where a fetch waits for the memory of its response. A small one fits into its socket whether or not that is read, so it needn't
     * wait for its machine's unread responses.
     */
    public MemoryPool forRecords(MemoryPool responses, long expectedBytes) {
        return expectedBytes <= FITS_INTO_A_SOCKET
                ? shareOf(responses)
                : shareOf(responses).partFor(connection.machine);
    }

    /** What the client's link and its token's quota let through in a second, as far as is known. A fetch should bring no more. */
    public int responseBytesPerSecond() {
        Throttles throttles = connection.throttlesFor(request.api());
        long allowed = throttles == null ? Long.MAX_VALUE : throttles.reads().bytesPerSecond();
        // A fetch that names thousands of partitions would otherwise spend most of either on their names.
        long least = Math.max(Outbox.LEAST_BYTES_PER_SECOND, 8L * slot.requestBytes());
        return (int) Math.max(least, Math.min(connection.outbox().bytesPerSecond(), allowed));
    }

    /** For the I/O thread, before any work on the request. */
    void moveTo(MemoryPool budget) {
        slot.moveTo(budget);
        slot.endGarbage.run();
    }

    /** For one of the {@link CostlyRequests}. Call it once. Completes on any thread, and the turn lasts until the answer. */
    public CompletableFuture<Void> awaitTurn() {
        CostlyRequests.Turn turn = connection
                .budgets
                .costly()
                .join(connection.principal().name(), request.api().key());
        slot.whenReleased(turn::end);
        return turn.begun;
    }

    /** Counts so many topics, partitions or groups against the heap until the answer. If there is no room, this throws. */
    public void holdEntries(long count) {
        slot.whenReleased(connection.budgets.takeEntries(count));
    }

    /**
     * For a wide request that may share the work of an equal one. If such were admitted at intervals, they would never meet. So it
     * holds up nobody now, and may be parsed only after {@link #awaitTurnToParse}.
     */
    public void deferParsing() {
        slot.endGarbage.run();
        connection.budgets.wide().excuseLast(connection.principal().name());
    }

    /** Completes on any thread. */
    public CompletableFuture<Void> awaitTurnToParse() {
        String account = connection.principal().name() + " deferred";
        long delay = connection.budgets.wide().delay(account, request.size(), connection.nanos());
        if (delay > 0) {
            return new CompletableFuture<Boolean>()
                    .completeOnTimeout(true, delay, TimeUnit.NANOSECONDS)
                    .thenCompose(over -> awaitTurnToParse());
        }
        slot.whenReleased(connection.budgets.wide().begin(account, request.size(), connection.nanos()));
        return CompletableFuture.completedFuture(null);
    }

    /** Counts memory that is kept for the response until it is encoded. If there is none, this throws. */
    public void keepPartOfResponse(int bytes) {
        if (bytes > LargeResponses.SMALL_BYTES) {
            if (!connection.outbox().account(slot).take(bytes)) {
                throw new MalformedException("too many large responses are being gathered or waiting to be read");
            }
            slot.partBytes += bytes;
        }
    }

    /**
     * Frees all that the request holds of the memory for requests, before it is answered. Whoever keeps it waiting must count
     * it from now on. Nothing can be parsed afterwards.
     */
    public void discardBody() {
        request.forgetFrame();
        request.onIoThread(slot::release);
    }

    /** For an answer that may take minutes. Whoever keeps the result doesn't keep a closed connection in memory. */
    public <T> Consumer<T> whileConnected(Consumer<T> answer) {
        DroppableAnswer<T> droppable = new DroppableAnswer<>(answer);
        request.onIoThread(() -> connection.ifClosedBeforeAnswering(slot, droppable::drop));
        return droppable;
    }
}
