package io.cleave.core.rewrite;

import io.cleave.core.Futures;
import io.cleave.core.archive.Archive;
import io.cleave.core.archive.Cleaned;
import io.cleave.core.archive.Extent;
import io.cleave.core.archive.Gaps;
import io.cleave.core.archive.Provenance;
import io.cleave.core.log.LostEntryException;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.table.PackTiers;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.KeptView;
import io.cleave.core.topic.StoredBatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Carries out one {@link RewritePlan}. It goes through a partition's segments and then its tail, copies those that must
 * move or be compacted, and publishes an archive that lists the copies in their place. Only publishing changes anything,
 * so a rewrite that fails or is dropped at any point has merely written some bytes that nothing leads to.
 */
public final class Rewrite {
    /** A long rewrite publishes as it goes, so that the next owner needn't move everything again. */
    private static final int SEGMENTS_PER_PUBLICATION = 4;

    /** Each writes the whole catalogue. */
    private static final int MAX_PUBLICATIONS = 32;

    /** Stands for any log that the tail may lie in. */
    private static final long OWN_LOG = 0;

    private static final CompletableFuture<Void> DONE = CompletableFuture.completedFuture(null);

    private final RewritePlan plan;
    private final RewriteSite site;
    private final KeptView view;
    private final BatchSource source;
    private final ArchiveWriter writer;
    private final @Nullable Compaction compaction;

    /** The cut in each log that the archive uses. */
    private final Map<Long, Long> cuts = new ConcurrentHashMap<>();

    /** Of the packs' logs that a restore may have cut short. They are other logs than the one that led to them, so that can outlast them. */
    private final Map<Long, Long> packEnds = new ConcurrentHashMap<>();

    /** The segments that it hasn't come to yet. */
    private final Deque<Extent> ahead = new ArrayDeque<>();

    private PackRules.Choice choice = PackRules.Choice.OWN_LOG;
    private long start;
    private long tailMovesTo;
    private long archivedTo;
    private long bytesFromTail;
    private long bytesPublished;

    /** The end of a batch that was cut into several when its deleted records were left out. */
    private long dividedTo;

    public Rewrite(RewritePlan plan, RewriteSite site) {
        this.plan = plan;
        this.site = site;
        view = plan.view();
        source = new BatchSource(plan, site);
        writer = new ArchiveWriter(view.archiveIn(site.logs()).records(), site, this::provenanceFrom);
        compaction = plan.pass() == null ? null : new Compaction(view, plan.pass(), copiesOnlyTheCut(), source, site);
        start = view.deletedBefore();
        archivedTo = view.archive().archivedTo();
    }

    /** Call it once, when all that the plan's view leads to is durable. */
    public CompletableFuture<Void> run() {
        Executor worker = site.worker();
        return DONE.thenComposeAsync(ready -> findWhatMustMove(), worker)
                .thenComposeAsync(found -> compaction == null ? DONE : compaction.survey(List.copyOf(ahead)), worker)
                .thenCompose(surveyed -> Futures.repeatWhile(() -> !ahead.isEmpty(), this::takeSegment, worker))
                .thenCompose(taken -> tailMovesTo > tailStart() ? chooseTier(OWN_LOG, tailMovesTo) : DONE)
                .thenCompose(chosen -> source.readTail(tailStart(), this::wantsTailAt, this::takeFromTail))
                .thenCompose(taken -> awaitsOperator()
                        ? CompletableFuture.failedFuture(new IllegalStateException(source.describeLoss()))
                        : standInForLostEnd())
                .thenCompose(whole -> publish(true));
    }

    private CompletableFuture<Void> findWhatMustMove() {
        return CompletableFuture.allOf(
                        plan.standing() == RewritePlan.Standing.NEW
                                ? tailStartUnder(site::firstKept, view.tailStart())
                                        .thenAccept(found -> start = found > view.tailStart() ? found : start)
                                : DONE,
                        hasLapsed()
                                ? DONE
                                : tailStartUnder(this::cutOf, view.stable()).thenAccept(found -> tailMovesTo = found),
                        Futures.all(
                                view.archive().needs(),
                                need -> cutOf(need.logId()).thenAccept(cut -> cuts.put(need.logId(), cut))),
                        Futures.all(view.archive().needs(), need -> findPackEnd(need.logId())),
                        source.segments().thenAccept(ahead::addAll))
                .thenRun(() -> {
                    if (tailMovesTo > Math.max(view.stable(), tailStart())) {
                        throw new IllegalStateException(
                                "a transaction that began at offset " + view.stable() + " is still open");
                    }
                    ahead.removeIf(segment -> segment.end() <= start);
                    // A delivery that is behind mustn't make the tail begin among expired entries.
                    archivedTo = start > view.tailStart() ? start : archivedTo;
                });
    }

    /** If a node of the index is lost, the whole tail is gone through, which finds out what that costs. */
    private CompletableFuture<Long> tailStartUnder(LongFunction<CompletableFuture<Long>> cut, long ifIndexIsLost) {
        return view.tailStartUnder(site.logs(), cut)
                .exceptionallyCompose(failure -> LostEntryException.costsRecords(failure)
                        ? CompletableFuture.completedFuture(ifIndexIsLost)
                        : CompletableFuture.failedFuture(failure));
    }

    /** A secured partition has nothing in entries that have gone, so the store needn't be asked. */
    private CompletableFuture<Long> cutOf(long logId) {
        long cut = plan.cut().applyAsLong(logId);
        return plan.standing() == RewritePlan.Standing.SECURED
                ? CompletableFuture.completedFuture(cut)
                : site.firstKept(logId).thenApply(first -> Math.max(first, cut));
    }

    private CompletableFuture<Void> findPackEnd(long logId) {
        return plan.standing() == RewritePlan.Standing.SECURED || PackTiers.of(logId) == PackTiers.NONE
                ? DONE
                : site.logs().soundEntries(logId).thenAccept(sound -> packEnds.put(logId, sound.to()));
    }

    private long tailStart() {
        return Math.max(start, view.tailStart());
    }

    private CompletableFuture<Void> takeSegment() {
        Extent segment = ahead.remove();
        if (!isToBeCopied(segment)) {
            return writer.keep(segment);
        }
        if (plan.scope() == RewritePlan.Scope.CHANGES && !mustMove(segment)) {
            return new SegmentThinner(view, writer, site, this::whatStays)
                    .thin(segment, Math.max(start, writer.end()), ahead.isEmpty())
                    .thenCompose(thinned -> publishIfDue());
        }
        return chooseTier(segment.position().logId(), segment.end())
                .thenCompose(
                        chosen -> source.readSegment(segment, Math.max(start, writer.end()), next -> true, this::copy))
                .thenCompose(copied -> publishIfDue());
    }

    /** For records that are about to be copied from that log. */
    private CompletableFuture<Void> chooseTier(long logId, long end) {
        if (!joinsCopies(logId)) {
            choice = site.packing().forRecords(PackTiers.of(logId), end);
        }
        return writer.useTier(choice.tier());
    }

    private boolean joinsCopies(long logId) {
        return writer.wantsMore() && choice.takesIn(logId);
    }

    /** A topic that has changed is likely to do so again, so its catalogue gets no long stay. */
    private int catalogueTier(List<Extent> segments) {
        Extent old = view.archive().root();
        return writer.bytesAdded() == 0 && old != null && old.reachesBelow(plan.cut())
                ? site.packing()
                        .forCatalogue(
                                PackTiers.of(old.position().logId()),
                                segments.get(0).end())
                : PackTiers.NONE;
    }

    private boolean mustMove(Extent segment) {
        RecordPosition last = segment.position();
        return !segment.isSegment()
                || last.entry() >= packEnds.getOrDefault(last.logId(), Long.MAX_VALUE)
                || segment.reachesBelow(logId -> Objects.requireNonNull(cuts.get(logId)));
    }

    private boolean copiesOnlyTheCut() {
        return plan.scope() == RewritePlan.Scope.CUT;
    }

    private boolean isToBeCopied(Extent segment) {
        if (segment.isGap()) {
            return !plan.isCompacted();
        }
        if (mustMove(segment) || copiesOnlyTheCut()) {
            return mustMove(segment);
        }
        long logId = segment.position().logId();
        boolean hasCopiedNeighbour = joinsCopies(logId)
                || (ahead.isEmpty() && tailMovesTo > tailStart() && PackTiers.of(logId) == PackTiers.NONE);
        return (compaction != null && writer.end() < compaction.end())
                || (hasCopiedNeighbour && segment.bytes() < site.limits().smallSegmentBytes());
    }

    private boolean wantsTailAt(long offset) {
        if (copiesOnlyTheCut()) {
            return offset < tailMovesTo;
        }
        return offset < tailMovesTo
                || (compaction != null && offset < compaction.end())
                || (joinsCopies(OWN_LOG) && !hasLapsed());
    }

    private boolean hasLapsed() {
        return plan.standing() == RewritePlan.Standing.LAPSED;
    }

    private CompletableFuture<Void> takeFromTail(BatchSource.Chunk read) {
        BatchSource.Chunk chunk = copiesOnlyTheCut() ? read.before(tailMovesTo) : read;
        long before = writer.bytesAdded();
        return copy(chunk).thenCompose(copied -> {
            archivedTo = chunk.end();
            bytesFromTail += writer.bytesAdded() - before;
            return archivedTo == view.stable() ? DONE : publishIfDue();
        });
    }

    private CompletableFuture<Void> copy(BatchSource.Chunk chunk) {
        if (awaitsOperator()) {
            // It only reads on, so that the operator is told of the last loss and not just the first.
            return DONE;
        }
        List<StoredBatch> left = whatStays(chunk.batches());
        Gaps lost = chunk.lost();
        return plan.isCompacted() && lost.reachBeyond(start)
                ? writer.keep(Extent.gap(lost.from(), lost.to(), view.maxTimestamp()))
                        .thenCompose(kept -> writer.add(left))
                : writer.add(left);
    }

    /** A pass ends at a loss, since its marks go by the records' places. */
    private List<StoredBatch> whatStays(List<StoredBatch> batches) {
        Compaction pass = source.differsFromView() ? null : compaction;
        return batches.stream()
                .flatMap(batch -> (pass != null && batch.offset() < pass.end()
                                ? pass.filter(batch)
                                : withoutDeleted(batch))
                        .stream())
                .toList();
    }

    private List<StoredBatch> withoutDeleted(StoredBatch batch) {
        if (batch.offset() >= start) {
            return List.of(batch);
        }
        try {
            List<StoredBatch> left = site.format().filter(batch, record -> record.offset() >= start);
            dividedTo = left.size() > 1 ? batch.end() : dividedTo;
            return left;
        } catch (BatchFormat.GrowsTooLarge e) {
            return List.of(batch);
        }
    }

    /**
     * A compacted topic doesn't go on without lost records, since a lost tombstone would bring its key back. Unless its archive may
     * have a gap in their place, it can't be rewritten at all.
     */
    private boolean awaitsOperator() {
        return plan.isCompacted() && source.hasWrittenOff() && !site.allowsGaps();
    }

    /** Readers would otherwise wait for ever for a last record that has been written off. */
    private CompletableFuture<Void> standInForLostEnd() {
        return source.hasWrittenOff() && archivedTo == view.stable() && writer.end() < archivedTo
                ? writer.add(List.of(site.format().empty(archivedTo - 1)))
                : DONE;
    }

    /** An archive says that its partition is secured, which one that is being secured is only at the end. */
    private CompletableFuture<Void> publishIfDue() {
        long step = Math.max(
                (long) SEGMENTS_PER_PUBLICATION * site.limits().segmentBytes(),
                view.estimatedBytesFrom(start) / MAX_PUBLICATIONS);
        // A lost part of the old catalogue stands for its segments, and no new catalogue can list it.
        boolean due =
                writer.bytesAdded() - bytesPublished >= step && ahead.stream().allMatch(Extent::isSegment);
        return due && plan.standing() == RewritePlan.Standing.SECURED && !source.differsFromView()
                ? publish(false)
                : DONE;
    }

    private CompletableFuture<Void> publish(boolean isFinished) {
        bytesPublished = writer.bytesAdded();
        return writer.closeSegment().thenCompose(closed -> {
            List<Extent> segments =
                    Stream.concat(writer.segments().stream(), ahead.stream()).toList();

            return segments.isEmpty()
                    ? site.publish(archiveOf(null, segments, isFinished), start)
                    : writer.rootOver(segments, catalogueTier(segments))
                            .thenCompose(root -> site.publish(archiveOf(root, segments, isFinished), start));
        });
    }

    private Archive archiveOf(@Nullable Extent root, List<Extent> segments, boolean isFinished) {
        long securedIn = hasLapsed() ? Archive.LAPSED : plan.tableEpoch();
        if (archivedTo == 0) {
            return Archive.empty(securedIn);
        }
        long bytes = Extent.bytesOf(segments);
        Cleaned before = view.archive().cleaned();
        Cleaned cleaned = isFinished && compaction != null && !copiesOnlyTheCut() && !source.differsFromView()
                ? compaction.result(bytes)
                : before.unfinished(
                        Math.max(dividedTo, compaction == null ? 0 : Math.min(archivedTo, compaction.end())),
                        Math.min(bytes, before.dirtyBytes() + bytesFromTail));
        return new Archive(
                securedIn,
                archivedTo,
                view.bytesAppended() - view.tailBytesFrom(archivedTo),
                (source.hasTakenOlderCopies() ? cleaned.undone(bytes) : cleaned)
                        .withPurgedTo(site.allowsGaps() && root != null ? purgedTo() : cleaned.thinnedTo()),
                root,
                Archive.needsOf(root, segments),
                Gaps.among(segments));
    }

    private long purgedTo() {
        return compaction == null ? view.archive().cleaned().purgedTo() : compaction.purgedTo();
    }

    /** Any copy will do for a topic that has never been thinned. */
    private Optional<Provenance> provenanceFrom(long offset) {
        Cleaned before = view.archive().cleaned();
        long appliedTo = Math.max(before.purgedTo(), source.hasTakenOlderCopies() ? 0 : before.to());
        return site.allowsGaps() && (compaction != null || before.thinnedTo() > 0)
                ? Optional.of(new Provenance(offset, appliedTo, purgedTo()))
                : Optional.empty();
    }
}
