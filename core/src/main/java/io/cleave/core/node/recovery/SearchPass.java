package io.cleave.core.node.recovery;

import io.cleave.core.Futures;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.item.ItemCodec;
import io.cleave.core.log.EntryHeader;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.log.Remains;
import io.cleave.core.node.state.Continuation;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.AppendRecord;
import io.cleave.core.topic.RemainsCollector;
import io.cleave.core.topic.Topic;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/** Reads every log that may have held some partitions, once for them all, and finds their {@link Remains}. */
final class SearchPass {
    private final LogReader logs;
    private final Executor background;
    private final Map<Long, Long> lives;
    private final Map<Long, RemainsCollector> collectors = new HashMap<>();

    /** @param lives by hash */
    SearchPass(LogReader logs, Executor background, Map<Long, Long> lives) {
        this.logs = logs;
        this.background = background;
        this.lives = lives;
        lives.forEach((hash, life) -> collectors.put(hash, new RemainsCollector(hash, life)));
    }

    /** Takes each log's number of entries by its id, and gives the remains by hash. */
    CompletableFuture<Map<Long, Remains>> run(Map<Long, Long> ends) {
        Iterator<Map.Entry<Long, Long>> left = ends.entrySet().stream()
                .sorted(Comparator.comparingLong((Map.Entry<Long, Long> log) ->
                                Incarnation.ofLog(log.getKey()).joinedAt())
                        // No pack has a block that is newer than one of a pass of compaction.
                        .thenComparing(log -> PackTiers.of(log.getKey()) == PackTiers.NONE)
                        .thenComparingLong(Map.Entry::getKey))
                .iterator();
        return Futures.repeatWhile(
                        left::hasNext,
                        () -> {
                            Map.Entry<Long, Long> log = left.next();
                            return search(log.getKey(), log.getValue());
                        },
                        background)
                .thenApply(done -> collectors.entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, each -> each.getValue().result())));
    }

    private CompletableFuture<Void> search(long logId, long end) {
        return (PackTiers.of(logId) == PackTiers.NONE
                        ? mayHaveHeldAny(logId, end)
                        : CompletableFuture.completedFuture(true))
                .thenCompose(may -> may ? logs.firstKept(logId) : CompletableFuture.completedFuture(end))
                .thenCompose(first -> {
                    long[] next = {first};
                    return new LogScan(logs, logId, background).forwards(first, end, (entry, bytes) -> {
                        if (bytes.isPresent()) {
                            if (entry != next[0]) {
                                collectors.values().forEach(RemainsCollector::entriesAreMissing);
                            }
                            next[0] = entry + 1;
                            collect(logId, entry, bytes.get());
                        }
                        return true;
                    });
                })
                .thenRun(() -> collectors.values().forEach(RemainsCollector::logEnds));
    }

    /** A log's last checkpoint has its topics and names the ranges that it gave away, so most logs of a large cluster needn't be read through. */
    private CompletableFuture<Boolean> mayHaveHeldAny(long logId, long end) {
        return new Replayer(logs, background)
                .advance(
                        new Replay(
                                logId,
                                lives.keySet().stream()
                                        .map(hash -> new HashRange(hash, hash))
                                        .toList()),
                        end)
                .thenApply(replay -> lives.keySet().stream().anyMatch(replay::mayHaveHeld))
                .exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                        ? CompletableFuture.completedFuture(true)
                        : CompletableFuture.failedFuture(failure));
    }

    private void collect(long logId, long entry, byte[] bytes) {
        ByteReader in = new ByteReader(bytes);
        long stamp = EntryHeader.read(in).stamp();
        while (in.remaining() > 0) {
            RecordPosition position = new RecordPosition(logId, entry, in.position());
            ByteReader record = in.slice(in.int32());
            int end = in.position();
            collect(record, position, stamp, () -> Arrays.copyOfRange(bytes, position.at() + Integer.BYTES, end));
        }
    }

    private void collect(ByteReader record, RecordPosition position, long stamp, Supplier<byte[]> whole) {
        switch (RecordKind.read(record)) {
            case APPEND -> {
                AppendRecord header = AppendRecord.read(record);
                collectorOf(header.hash()).ifPresent(each -> each.batch(header, position, stamp));
            }
            case INDEX, EARLY_INDEX -> collectorOf(record.int64()).ifPresent(each -> each.indexNode(record, position));
            case BLOCK, PACKED_BLOCK ->
                collectorOf(record.int64(), record.int64()).ifPresent(each -> each.block(whole.get(), position));
            case EXTENTS ->
                collectorOf(record.int64(), record.int64()).ifPresent(each -> each.extents(whole.get(), position));
            case TOPICS -> collectCopies(record, false);
            case STAGED -> {
                record.varint();
                collectCopies(record, true);
            }
            case CONTINUE -> {
                Continuation continuation = Continuation.read(record);
                collectors.forEach((hash, collector) -> {
                    if (continuation.entry() == position.entry()
                            && continuation.range().contains(hash)) {
                        collector.continued();
                    }
                });
            }
            default -> {}
        }
    }

    private void collectCopies(ByteReader items, boolean areStaged) {
        while (items.remaining() > 0) {
            ItemCodec.Stored copy = ItemCodec.read(items);
            RemainsCollector collector = collectors.get(copy.item().hash());
            if (collector != null && copy.item() instanceof Topic topic) {
                if (areStaged) {
                    collector.staged(topic, copy.stamp());
                } else {
                    collector.held(topic, copy.stamp());
                }
            }
        }
    }

    private Optional<RemainsCollector> collectorOf(long hash, long life) {
        return collectorOf(hash).filter(each -> Objects.equals(lives.get(hash), life));
    }

    private Optional<RemainsCollector> collectorOf(long hash) {
        return Optional.ofNullable(collectors.get(hash));
    }
}
