package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One pass of compaction. It first {@linkplain #survey surveys} the new records for each key's latest offset, and then
 * {@linkplain #filter filters} every batch from the start, oldest first.
 *
 * <p>When the new keys don't fit into memory, it marks the records that those so far replace, with one bit for each, and
 * goes on with the next keys. That reads the records again but writes them only once, and what is written takes disk
 * space until its ledger goes.
 */
final class Compaction {
    /** Bounds how long a pass goes on without a result. The next one takes the keys that are left. */
    private static final int MAX_MARKINGS = 16;

    /** So the marks take less memory than the keys. */
    private static final int MAX_MARKS_PER_KEY = 256;

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final KeptView view;
    private final RewritePlan.Pass pass;
    private final BatchSource source;
    private final RewriteSite site;
    private final KeyMap keys;
    private final int maxMarkings;

    /** By each record's place among those that the view has, since offsets may be far apart. */
    private final BitSet replaced = new BitSet();

    private long place;
    private int markings;
    private long surveyedTo;
    private boolean isIncomplete;
    private long cleanBytes;
    private long purgedTo;
    private long firstTombstone = Cleaned.NO_TOMBSTONE;
    private long lastTombstone = Cleaned.NO_TOMBSTONE;

    /** @param isPartial whether it will be shown only some of the batches. Places and tombstones' ages then mean nothing */
    Compaction(KeptView view, RewritePlan.Pass pass, boolean isPartial, BatchSource source, RewriteSite site) {
        this.view = view;
        this.pass = isPartial ? new RewritePlan.Pass(pass.to(), 0, pass.salt()) : pass;
        maxMarkings = isPartial ? 0 : MAX_MARKINGS;
        this.source = source;
        this.site = site;
        keys = new KeyMap(pass.salt());
        purgedTo = view.archive().cleaned().purgedTo();
        surveyedTo = Math.max(view.archive().cleaned().to(), isPartial ? view.tailStart() : view.deletedBefore());
    }

    /** Every batch before this offset must be filtered. */
    long end() {
        return surveyedTo;
    }

    CompletableFuture<Void> survey(List<Extent> segments) {
        return mapKeys(segments)
                .thenCompose(mapped -> Futures.repeatWhile(
                        () -> surveyedTo < pass.to() && markings < maxMarkings && place <= maxMarks(),
                        () -> mark(segments).thenCompose(marked -> mapFurtherKeys(segments)),
                        site.worker()))
                .thenRun(() -> place = 0);
    }

    List<StoredBatch> filter(StoredBatch batch) {
        if (batch.offset() >= surveyedTo) {
            return List.of(batch);
        }
        List<StoredBatch> left;
        try {
            left = site.format().isMarker(batch)
                    ? List.of(batch)
                    : site.format().filter(batch, this::stays);
        } catch (BatchFormat.GrowsTooLarge e) {
            isIncomplete = true;
            left = List.of(batch);
        }
        // It is empty only if it stands for a last record that was lost or aborted.
        left = left.isEmpty() && batch.end() == view.stable()
                ? List.of(site.format().empty(view.stable() - 1))
                : left;
        left.forEach(each -> cleanBytes += each.batch().length);
        return left;
    }

    /** An incomplete pass may have left values that a tombstone hides, so no further tombstone may begin to age. */
    Cleaned result(long archivedBytes) {
        long to = isIncomplete ? view.archive().cleaned().to() : surveyedTo;
        return new Cleaned(
                to,
                Math.max(surveyedTo, view.archive().cleaned().thinnedTo()),
                Math.max(0, archivedBytes - cleanBytes),
                firstTombstone,
                lastTombstone,
                purgedTo);
    }

    /** As in {@link Cleaned}, so far. */
    long purgedTo() {
        return purgedTo;
    }

    private CompletableFuture<Void> mapKeys(List<Extent> segments) {
        return source.readAll(segments, surveyedTo, next -> next < pass.to() && hasRoom(), chunk -> {
                    for (StoredBatch batch : chunk.batches()) {
                        if (batch.end() <= pass.to() && hasRoom()) {
                            site.format().scan(batch, this::map);
                            surveyedTo = batch.end();
                        }
                    }
                    return DONE;
                })
                .thenRun(() -> surveyedTo = hasRoom() ? Math.max(surveyedTo, pass.to()) : surveyedTo);
    }

    private void map(BatchFormat.Keyed record) {
        if (record.key() != null) {
            keys.put(record.key(), record.offset());
        }
    }

    private CompletableFuture<Void> mark(List<Extent> segments) {
        markings++;
        place = 0;
        return source.readAll(segments, view.deletedBefore(), next -> next < surveyedTo, chunk -> {
            for (StoredBatch batch : chunk.batches()) {
                site.format().scan(batch, record -> {
                    if (place++ < maxMarks() && hasLaterValue(record)) {
                        replaced.set((int) place - 1);
                    }
                });
            }
            return DONE;
        });
    }

    /** The keys may be forgotten only if the marks say all that they do. */
    private CompletableFuture<Void> mapFurtherKeys(List<Extent> segments) {

        if (place > maxMarks()) {
            return DONE;
        }
        keys.clear();
        return mapKeys(segments);
    }

    private boolean stays(BatchFormat.Keyed record) {
        boolean isMarked = place < maxMarks() && replaced.get((int) place);
        place++;
        if (isMarked || record.offset() < view.deletedBefore() || hasLaterValue(record)) {
            return false;
        }
        if (record.key() == null || !record.isTombstone()) {
            return true;
        }
        // Readers know that they have read everything by the last record.
        if (record.offset() < pass.tombstonesGoBefore() && record.offset() < view.stable() - 1) {
            purgedTo = Math.max(purgedTo, record.offset() + 1);
            return false;
        }
        firstTombstone = firstTombstone == Cleaned.NO_TOMBSTONE ? record.offset() : firstTombstone;
        lastTombstone = record.offset();
        return true;
    }

    private boolean hasLaterValue(BatchFormat.Keyed record) {
        return record.key() != null && keys.latestOffsetOf(record.key()) > record.offset();
    }

    private boolean hasRoom() {
        return keys.size() < site.limits().maxKeys();
    }

    private long maxMarks() {
        return Math.min(
                Integer.MAX_VALUE, (long) MAX_MARKS_PER_KEY * site.limits().maxKeys());
    }
}
