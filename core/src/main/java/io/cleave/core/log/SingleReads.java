package io.cleave.core.log;

import io.cleave.core.Bugs;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/**
 * Serves a {@link RecordSink} from a source of single records. Their sizes aren't known until they come, so it begins with a
 * few reads at once, and adds more while the records are small.
 */
public final class SingleReads {
    private static final int FIRST_WINDOW = 8;
    private static final int LARGEST_WINDOW = 512;
    private static final int MAX_HELD_BYTES = 4 << 20;

    private final Function<RecordPosition, CompletableFuture<byte[]>> source;
    private final List<RecordPosition> positions;
    private final RecordSink sink;
    private final CompletableFuture<Void> done = new CompletableFuture<>();

    /** A record that comes early and finds no room is let go, and is read again in its turn. */
    private final Deque<CompletableFuture<Optional<byte[]>>> window = new ArrayDeque<>();

    private final AtomicLong heldBytes = new AtomicLong();
    private int delivered;
    private int largestBytes = 1;

    private SingleReads(
            Function<RecordPosition, CompletableFuture<byte[]>> source,
            List<RecordPosition> positions,
            RecordSink sink) {
        this.source = source;
        this.positions = positions;
        this.sink = sink;
    }

    /** Completes as {@link LogReader#readRecords} does. */
    public static CompletableFuture<Void> deliver(
            Function<RecordPosition, CompletableFuture<byte[]>> source,
            List<RecordPosition> positions,
            RecordSink sink) {
        SingleReads reads = new SingleReads(source, positions, sink);
        reads.resume();
        return reads.done;
    }

    private void resume() {
        try {
            for (boolean more = true; more && delivered < positions.size(); more = deliverFirst()) {
                fillWindow();
                if (!window.element().isDone() && sink.stillWants(delivered)) {
                    var unused = window.element().whenComplete(Bugs.guarded((record, failure) -> resume()));
                    return;
                }
            }
            done.complete(null);
        } catch (RuntimeException e) {
            done.completeExceptionally(e);
        }
    }

    private void fillWindow() {
        int size = Math.min(Math.min(LARGEST_WINDOW, FIRST_WINDOW + 3 * delivered), 1 + MAX_HELD_BYTES / largestBytes);
        while (window.size() < size && delivered + window.size() < positions.size()) {
            window.add(read(delivered + window.size(), window.isEmpty()));
        }
    }

    private CompletableFuture<Optional<byte[]>> read(int index, boolean isNext) {
        if (!sink.stillWants(index)) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return source.apply(positions.get(index)).thenApply(record -> {
            if (heldBytes.getAndAdd(record.length) < MAX_HELD_BYTES || isNext) {
                return Optional.of(record);
            }
            heldBytes.addAndGet(-record.length);
            return Optional.empty();
        });
    }

    private boolean deliverFirst() {
        if (!sink.stillWants(delivered)) {
            delivered++;
            var unused = window.remove()
                    .thenAccept(late -> late.ifPresent(bytes -> heldBytes.addAndGet(-bytes.length)))
                    .exceptionally(Bugs::report);
            return true;
        }
        Optional<byte[]> record;
        try {
            record = window.remove().join();
        } catch (CompletionException e) {
            return sink.failed(delivered++, e.getCause() == null ? e : e.getCause());
        }
        if (record.isEmpty()) {
            window.addFirst(read(delivered, true));
            return true;
        }
        heldBytes.addAndGet(-record.get().length);
        largestBytes = Math.max(largestBytes, record.get().length);
        return sink.accept(delivered++, ByteBuffer.wrap(record.get()));
    }
}
