package io.cleave.core.topic;

import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.ArchiveReader;
import io.cleave.core.archive.Extent;
import io.cleave.core.log.Expired;
import io.cleave.core.log.LogReader;
import io.cleave.core.log.LostEntryException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads a topic for a delivery: from the logs and then from the archive, wherever a trim has put its start. Any thread may use it,
 * once all that the topic had when it was made is durable.
 *
 * <p>A rewrite may move records after that. So a finding that some have gone holds only if this {@link #isCurrent} afterwards, at
 * an owner that then proves that it still has the topic.
 */
public final class OwedRecords {
    private final Topic topic;
    private final @Nullable Archive archiveAsFound;
    private final IndexedView logged;
    private final KeptView kept;
    private final Archive archive;
    private final long start;
    private final long thinnedTo;
    private final long owedFrom;
    private final boolean hasHadLosses;

    /**
     * @param owedFrom of earlier records only what compaction has left is owed, though the logs may have more
     * @param hasHadLosses whether a rewrite can have written records off. Otherwise only transactions leave such gaps
     */
    public OwedRecords(Topic topic, long owedFrom, boolean hasHadLosses) {
        this.topic = topic;
        this.owedFrom = owedFrom;
        this.hasHadLosses = hasHadLosses;
        archiveAsFound = topic.archive();
        archive = Objects.requireNonNullElse(archiveAsFound, Archive.empty(0));
        logged = topic.indexedView(0);
        kept = new KeptView(logged, archive);
        start = topic.start();
        thinnedTo = archive.cleaned().thinnedTo();
    }

    /** On the node's thread. */
    public boolean isCurrent() {
        return Objects.equals(topic.archive(), archiveAsFound);
    }

    /** For reading many topics in one pass. Only {@link #read} can say what a failure means. */
    public TopicView logged() {
        return logged;
    }

    /** Whether the logs may have records there that mustn't be delivered. */
    public boolean isOnlyInArchive(long offset) {
        return offset < Math.min(owedFrom, thinnedTo);
    }

    /** For an offset before the stable one. It never fails. */
    public CompletableFuture<Reading> read(LogReader logs, BatchFormat format, long offset, int maxBytes) {
        Read read = new Read(logs, format, offset, maxBytes);
        return CompletableFuture.completedFuture(read)
                .thenCompose(isOnlyInArchive(offset) ? Read::olderThanOwed : Read::fromEither)
                .thenApply(found -> found.end() > offset
                        ? found
                        : again(offset, new IOException("it isn't known yet what has expired")))
                .exceptionally(failure -> again(
                        offset,
                        failure instanceof CompletionException
                                ? Objects.requireNonNullElse(failure.getCause(), failure)
                                : failure));
    }

    private static Reading again(long offset, Throwable failure) {
        return new Reading(Reading.Kind.TRY_AGAIN, List.of(), offset, failure);
    }

    private static Reading.Kind kindOf(Throwable finalFailure) {
        return Expired.caused(finalFailure) ? Reading.Kind.EXPIRED : Reading.Kind.LOST;
    }

    private static <T> CompletableFuture<T> ifGone(
            CompletableFuture<T> read, Function<Throwable, CompletableFuture<T>> instead) {
        return read.exceptionallyCompose(failure -> LostEntryException.isGoneForGood(failure)
                ? instead.apply(failure)
                : CompletableFuture.failedFuture(failure));
    }

    private final class Read {
        private final LogReader logs;
        private final BatchFormat format;
        private final long offset;
        private final int maxBytes;
        private final ArchiveReader<StoredBatch> blocks;

        Read(LogReader logs, BatchFormat format, long offset, int maxBytes) {
            this.logs = logs;
            this.format = format;
            this.offset = offset;
            this.maxBytes = maxBytes;
            blocks = kept.archiveIn(logs);
        }

        CompletableFuture<Reading> fromEither() {
            return ifGone(orOnlyTheFirst(this::fromLogs), this::aroundGapInLogs);
        }

        /** Later records are owed whole, so the logs come first for them. */
        CompletableFuture<Reading> olderThanOwed() {
            return fromArchive().thenApply(found -> found.before(owedFrom));
        }

        private CompletableFuture<Reading> fromArchive() {
            Extent root = archive.root();
            if (root == null || offset >= root.end()) {
                return CompletableFuture.completedFuture(gapInArchive(archive.archivedTo()));
            }
            return ifGone(
                    orOnlyTheFirst(bytes -> fromBlocks(root, bytes)),
                    failure -> endOfLossIn(root).thenApply(end -> Reading.without(kindOf(failure), end)));
        }

        /** A read also fails for a later batch than the one at its offset. */
        private CompletableFuture<Reading> orOnlyTheFirst(IntFunction<CompletableFuture<Reading>> read) {
            return ifGone(read.apply(maxBytes), failure -> read.apply(0));
        }

        private CompletableFuture<Reading> fromLogs(int bytes) {
            return logged.read(logs, offset, Math.max(1, bytes)).thenCompose(read -> {
                List<StoredBatch> decided = read.stream()
                        .takeWhile(batch -> batch.end() <= logged.stable())
                        .toList();
                long end = decided.isEmpty()
                        ? offset
                        : decided.get(decided.size() - 1).end();
                return logged.committedAmong(logs, format, decided)
                        .thenApply(committed -> new Reading(Reading.Kind.RECORDS, committed, end, null));
            });
        }

        private CompletableFuture<Reading> aroundGapInLogs(Throwable failure) {
            CompletableFuture<Reading> archived = offset < archive.archivedTo()
                    ? fromArchive()
                    : CompletableFuture.completedFuture(Reading.without(kindOf(failure), logged.end()));
            return archived.thenCompose(found -> found.kind() != Reading.Kind.RECORDS
                    ? endOfGapInLogs(failure).thenApply(found::before)
                    : CompletableFuture.completedFuture(found));
        }

        private CompletableFuture<Long> endOfGapInLogs(Throwable failure) {
            return ifGone(
                    Expired.caused(failure) ? logged.start(logs) : CompletableFuture.failedFuture(failure),
                    loss -> kept.endOfLoss(logs, offset, LostEntryException::isGoneForGood));
        }

        private CompletableFuture<Reading> fromBlocks(Extent root, int bytes) {
            return blocks.blocksFrom(List.of(root), offset, bytes)
                    .thenCompose(found -> Futures.allJoined(found, block -> blocks.batchesOf(block, offset)))
                    .thenApply(this::upToFirstGap);
        }

        private Reading upToFirstGap(List<StoredBatch> read) {
            List<StoredBatch> run = new ArrayList<>();
            long next = offset;
            for (StoredBatch batch : read) {
                // A rewrite puts an empty batch in the place of a last one that has gone.
                boolean isEmpty = Arrays.equals(
                        batch.batch(), format.empty(batch.offset()).batch());
                if (isEmpty || batch.offset() > (next == offset ? next : Math.max(next, thinnedTo))) {
                    if (next == offset) {
                        return gapInArchive(isEmpty ? batch.end() : batch.offset());
                    }
                    break;
                }
                if (!format.isMarker(batch)) {
                    run.add(batch);
                }
                next = batch.end();
            }
            return new Reading(offset < thinnedTo ? Reading.Kind.COMPACTED : Reading.Kind.RECORDS, run, next, null);
        }

        /** An archive doesn't say why it lacks an offset. Where that is in doubt, the records count as gone. */
        private Reading gapInArchive(long end) {
            if (offset < start && (end >= start || offset >= thinnedTo)) {
                return Reading.without(Reading.Kind.EXPIRED, Math.min(end, start));
            }
            if (offset < thinnedTo) {
                return Reading.without(Reading.Kind.COMPACTED, Math.min(end, thinnedTo));
            }
            return Reading.without(hasHadLosses ? Reading.Kind.LOST : Reading.Kind.COMPACTED, end);
        }

        private CompletableFuture<Long> endOfLossIn(Extent extent) {
            CompletableFuture<Long> whole = CompletableFuture.completedFuture(extent.end());
            return extent.level() == Extent.BLOCK
                    ? whole
                    : ifGone(
                            blocks.partsOf(extent)
                                    .thenCompose(parts -> endOfLossIn(parts.stream()
                                            .filter(part -> part.end() > offset)
                                            .findFirst()
                                            .orElseThrow())),
                            failure -> whole);
        }
    }
}
