package io.cleave.core.node.courier;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Reads back what a partition's earlier owners stored beyond its cursor, so that their errands can be repeated. */
public final class InheritedBatches<T> {
    private static final long RETRY_NANOS = Duration.ofMillis(100).toNanos();
    private static final int BYTES_PER_READ = 1 << 20;
    private static final long HEAP_BYTES_PER_READ = 8 << 20;

    /** What is to be done with the batches. The first two methods are called off the node's thread. */
    public interface Heir<T> {
        T parse(StoredBatch batch);

        long heapBytes(T parsed);

        /** In order. The contents are empty for offsets that have expired. */
        void take(long offset, long end, Optional<T> contents);
    }

    private record Parsed<T>(long offset, long end, Optional<T> contents) {}

    private final TopicView view;
    private final NodeEnvironment environment;
    private final Heir<T> heir;
    private long readTo;
    private long readAtNanos = Long.MIN_VALUE;

    public InheritedBatches(Topic topic, long cursor, NodeEnvironment environment, Heir<T> heir) {
        // The errands are owed whether or not the records have been trimmed.
        view = topic.untrimmedView();
        readTo = cursor;
        this.environment = environment;
        this.heir = heir;
    }

    public boolean areRead() {
        return readTo >= view.end();
    }

    /** Returns when to be called again. */
    public long step(long nowNanos) {
        if (areRead()) {
            return Long.MAX_VALUE;
        }
        if (readAtNanos <= nowNanos) {
            readAtNanos = Long.MAX_VALUE;
            long from = readTo;
            view.read(environment.logs(), from, BYTES_PER_READ)
                    .thenApplyAsync(this::parse, environment.background())
                    .exceptionallyCompose(failure -> expiredFrom(from))
                    .whenCompleteAsync(
                            (batches, failure) -> take(failure == null ? batches : List.of()), environment.mailbox());
        }
        return readAtNanos;
    }

    private List<Parsed<T>> parse(List<StoredBatch> batches) {
        List<Parsed<T>> parsed = new ArrayList<>();
        for (long bytes = 0; bytes < HEAP_BYTES_PER_READ && parsed.size() < batches.size(); ) {
            StoredBatch batch = batches.get(parsed.size());
            T contents = heir.parse(batch);
            parsed.add(new Parsed<>(batch.offset(), batch.offset() + batch.records(), Optional.of(contents)));
            bytes += heir.heapBytes(contents);
        }
        return parsed;
    }

    /** One stretch without contents, or none if the read failed for another reason. */
    private CompletableFuture<List<Parsed<T>>> expiredFrom(long from) {
        return view.start(environment.logs())
                .thenApply(start -> start > from ? List.of(new Parsed<T>(from, start, Optional.empty())) : List.of());
    }

    private void take(List<Parsed<T>> batches) {
        readAtNanos = environment.clock().nanos() + (batches.isEmpty() ? RETRY_NANOS : 0);
        for (Parsed<T> batch : batches) {
            readTo = batch.end;
            heir.take(batch.offset, batch.end, batch.contents);
        }
    }
}
