package io.cleave.server.kafka.api;

import io.cleave.core.log.LogReader;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.Batches.Stamp;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a topic's first record at or after a time. The index knows only the highest timestamp so far, counting records that have
 * gone. So it gives the batch before which the answer can't lie, and if the answer isn't in that one, the rest are read in order.
 */
final class TimeSearch {
    private static final int BYTES_PER_READ = 256 << 10;

    private final TopicView view;
    private final LogReader logs;
    private final long timestamp;
    private final Executor thread;
    private final BooleanSupplier isAbandoned;
    private final CompletableFuture<Optional<Stamp>> result = new CompletableFuture<>();
    private @Nullable Stamp highest;

    TimeSearch(TopicView view, LogReader logs, long timestamp, Executor thread, BooleanSupplier isAbandoned) {
        this.view = view;
        this.logs = logs;
        this.timestamp = timestamp;
        this.thread = thread;
        this.isAbandoned = isAbandoned;
    }

    /** If no record reaches the time, this gives nothing or else the first with the highest timestamp. Call it once. */
    CompletableFuture<Optional<Stamp>> firstOrHighest() {
        examineInTurn(view.firstAtOrAfter(logs, timestamp)
                .thenApply(first -> first.stream().toList()));
        return result;
    }

    /** One batch in each turn of the thread, since a batch may take long to decompress. */
    private void examineInTurn(CompletableFuture<List<StoredBatch>> batches) {
        var unused = batches.thenAcceptAsync(this::examineFirst, thread).exceptionally(failure -> {
            result.completeExceptionally(failure);
            return null;
        });
    }

    private void examineFirst(List<StoredBatch> batches) {
        if (isAbandoned.getAsBoolean()) {
            throw new CancellationException("the client has gone");
        }
        if (batches.isEmpty()) {
            result.complete(Optional.ofNullable(highest));
            return;
        }
        StoredBatch batch = batches.get(0);
        Stamp found = Batches.firstAtOrAfter(batch, timestamp, view.deletedBefore());
        if (found != null && found.timestamp() >= timestamp) {
            result.complete(Optional.of(found));
            return;
        }
        highest = highest == null || (found != null && found.timestamp() > highest.timestamp()) ? found : highest;
        examineInTurn(
                batches.size() > 1
                        ? CompletableFuture.completedFuture(batches.subList(1, batches.size()))
                        : view.readWhatIsLeft(logs, batch.offset() + batch.records(), BYTES_PER_READ));
    }
}
