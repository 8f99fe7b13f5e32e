package io.cleave.server.log.bookkeeper;

import io.cleave.core.Bugs;
import io.cleave.server.log.builtin.write.Tail;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Loop;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongConsumer;
import org.apache.bookkeeper.client.api.WriteAdvHandle;
import org.apache.bookkeeper.client.api.WriteHandle;
import org.jspecify.annotations.Nullable;

/**
 * Sends the tail of a log to one BookKeeper ledger, on the writer's thread. A ledger keeps its bookies, so after an
 * error at any of them it takes no more entries. What it confirms is durable once the
 * {@link WriterNote} covers it.
 */
final class LedgerAppender {
    /** What all the appenders of one log share. */
    record Context(
            Tail tail,
            Loop loop,
            ByteBufAllocator allocator,
            int windowBytes,
            LongConsumer onDurable,
            Runnable onFailure) {}

    private final Ledger ledger;
    private final WriteHandle handle;
    private final WriterNote note;
    private final Context context;
    private final long startedAtNanos;
    private final CompletableFuture<Void> drained = new CompletableFuture<>();
    private boolean noting;
    private long sent;
    private long confirmed;
    private long durable;
    private long bytesSent;
    private long bytesInFlight;
    private boolean draining;
    private @Nullable Throwable failure;

    LedgerAppender(Ledger ledger, WriteHandle handle, WriterNote note, Context context) {
        this.note = note;
        this.ledger = ledger;
        this.handle = handle;
        this.context = context;
        startedAtNanos = context.loop().nanos();
        sent = ledger.first();
        confirmed = ledger.first();
        durable = ledger.first();
    }

    Ledger ledger() {
        return ledger;
    }

    long durable() {
        return durable;
    }

    long bytesSent() {
        return bytesSent;
    }

    long ageNanos() {
        return context.loop().nanos() - startedAtNanos;
    }

    @Nullable
    Throwable failure() {
        return failure;
    }

    boolean failedEmpty() {
        return failure != null && durable == ledger.first();
    }

    void send() {
        while (!draining
                && failure == null
                && bytesInFlight < context.windowBytes()
                && sent < context.tail().end()) {
            long entry = sent++;
            ByteBuf payload = Objects.requireNonNull(context.tail().retain(entry));
            ByteBuf frame = EntryFrame.of(entry, durable, payload, context.allocator());
            payload.release();
            int bytes = frame.readableBytes();
            bytesSent += bytes;
            bytesInFlight += bytes;
            var unused = append(entry, frame)
                    .whenCompleteAsync(Bugs.guarded((id, error) -> answered(entry, bytes, error)), context.loop());
        }
    }

    /** Whoever numbers a ledger must number its entries too. */
    private CompletableFuture<Long> append(long entry, ByteBuf frame) {
        return handle instanceof WriteAdvHandle numbered
                ? numbered.writeAsync(entry - ledger.first(), frame)
                : handle.appendAsync(frame);
    }

    /** So that a later entry needn't wait for the metadata store, which may be away by then. */
    void keepNoteCurrent() {
        if (noting || failure != null || note.isCurrent()) {
            return;
        }
        noting = true;
        long covered = confirmed;
        var unused = note.renew()
                .whenCompleteAsync(
                        Bugs.guarded((done, error) -> {
                            noting = false;
                            if (error == null) {
                                countDurable(covered);
                                countConfirmed();
                            } else {
                                fail(error);
                            }
                        }),
                        context.loop());
    }

    /** Sends nothing more, and completes once all that was sent is durable, or the ledger has failed. */
    CompletableFuture<Void> drain() {
        draining = true;
        completeIfDrained();
        return drained;
    }

    /** BookKeeper ends the ledger at the last entry that it has confirmed. If this fails, a recovery does no less. */
    void close() {
        draining = true;
        var unused = handle.closeAsync();
    }

    /** BookKeeper confirms an entry only after all those before it. */
    private void answered(long entry, int bytes, @Nullable Throwable error) {
        bytesInFlight -= bytes;
        if (error == null) {
            confirmed = Math.max(confirmed, entry + 1);
            countConfirmed();
        } else {
            fail(error);
        }
    }

    private void countConfirmed() {
        keepNoteCurrent();
        if (!noting) {
            countDurable(confirmed);
        }
    }

    /** After a failure the count stays as it is, since the recovery relies on it. */
    private void countDurable(long entries) {
        if (failure == null) {
            durable = entries;
            context.onDurable().accept(durable);
            send();
            completeIfDrained();
        }
    }

    private void fail(Throwable error) {
        if (failure == null) {
            failure = error;
            context.onFailure().run();
        }
        completeIfDrained();
    }

    private void completeIfDrained() {
        if (draining && (failure != null || durable == sent)) {
            drained.complete(null);
        }
    }
}
