package io.cleave.core.topic;

import java.util.function.LongFunction;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Finds a topic's batches by walking down from a copy of its index's right edge. */
record IndexedView(
        long hash,
        long life,
        long deletedBefore,
        long end,
        long bytesAppended,
        long maxTimestamp,
        @SuppressWarnings("ArrayRecordComponent") byte[] edge)
        implements TopicView {
    private static final int MAX_BATCHES_PER_READ = 2048;
    private static final int SMALL_BATCH_BYTES = 256;

    /** Batches are read in growing waves, since their sizes aren't known until some have been seen. */
    private static final int FIRST_WAVE = 8;

    private static final int LARGEST_WAVE = 512;

    private record Found(AppendRecord header, StoredBatch batch) {}

    @Override
    public CompletableFuture<Long> start(LogReader logs) {
        if (deletedBefore == end) {
            return CompletableFuture.completedFuture(end);
        }
        return startUnder(logs, logs::firstKept, deletedBefore);
}

/** Where it would start, at {@code from} or later, if each log began at the given entry. */
CompletableFuture<Long> startUnder(LogReader logs, LongFunction<CompletableFuture<Long>> firstKept, long from) {
return new StartFinder(firstKept, from, pointer -> childrenOf(logs, pointer))
.find(Pointer.readAll(new ByteReader(edge)), end)
.thenApply(kept -> Math.max(kept, from));
}

    @Override
    public CompletableFuture<List<StoredBatch>> read(LogReader logs, long offset, int maxBytes) {
        if (offset < deletedBefore) {
            return CompletableFuture.failedFuture(new Expired(offset));
        }
        if (offset >= end) {
            return CompletableFuture.completedFuture(List.of());
        }
        int wanted = Math.min(MAX_BATCHES_PER_READ, 1 + maxBytes / SMALL_BATCH_BYTES);
        return descend(logs, Pointer.readAll(new ByteReader(edge)), offset, wanted)
                .thenCompose(batches -> readWaves(logs, batches, FIRST_WAVE, maxBytes, new ArrayList<>()));
    }

    @Override
    public CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(LogReader logs, long timestamp) {
        if (end == 0 || maxTimestamp < timestamp) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return start(logs)
                .thenCompose(start -> start == end
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : search(logs, timestamp, start, end - 1).thenApply(Optional::of));
    }

    CompletableFuture<StoredBatch> search(LogReader logs, long timestamp, long low, long high) {
        expect(low <= high);
        long middle = (low + high) >>> 1;
        return descend(logs, Pointer.readAll(new ByteReader(edge)), middle, 1)
                .thenCompose(batches -> readBatch(logs, batches.get(0)))
                .thenCompose(found -> {
                    long first = found.header().offset();
                    expect(first <= middle && middle - first < found.header().records());
                    if (found.header().maxTimestamp() < timestamp) {
                        return search(logs, timestamp, first + found.header().records(), high);
                    }
                    return first <= low
                            ? CompletableFuture.completedFuture(found.batch())
                            : search(logs, timestamp, low, first);
                });
    }

    /** Pointers to about {@code wanted} batches from {@code offset} on, reading one level of the tree at a time. */
    private CompletableFuture<List<Pointer>> descend(LogReader logs, List<Pointer> pointers, long offset, int wanted) {
        expect(!pointers.isEmpty());
        int from = pointers.size() - 1;
        while (from > 0 && pointers.get(from).offset() > offset) {
            from--;
        }
        int to = from + 1;
        for (double covered = 1; to < pointers.size() && covered < wanted; to++) {
            covered += Math.pow(IndexEdge.FANOUT, pointers.get(to).level());
        }
        List<Pointer> needed = pointers.subList(from, to);
        if (needed.stream().allMatch(pointer -> pointer.level() == 0)) {
            return CompletableFuture.completedFuture(needed);
        }
        return all(needed, pointer -> childrenOf(logs, pointer))
                .thenCompose(nodes ->
                        descend(logs, nodes.stream().flatMap(List::stream).toList(), offset, wanted));
    }

    private CompletableFuture<List<StoredBatch>> readWaves(
            LogReader logs, List<Pointer> pointers, int wave, long bytesLeft, List<StoredBatch> batches) {
        int size = Math.min(wave, pointers.size());
        return all(pointers.subList(0, size), pointer -> readBatch(logs, pointer))
                .thenCompose(found -> {
                    long left = bytesLeft;
                    for (Found each : found) {
                        left -= each.batch().batch().length;
                        if (left < 0 && !batches.isEmpty()) {
                            break;
                        }
                        batches.add(each.batch());
                    }
                    if (left <= 0 || size == pointers.size()) {
                        return CompletableFuture.completedFuture(batches);
                    }
                    long likelyToFit = 1 + left * size / Math.max(1, bytesLeft - left);
                    int next = (int) Math.min(likelyToFit, Math.min(4 * wave, LARGEST_WAVE));
                    return readWaves(logs, pointers.subList(size, pointers.size()), next, left, batches);
                });
    }

    CompletableFuture<List<Pointer>> childrenOf(LogReader logs, Pointer pointer) {
        if (pointer.level() == 0) {
            return CompletableFuture.completedFuture(List.of(pointer));
        }
        return readRecord(logs, pointer, RecordKind.INDEX).thenApply(in -> {
            expect(in.int64() == hash);
            List<Pointer> children = Pointer.readAll(in);
            expect(!children.isEmpty() && children.stream().allMatch(child -> child.level() == pointer.level() - 1));
            return children;
        });
    }

    private CompletableFuture<Found> readBatch(LogReader logs, Pointer pointer) {
        return readRecord(logs, pointer, RecordKind.APPEND).thenApply(in -> {
            AppendRecord header = AppendRecord.read(in);
            expect(header.hash() == hash && header.offset() == pointer.offset());
            return new Found(header, new StoredBatch(header.offset(), header.records(), in.raw(in.remaining())));
        });
    }

    private static CompletableFuture<ByteReader> readRecord(LogReader logs, Pointer pointer, RecordKind kind) {
        RecordPosition position = pointer.position();
        return logs.readRecord(position.logId(), position.entry(), position.at())
                .thenApply(bytes -> {
                    ByteReader in = new ByteReader(bytes);
                    expect(RecordKind.read(in) == kind);
                    return in;
                });
    }

    private static void expect(boolean holds) {
        if (!holds) {
            throw new MalformedException("a topic's index points at a record that isn't the one it names");
        }
    }

    private static <T> CompletableFuture<List<T>> all(
            List<Pointer> pointers, Function<Pointer, CompletableFuture<T>> read) {
        List<CompletableFuture<T>> reads = pointers.stream().map(read).toList();
        return CompletableFuture.allOf(reads.toArray(CompletableFuture<?>[]::new))
                .thenApply(done -> reads.stream().map(CompletableFuture::join).toList());
    }
}
