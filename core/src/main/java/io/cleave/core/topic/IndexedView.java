package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** Finds a topic's batches by walking down from a copy of its index's right edge. */
record IndexedView(
        long hash,
        long life,
        long deletedBefore,
        long end,
        long bytesAppended,
        long maxTimestamp,
        @SuppressWarnings("ArrayRecordComponent") byte[] edge,
        long stable,
        AbortIndex aborts)
        implements TopicView {
    private static final int MAX_BATCHES_PER_READ = 2048;
    private static final int EARLY_FANOUT = 2;
    private static final int SMALL_BATCH_BYTES = 256;

    record Found(AppendRecord header, StoredBatch batch) {}

    /** @param fanout how many children the nodes are taken to have */
    private record Sought(long offset, long records, int batches, double fanout) {
        Sought(long offset, long records, int batches) {
            this(offset, records, batches, IndexEdge.FANOUT);
        }

        Sought below(List<Pointer> children) {
            return new Sought(
                    offset, records, batches, children.size() < IndexEdge.FANOUT ? EARLY_FANOUT : IndexEdge.FANOUT);
        }
    }

    @Override
    public CompletableFuture<Long> start(LogReader logs) {
        if (deletedBefore == end) {
            return CompletableFuture.completedFuture(end);
        }
        return startOfWhatIsLeft(logs, deletedBefore);
    }

    /** What a lost node led to hasn't expired, as far as anybody can tell. */
    CompletableFuture<Long> startOfWhatIsLeft(LogReader logs, long from) {
        return startBy(
                new StartFinder(
                        logs::firstLeft,
                        from,
                        (pointer, until) -> childrenOf(logs, pointer, until)
                                .exceptionallyCompose(failure -> LostEntryException.caused(failure)
                                        ? CompletableFuture.completedFuture(List.of())
                                        : CompletableFuture.failedFuture(failure))),
                from);
    }

    @Override
    public CompletableFuture<List<Abort>> abortsIn(LogReader logs, long from, long to) {
        return aborts.between(logs, from, to);
    }

    /** Where it would start, at {@code from} or later, if each log began at the given entry. */
    CompletableFuture<Long> startUnder(LogReader logs, LongFunction<CompletableFuture<Long>> firstKept, long from) {
        return startBy(new StartFinder(firstKept, from, (pointer, until) -> childrenOf(logs, pointer, until)), from);
    }

    private CompletableFuture<Long> startBy(StartFinder finder, long from) {
        return finder.find(Pointer.readAll(new ByteReader(edge)), end).thenApply(kept -> Math.max(kept, from));
    }

    @Override
    public CompletableFuture<List<StoredBatch>> read(LogReader logs, long offset, int maxBytes) {
        CopiedBatches batches = new CopiedBatches(maxBytes);
        double bytesPerRecord = (double) bytesAppended / Math.max(1, end);
        // The guess at their sizes may be too high.
        long planned = 2L * maxBytes;
        return locate(logs, offset, end - offset, Math.min(MAX_BATCHES_PER_READ, 1 + maxBytes / SMALL_BATCH_BYTES))
                .thenCompose(places -> BatchPass.read(
                        logs, List.of(new BatchPass.Run(places, bytesPerRecord, planned, batches)), planned))
                .thenCompose(done -> batches.result());
    }

    @Override
    public CompletableFuture<List<StoredBatch>> readWhatIsLeft(LogReader logs, long offset, int maxBytes) {
        return read(logs, offset, maxBytes)
                .exceptionallyCompose(failure -> LostEntryException.caused(failure)
                        ? new SurvivingBatches(this, logs)
                                .firstFrom(offset)
                                .thenCompose(next -> read(
                                        logs,
                                        next.map(found -> found.batch().offset())
                                                .orElse(end),
                                        maxBytes))
                        : CompletableFuture.failedFuture(failure));
    }

    @Override
    public CompletableFuture<List<BatchPlace>> locate(LogReader logs, long offset, long records, int maxBatches) {
        if (offset < deletedBefore) {
            return CompletableFuture.failedFuture(new Expired(offset));
        }
        if (offset >= end) {
            return CompletableFuture.completedFuture(List.of());
        }
        return descend(logs, Pointer.readAll(new ByteReader(edge)), end, new Sought(offset, records, maxBatches));
    }

    @Override
    public CompletableFuture<Optional<StoredBatch>> firstAtOrAfter(LogReader logs, long timestamp) {
        if (end == 0 || maxTimestamp < timestamp) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return start(logs)
                .thenCompose(start -> start == end
                        ? CompletableFuture.completedFuture(Optional.empty())
                        : search(logs, timestamp, start, end - 1)
                                .thenApply(Optional::of)
                                .exceptionallyCompose(failure -> LostEntryException.caused(failure)
                                        ? new SurvivingBatches(this, logs).firstAtOrAfter(timestamp, start, end)
                                        : CompletableFuture.failedFuture(failure)));
    }

    CompletableFuture<StoredBatch> search(LogReader logs, long timestamp, long low, long high) {
        expect(low <= high);
        long middle = (low + high) >>> 1;
        return batchAt(logs, middle).thenCompose(found -> {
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

    CompletableFuture<Found> batchAt(LogReader logs, long offset) {
        return descend(logs, Pointer.readAll(new ByteReader(edge)), end, new Sought(offset, 1, 1))
                .thenCompose(batches -> readBatch(logs, batches.get(0)));
    }

    /** For an offset that can't be read: where the batch ends, or the node of the index, that is lost. */
    CompletableFuture<Long> endOfLoss(LogReader logs, long offset, Predicate<Throwable> isLoss) {
        return endOfLoss(logs, Pointer.readAll(new ByteReader(edge)), end(), offset, isLoss);
    }

    private CompletableFuture<Long> endOfLoss(
            LogReader logs, List<Pointer> pointers, long end, long offset, Predicate<Throwable> isLoss) {
        Pointer last = pointers.get(pointers.size() - 1);
        if (last.offset() > offset) {
            return endOfLoss(logs, pointers.subList(0, pointers.size() - 1), last.offset(), offset, isLoss);
        }
        return last.level() == 0
                ? CompletableFuture.completedFuture(end)
                : childrenOf(logs, last, end)
                        .thenCompose(children -> endOfLoss(logs, children, end, offset, isLoss))
                        .exceptionallyCompose(failure -> isLoss.test(failure)
                                ? CompletableFuture.completedFuture(end)
                                : CompletableFuture.failedFuture(failure));
    }

    /** Reads one level of the tree at a time. What the pointers lead to stops at {@code limit}. */
    private CompletableFuture<List<BatchPlace>> descend(
            LogReader logs, List<Pointer> pointers, long limit, Sought sought) {
        expect(!pointers.isEmpty());
        int from = pointers.size() - 1;
        while (from > 0 && pointers.get(from).offset() > sought.offset()) {
            from--;
        }
        int to = from + 1;
        for (double covered = 1;
                to < pointers.size()
                        && covered < sought.batches()
                        && pointers.get(to).offset() - sought.offset() < sought.records();
                to++) {
            covered += Math.pow(sought.fanout(), pointers.get(to).level());
        }
        List<Pointer> needed = pointers.subList(from, to);
        long neededLimit = to < pointers.size() ? pointers.get(to).offset() : limit;
        if (areAllBatches(needed)) {
            return CompletableFuture.completedFuture(placesOf(needed, neededLimit));
        }
        return Futures.all(IntStream.range(0, needed.size()).boxed().toList(), i -> {
                    CompletableFuture<List<Pointer>> node =
                            childrenOf(logs, needed.get(i), Pointer.endOf(needed, i, neededLimit));
                    return i == 0 ? node : orNone(node);
                })
                .thenCompose(nodes -> {
                    List<Pointer> children = new ArrayList<>(IndexEdge.FANOUT * nodes.size());
                    int read = 0;
                    for (; read < nodes.size() && !nodes.get(read).isEmpty(); read++) {
                        children.addAll(nodes.get(read));
                    }
                    return descend(
                            logs, children, Pointer.endOf(needed, read - 1, neededLimit), sought.below(nodes.get(0)));
                });
    }

    /** A read stops short of a node that can't be read. The read that begins there gets the failure. */
    private static CompletableFuture<List<Pointer>> orNone(CompletableFuture<List<Pointer>> node) {
        return node.exceptionallyCompose(failure -> Expired.caused(failure)
                ? CompletableFuture.failedFuture(failure)
                : CompletableFuture.completedFuture(List.of()));
    }

    private static boolean areAllBatches(List<Pointer> pointers) {
        for (Pointer pointer : pointers) {
            if (pointer.level() > 0) {
                return false;
            }
        }
        return true;
    }

    private List<BatchPlace> placesOf(List<Pointer> batches, long limit) {
        List<BatchPlace> places = new ArrayList<>(batches.size());
        for (int i = 0; i < batches.size(); i++) {
            Pointer batch = batches.get(i);
            long next = Pointer.endOf(batches, i, limit);
            places.add(new BatchPlace(hash, batch.offset(), next - batch.offset(), batch.position()));
        }
        return places;
    }

    /** @param until where the offsets end that the pointer leads to */
    CompletableFuture<List<Pointer>> childrenOf(LogReader logs, Pointer pointer, long until) {
        if (pointer.level() == 0) {
            return CompletableFuture.completedFuture(List.of(pointer));
        }
        return readNode(logs, pointer)
                .exceptionallyCompose(failure -> LostEntryException.costsRecords(failure)
                        ? logs.remainsOf(hash, life)
                                .thenApply(remains -> LostNode.childrenOf(pointer, until, remains))
                                .thenCompose(left -> left.isEmpty()
                                        ? CompletableFuture.failedFuture(failure)
                                        : CompletableFuture.completedFuture(left))
                        : CompletableFuture.failedFuture(failure));
    }

    private CompletableFuture<List<Pointer>> readNode(LogReader logs, Pointer pointer) {
        RecordPosition position = pointer.position();
        if (pointer.level() == Pointer.LOST_LEVEL) {
            return logs.firstKept(position.logId())
                    .thenCompose(first -> CompletableFuture.failedFuture(
                            position.entry() < first
                                    ? new Expired(position.logId(), position.entry())
                                    : new LostEntryException(position.logId(), position.entry())));
        }
        return logs.readIndexNode(position).thenApply(bytes -> {
            ByteReader in = new ByteReader(bytes);
            RecordKind kind = RecordKind.read(in);
            boolean isEarly = kind == RecordKind.EARLY_INDEX;
            expect((isEarly || kind == RecordKind.INDEX) && in.int64() == hash);
            List<Pointer> children = Pointer.readAll(in);
            expect(!children.isEmpty());
            for (Pointer child : children) {
                expect(isEarly ? child.level() < pointer.level() : child.level() == pointer.level() - 1);
            }
            return children;
        });
    }

    private static CompletableFuture<Found> readBatch(LogReader logs, BatchPlace place) {
        RecordPosition position = place.position();
        return logs.readRecord(position.logId(), position.entry(), position.at())
                .thenApply(bytes -> {
                    ByteBuffer record = ByteBuffer.wrap(bytes);
                    AppendRecord header = place.open(record);
                    return new Found(header, CopiedBatches.copy(header, record));
                });
    }

    static void expect(boolean holds) {
        if (!holds) {
            throw new MalformedException("a topic's index points at a record that isn't the one it names");
        }
    }
}
