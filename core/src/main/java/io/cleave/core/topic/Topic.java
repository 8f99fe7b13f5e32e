package io.cleave.core.topic;

import io.cleave.core.Invariant;
import io.cleave.core.archive.Archive;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.RingItem;
import io.cleave.core.ring.TransactionRef;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A topic's metadata: all that moves in a split. The records stay in the logs that they were written to. A topic with
 * several partitions has one of these for each, at hashes of their own. {@link TopicCodec} stores it, and {@link
 * TopicProducers} judges its batches.
 *
 * <p>Most topics are objects only while they are being used, and are {@linkplain PackedTopic packed} at the end of the node's turn.
 * Whoever keeps one for longer must {@link #pin} or {@link #hold} it.
 */
public final class Topic implements RingItem {

    private static final String STALE = "a topic was kept beyond its turn without being pinned";

    private final String name;
    private final long hash;
    final long life;
    private final short partition;
    private final boolean deleted;
    final IndexEdge index;
    Partitioning partitioning = Partitioning.SINGLE;

    Producers producers = Producers.NONE;

    @Nullable
    ProducerWatch watch;

    long end;
    long maxTimestamp = -1;
    long bytesAppended;
    TopicSettings settings = TopicSettings.NONE;

    /** Earlier records were deleted on request or by the topic's own retention, though they are still in the logs. */
    long deletedBefore;

    /** Null unless the topic has a retention of its own, and records that it applies to. */
    @Nullable
    RecordAges ages;

    /** Null unless the topic is kept, so that expiry takes none of its records. */
    @Nullable
    Archive archive;

    RareParts rare = RareParts.NONE;

    @Nullable
    FamilyPart family;

    /** When the last write of any forgotten producer was, or -1 if there is none. */
    long forgottenThroughSeconds = -1;

    /** It passes from one life of the name to the next. */
    @Nullable
    ChangeRecord changes;

    boolean isPinned;
    private byte holds;

    /** Its bytes have taken its place, so a change to it would be lost. */
    private boolean isStale;

    Topic(PartitionRef ref, boolean deleted, IndexEdge index) {
        name = ref.topic();
        hash = ref.hash();
        life = ref.life();
        partition = (short) ref.index();
        this.deleted = deleted;
        this.index = index;
    }

    /** A topic of one partition, for where its id doesn't matter. */
    public static Topic created(String name) {
        return created(PartitionRef.named(name).inLife(1));
    }

    /** @param ref has both the name and the life */
    public static Topic created(PartitionRef ref) {
        return new Topic(ref, false, new IndexEdge());
    }

    /** Takes a deleted topic's place, so that a copy under way learns of the deletion as of any other change. */
    public Topic tombstone() {
        Topic tombstone = new Topic(ref(), true, new IndexEdge());
        tombstone.changes = changes;
        return tombstone;
    }

    @Override
    public @Nullable ChangeRecord changes() {
        return changes;
    }

    /** The topic must then be written whole. */
    public void keepChanges(ChangeRecord record) {
        changes = record;
    }

    @Override
    public void writeChanges(ByteWriter out) {
        Objects.requireNonNull(changes).writeTo(out);
    }

    @Override
    public void readChanges(ByteReader in) {
        changes = ChangeRecord.read(in);
    }

    @Override
    public void advanceChanges(long adoptedAtNanos, long nowNanos) {
        if (changes != null) {
            changes.advance(adoptedAtNanos, nowNanos);
            changes = changes.isEmpty() ? null : changes;
        }
    }

    @Override
    public int flags(int formatLevel) {
        return TopicCodec.flagsOf(this, formatLevel);
    }

    @Override
    public void writeBody(ByteWriter out, int flags, int formatLevel) {
        TopicCodec.writeBody(this, /* withProducers= */ true, out, flags, formatLevel);
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long hash() {
        assert !isStale : STALE;
        return hash;
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    /** Keeps this object in its map for as long as the topic stays there. */
    public void pin() {
        Invariant.check(!isStale, STALE);
        isPinned = true;
    }

    /** The same until its map is told to release it. It goes on counting as if it were packed. */
    public void hold() {
        Invariant.check(!isStale, STALE);
        holds++;
    }

    /** For its map. */
    public void release() {
        Invariant.check(--holds >= 0, "a topic was released more often than it was held");
    }

    /** For its map, whenever it has changed. Background work keeps topics with these parts, and may outlast the part. */
    public void pinIfLookedAfter() {
        Invariant.check(!isStale, STALE);
        isPinned |= family instanceof CarrierCursor || !settings.mayBeMember();
    }

    /** Whether it is plain, so that it may be held as a {@link PackedTopic}. */
    public boolean isPackable() {
        return holds == 0 && TopicFootprint.mayBePacked(this);
    }

    /** For its map. */
    public void hasBeenPacked() {
        isStale = true;
    }

    @Override
    public int heapBytes() {
        return TopicFootprint.heapBytes(this);
    }

    public PartitionRef ref() {
        return new PartitionRef(name, partition, hash, life);
    }

    /** Which of its topic's partitions this is. */
    public int partition() {
        return partition;
    }

    public boolean isReferredToBy(PartitionRef ref) {
        return ref.matches(name, partition, life);
    }

    public TopicInfo info() {
        return new TopicInfo(name, life, partitioning.count());
    }

    public Partitioning partitioning() {
        return partitioning;
    }

    /** The topic must then be written whole. */
    public void repartition(Partitioning changed) {
        partitioning = changed;
    }

    /** Whether its owner has work to do at the topic's other partitions. */
    public boolean isChanging() {
        return partitioning.isChanging();
    }

    public TopicView view() {
        return viewFrom(deletedBefore);
    }

    /** With the deleted records that are still {@linkplain #heldFrom held}. */
    public TopicView heldView() {
        return viewFrom(heldFrom());
    }

    private TopicView viewFrom(long start) {
        if (archive == null) {
            return indexedView(start);
        }
        return new KeptView(indexedView(start), archive.archivedTo() <= start ? archive.withoutSegments() : archive);
    }

    /** From here on a kept topic keeps its records. It is before the start while deleted ones have yet to be delivered. */
    public long heldFrom() {
        return family == null ? deletedBefore : Math.min(deletedBefore, family.deliveredTo());
    }

    /** As it is kept, or as it would be if it were kept from now on. */
    public KeptView keptView() {
        return new KeptView(indexedView(heldFrom()), archive == null ? Archive.empty(0) : archive);
    }

    public @Nullable Archive archive() {
        return archive;
    }

    /** The topic must then be written whole. */
    public void keepWith(@Nullable Archive changed) {
        archive = changed != null && changed.archivedTo() <= heldFrom() ? changed.withoutSegments() : changed;
    }

    /** Whether its index leads to every record that it has. */
    public boolean canDoWithoutArchive() {
        return archive == null || archive.archivedTo() <= heldFrom();
    }

    /** Where deletions and its own retention have put its start. */
    public long start() {
        return deletedBefore;
    }

    /** It may also have none that haven't expired. */
    public boolean mayHaveRecords() {
        return end > deletedBefore;
    }

    /** About how many bytes it keeps from expiry, with the deleted records that its archive still lists. */
    public long keptBytes() {
        return archive == null
                ? 0
                : archive.bytes() + (archive.hasLapsed() ? 0 : archive.tailBytesFrom(heldFrom(), end, bytesAppended));
    }

    IndexedView indexedView(long start) {
        TopicTransactions transactions = transactions();
        return new IndexedView(
                hash,
                life,
                start,
                end,
                bytesAppended,
                maxTimestamp,
                index.copyOfPointers(),
                stableFrom(start),
                transactions == null ? AbortIndex.NONE : transactions.abortIndex(hash));
    }

    public long end() {
        assert !isStale : STALE;
        return end;
    }

    /** See {@link TopicView#stable}. */
    public long stable() {
        return stableFrom(deletedBefore);
    }

    private long stableFrom(long start) {
        TopicTransactions transactions = transactions();
        return transactions == null ? end : Math.max(start, transactions.firstOpenOffsetOr(end));
    }

    @Override
    public List<TransactionRef> openTransactions() {
        TopicTransactions transactions = transactions();
        return transactions == null ? List.of() : transactions.allOpen();
    }

    @Override
    public @Nullable TransactionRef openTransactionOf(long producer) {
        TopicTransactions transactions = transactions();
        return transactions == null ? null : transactions.openOf(producer);
    }

    /** The first offset of the producer's open transaction, or -1. */
    public long transactionStartOf(long producer) {
        TopicTransactions transactions = transactions();
        return transactions == null ? -1 : transactions.firstOffsetOf(producer);
    }

    @Nullable
    TopicTransactions transactions() {
        return rare.transactions();
    }

    void setTransactions(@Nullable TopicTransactions transactions) {
        rare = rare.withTransactions(transactions);
    }

    public @Nullable CarrierCursor cursor() {
        return family instanceof CarrierCursor cursor ? cursor : null;
    }

    /** The topic must then be written whole. */
    public void moveCursor(CarrierCursor moved) {
        family = moved;
        keepWith(archive);
    }

    public TopicSettings settings() {
        return settings;
    }

    /** The topic must then be written whole. */
    public void configure(TopicSettings newSettings) {
        if (countersIfAny() != null) {
            counters().configure(settings, newSettings);
        }
        if (!settings.hasOwnRetention() && newSettings.hasOwnRetention()) {
            // They were counted for the cluster's retention. A topic's own runs from when it is first given.
            ages = null;
        }
        settings = newSettings;
    }

    /** Whether its owner may have to look at it now and then, for its retention, for compaction or for a transaction. */
    public boolean needsUpkeep() {
        return archive != null
                || stableFrom(0) < end
                || ages != null
                || (settings.version() > 0 && !settings.values().isEmpty());
    }

    public boolean hasRecordsToDeleteBefore(long offset) {
        return offset == RecordDeletion.END ? end > deletedBefore : offset > deletedBefore && offset <= end;
    }

    /** Says whether the start has moved. The topic must then be written whole. */
    public boolean deleteBefore(long offset) {
        if (!hasRecordsToDeleteBefore(offset)) {
            return false;
        }
        long start = offset == RecordDeletion.END ? end : offset;
        deletedBefore = start;
        rare = rare.withEmptiedFrom(-1);
        ages = start == end ? null : ages;
        keepWith(archive);
        return true;
    }

    TopicCounters counters() {
        TopicCounters counters = countersIfAny();
        if (counters == null) {
            counters = new TopicCounters();
            rare = rare.withCounters(counters);
        }
        return counters;
    }

    @Nullable
    TopicCounters countersIfAny() {
        return rare.counters();
    }

    /** Null if the batch should be stored; otherwise the answer that it gets instead. */
    public @Nullable Appended answerWithoutStoring(Append append) {
        return TopicProducers.answerWithoutStoring(this, append);
    }

    /** Adds the batch to the log, with any index nodes that it fills, and returns its offset. */
    public long store(Append append, OwnLog log, long wallMillis) {
        AppendRecord record = new AppendRecord(
                hash,
                end,
                append.records(),
                append.producer(),
                append.producerEpoch(),
                Math.max(maxTimestamp, append.maxTimestamp()),
                append.digest(),
                append.resumes() && !append.isFirst() && producers.find(append.producer()) == null
                        ? append.sequence()
                        : 0);
        int bytes = append.batch().remaining();
        record.writeTo(log.begin(RecordKind.APPEND)).raw(append.batch());
        apply(record, append.maxTimestamp(), bytes, log.end(), wallMillis);
        writeFullNodes(index, log);
        return record.offset();
    }

    void writeFullNodes(IndexEdge edge, OwnLog log) {
        while (edge.hasFullNode()) {
            edge.writeFullNode(log.begin(RecordKind.INDEX).int64(hash));
            applyIndexNode(log.end());
        }
    }

    public void applyAppend(AppendRecord record, int batchBytes, RecordPosition position, long wallMillis) {
        apply(record, record.maxTimestamp(), batchBytes, position, wallMillis);
    }

    /** The owner and its heirs both go through here, so what a replay stores can't come out differently. */
    private void apply(AppendRecord record, long stampedBy, int batchBytes, RecordPosition position, long wallMillis) {
        Invariant.check(!isStale, STALE);
        Invariant.check(record.offset() == end, "a topic's offsets have a gap or an overlap");
        index.add(end, position);
        end += record.records();
        bytesAppended += batchBytes;
        TopicRetention.countSize(this);
        maxTimestamp = record.maxTimestamp();
        if (record.producer() != Append.NO_PRODUCER) {
            TopicProducers.noteWrite(this, record, stampedBy, wallMillis / 1000);
        }
    }

    /** A node is written as soon as it is full, so only one of the topic's two indexes can have one. */
    public void applyIndexNode(RecordPosition position) {
        TopicTransactions transactions = transactions();
        IndexEdge edge = transactions == null || index.hasFullNode() ? index : transactions.abortEdge();
        Invariant.check(edge.hasFullNode(), "an index node was written before it was full");
        edge.fold(position);
    }

    public boolean isOldButNext(Append append, long wallMillis) {
        return TopicProducers.isOldButNext(this, append, wallMillis);
    }

    public @Nullable Appended doubtAfterACrowd(Append append, long wallMillis) {
        return TopicProducers.doubtAfterACrowd(this, append, wallMillis);
    }

    /** Says whether it forgot any. The topic must then be written whole, so that a replay forgets the same ones. */
    public boolean forgetIdleProducers(long wallMillis, long nowNanos) {
        return TopicProducers.forgetIdle(this, wallMillis, nowNanos);
    }

    /** No retry of a batch at these offsets will be confirmed. The topic must then be written whole. */
    public void disown(long from, long to) {
        TopicProducers.endEpochsOfWriters(this, from, to);
    }

    boolean hasForgotten() {
        return forgottenThroughSeconds >= 0;
    }
}
