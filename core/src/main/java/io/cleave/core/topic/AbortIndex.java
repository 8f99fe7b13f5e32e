package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.RecordKind;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Finds a topic's aborted transactions from a copy of their index's right edge.
 *
 * @param abortedTo the offset after the last one's marker
 */
record AbortIndex(
        long hash,
        long abortedTo,
        @SuppressWarnings("ArrayRecordComponent") byte[] edge) {
    static final AbortIndex NONE = new AbortIndex(0, 0, new byte[0]);

    private static final int MAX_READS_AT_ONCE = 256;

    /** See {@link TopicView#abortsIn}. */
    CompletableFuture<List<Abort>> between(LogReader logs, long from, long to) {
        return from >= Math.min(to, abortedTo)
                ? CompletableFuture.completedFuture(List.of())
                : collect(logs, from, to, 1, new ArrayList<>());
    }

    /** Goes through those whose markers are at or after {@code next}, until one shows that no later one began before {@code to}. */
    private CompletableFuture<List<Abort>> collect(LogReader logs, long next, long to, int atOnce, List<Abort> found) {
        return new IndexedView(hash, 0, 0, abortedTo, 0, -1, edge, abortedTo, NONE)
                .locate(logs, next, abortedTo - next, atOnce)
                .thenCompose(places -> Futures.all(places, place -> read(logs, place)))
                .thenCompose(aborts -> {
                    for (Abort abort : aborts) {
                        if (abort.first() < to) {
                            found.add(abort);
                        }
                        if (abort.stableAfter() >= to || abort.marker() + 1 == abortedTo) {
                            return CompletableFuture.completedFuture(found);
                        }
                    }
                    long after = aborts.get(aborts.size() - 1).marker() + 1;
                    return collect(logs, after, to, Math.min(MAX_READS_AT_ONCE, IndexEdge.FANOUT * atOnce), found);
                });
    }

    private CompletableFuture<Abort> read(LogReader logs, BatchPlace place) {
        return logs.readIndexNode(place.position()).thenApply(bytes -> {
            ByteReader in = new ByteReader(bytes);
            IndexedView.expect(RecordKind.read(in) == RecordKind.ABORT && in.int64() == hash);
            Abort abort = Abort.read(in);
            IndexedView.expect(abort.marker() + 1 == place.offset() + place.records());
            return abort;
        });
    }
}
