package io.cleave.core.node.keep;

import io.cleave.core.node.state.OwnerState;
import java.util.Queue;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes what rewrites add to the log to the node's thread. Only a little goes into each entry, so that appends don't wait
 * behind it, and on full disks only what the round allows.
 */
final class RewriteOutbox {
    private record Addition(Runnable add, Consumer<RuntimeException> refuse) {}

    private final OwnerState state;
    private final Executor mailbox;
    private final Executor worker;
    private final PackLogs packs;
    private final int bytesPerEntry;
    private final Queue<Addition> waiting = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean waking = new AtomicBoolean();
    private long entry = -1;
    private long bytesInEntry;
    private long bytesOnFullDisks;

    RewriteOutbox(OwnerState state, Executor mailbox, Executor worker, PackLogs packs, int bytesPerEntry) {
        this.packs = packs;
        this.state = state;
        this.mailbox = mailbox;
        this.worker = worker;
        this.bytesPerEntry = bytesPerEntry;
    }

    /** Any thread may call it. The change gives null to refuse, and the future completes as a task of the worker. */
    <T> CompletableFuture<T> add(Supplier<@Nullable T> change) {
        CompletableFuture<T> added = new CompletableFuture<>();
        Consumer<RuntimeException> refuse = failure -> worker.execute(() -> added.completeExceptionally(failure));
        waiting.add(new Addition(
                () -> {
                    T result = change.get();
                    if (result == null) {
                        refuse.accept(new CancellationException("it changed while it was being rewritten"));
                    } else {
                        worker.execute(() -> added.complete(result));
                    }
                },
                refuse));
        if (waking.compareAndSet(false, true)) {
            mailbox.execute(() -> waking.set(false));
        }
        return added;
    }

    void roundBegins() {
        bytesOnFullDisks = 0;
    }

    boolean lacksRoom() {
        return state.log.isOutOfSpace()
                && bytesOnFullDisks >= state.table().rounds().allowanceBytes();
    }

    /** The node is woken for the rest when the open entry has been written. */
    void step() {
        while (!waiting.isEmpty() && !state.log.isFull() && !packs.isBehind()) {
            bytesInEntry = entry == state.log.entriesCut() ? bytesInEntry : 0;
            entry = state.log.entriesCut();
            if (bytesInEntry >= bytesPerEntry) {
                return;
            }
            if (lacksRoom()) {
                waiting.remove().refuse().accept(new CancellationException("the disks are full"));
                continue;
            }
            long before = state.log.bytesAdded();
            waiting.remove().add().run();
            bytesInEntry += state.log.bytesAdded() - before;
            bytesOnFullDisks += state.log.isOutOfSpace() ? state.log.bytesAdded() - before : 0;
        }
    }
}
