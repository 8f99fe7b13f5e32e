package io.cleave.core.topic;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.Group;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.RingItem;
import io.cleave.core.topic.settings.RecordAges;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A topic's metadata: all that moves in a split. The records stay in the logs that they were written to. A topic with
 * several partitions has one of these for each, at hashes of their own.
 */
public final class Topic implements RingItem {

    private static final int DELETED = 1;
    private static final int HAS_FORGOTTEN = 2;
    private static final int PARTITIONED = 4;

    /** It has settings, or a start that has been moved. */
    private static final int HAS_SETTINGS = 0x40;

    private static final double LOAD_MEMORY_SECONDS = 5;

    /** Its objects' headers and fields and its slot in a page, with the 8-byte references that ZGC uses. */
    private static final int BASE_HEAP_BYTES = 328;

    private static final int HEAP_BYTES_PER_PRODUCER = 128;
    private static final int MIN_INDEX_HEAP_BYTES = 128;

    private final String name;
    private final long hash;
    private final long life;
    private final short partition;
    private final boolean deleted;
    private final IndexEdge index;
    private Partitioning partitioning = Partitioning.SINGLE;

    /** In the order of their ids. */
    ProducerState[] producers = TopicProducers.NONE;

    /** Whether some producer has had digests of its batches, which take memory. */
    private boolean hasDigests;

    private long end;
    private long maxTimestamp = -1;
    private long bytesAppended;
    private TopicSettings settings = TopicSettings.NONE;

    /** Earlier records were deleted on request or by the topic's own retention, though they are still in the logs. */
    private long deletedBefore;

    /** Null unless the topic has a retention of its own, and records that it applies to. */
    private @Nullable RecordAges ages;

    /** When the last write of any forgotten producer was, or -1 if there is none. */
    long forgottenThroughSeconds = -1;

    // Measured afresh by each owner, so never written anywhere.
    private double recentRecords;
    private long recentAsOfNanos;

    private Topic(PartitionRef ref, boolean deleted, IndexEdge index) {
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
        return new Topic(ref(), true, new IndexEdge());
    }

    /** Reads a topic or a group, as {@link RingItem#writeTo} wrote it. */
    public static RingItem read(ByteReader in) {
        long hash = in.int64();
        String name = in.string();
        int flags = in.int8();
        if ((flags & GROUP_FLAG) != 0) {
            return Group.read(hash, name, flags, in);
        }
        long life = in.int64();
        int partition = (flags & PARTITIONED) != 0 ? (int) in.varint() : 0;
        Partitioning partitioning =
                (flags & PARTITIONED) != 0 && partition == 0 ? Partitioning.read(in) : Partitioning.SINGLE;
        Topic topic =
                new Topic(new PartitionRef(name, partition, hash, life), (flags & DELETED) != 0, new IndexEdge(in));
        topic.partitioning = partitioning;
        if ((flags & HAS_FORGOTTEN) != 0) {
            topic.forgottenThroughSeconds = in.varint();
        }
        if ((flags & HAS_SETTINGS) != 0) {
            topic.settings = TopicSettings.read(in);
            topic.deletedBefore = in.varint();
            topic.ages = in.int8() == 0 ? null : RecordAges.read(in);
        }
        topic.end = in.varint();
        topic.bytesAppended = in.varint();
        topic.maxTimestamp = in.signedVarint();
        topic.producers = new ProducerState[in.count()];
        for (int i = 0; i < topic.producers.length; i++) {
            topic.producers[i] = new ProducerState(in);
            topic.hasDigests |= topic.producers[i].hasDigests();
            if (i > 0 && topic.producers[i].id <= topic.producers[i - 1].id) {
                throw new MalformedException("a topic's producers are out of order");
            }
        }
        return topic;
    }

    /** Writes what {@code ItemMap.putAll} reads. The hash is included, since computing it would slow every copy. */
    @Override
    public void writeTo(ByteWriter out, long stamp) {
        boolean partitioned = partition > 0 || partitioning.target() > 1;
        boolean hasSettings = settings.version() > 0 || deletedBefore > 0;
        int flags = (deleted ? DELETED : 0)
                | (hasSettings ? HAS_SETTINGS : 0)
                | (partitioned ? PARTITIONED : 0)
                | (hasForgotten() ? HAS_FORGOTTEN : 0);
        out.varint(stamp).int64(hash).string(name).int8(flags).int64(life);
        if (partitioned) {
            out.varint(partition);
            if (partition == 0) {
                partitioning.writeTo(out);
            }
        }
        index.writeTo(out);
        if (hasForgotten()) {
            out.varint(forgottenThroughSeconds);
        }
        if (hasSettings) {
            settings.writeTo(out);
            out.varint(deletedBefore).int8(ages == null ? 0 : 1);
            if (ages != null) {
                ages.writeTo(out);
            }
        }
        out.varint(end).varint(bytesAppended).signedVarint(maxTimestamp).varint(producers.length);
        for (ProducerState producer : producers) {
            producer.writeTo(out);
        }
    }

    @Override
    public String name() {
        return name;
    }

    @Override
    public long hash() {
        return hash;
    }

    @Override
    public boolean isDeleted() {
        return deleted;
    }

    /** An estimate. An empty topic counts as much as one with a producer and a few batches, since it will have them. */
    @Override
    public int heapBytes() {
        int contents = Math.max(MIN_INDEX_HEAP_BYTES, index.heapBytes())
                + Math.max(1, producers.length) * (HEAP_BYTES_PER_PRODUCER + (hasDigests ? LastBatches.HEAP_BYTES : 0))
                + settings.heapBytes()
                + (ages == null ? 0 : ages.heapBytes());
        return BASE_HEAP_BYTES + name.length() + (deleted ? 0 : contents);
    }

    /** Whether storing the batch would add a producer beyond the first, and so take memory that isn't counted yet. */
    public boolean wouldGainProducer(Append append) {
        return append.producer() != Append.NO_PRODUCER
                && producers.length > 0
                && TopicProducers.indexOf(producers, append.producer()) < 0;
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
        return new IndexedView(hash, life, deletedBefore, end, bytesAppended, maxTimestamp, index.copyOfPointers());
    }

    public TopicSettings settings() {
        return settings;
    }

    /** The topic must then be written whole. */
    public void configure(TopicSettings newSettings) {
        settings = newSettings;
        ages = hasOwnRetention() ? ages : null;
    }

    public boolean hasOwnRetention() {
        return settings.retentionMs() != TopicSettings.UNLIMITED;
    }

    /** Says whether the start has moved. The topic must then be written whole. */
    public boolean deleteBefore(long offset) {
        long start = offset == RecordDeletion.END ? end : offset;
        if (start <= deletedBefore || start > end) {
            return false;
        }
        deletedBefore = start;
        ages = start == end ? null : ages;
        return true;
    }

    /** For a topic with a retention of its own. Says whether anything has changed. It must then be written whole. */
    public boolean applyRetention(long nowNanos, long wallMillis) {
        if (deletedBefore == end) {
            return false;
        }
        ages = ages == null ? new RecordAges() : ages;
        boolean aged = ages.count(end, settings.retentionMs(), nowNanos, wallMillis);
        return deleteBefore(ages.expire(settings.retentionMs())) || aged;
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
                append.resumes() && !append.isFirst() && TopicProducers.indexOf(producers, append.producer()) < 0
                        ? append.sequence()
                        : 0);
        int bytes = append.batch().remaining();
        record.writeTo(log.begin(RecordKind.APPEND)).raw(append.batch());
        applyAppend(record, bytes, log.end(), wallMillis);
        while (index.hasFullNode()) {
            index.writeFullNode(log.begin(RecordKind.INDEX).int64(hash));
            applyIndexNode(log.end());
        }
        return record.offset();
    }

    /** The owner and its heirs both go through here, so a replay can't come out differently. */
    public void applyAppend(AppendRecord record, int batchBytes, RecordPosition position, long wallMillis) {
        Invariant.check(record.offset() == end, "a topic's offsets have a gap or an overlap");
        index.add(end, position);
        end += record.records();
        bytesAppended += batchBytes;
        maxTimestamp = record.maxTimestamp();
        if (record.producer() != Append.NO_PRODUCER) {
            TopicProducers.writerOf(this, record).wrote(record, wallMillis / 1000);
            hasDigests |= record.digest() != Append.NO_DIGEST;
        }
    }

    public void applyIndexNode(RecordPosition position) {
        Invariant.check(index.hasFullNode(), "an index node was written before it was full");
        index.fold(position);
    }

    /** Says whether it forgot any. The topic must then be written whole, so that a replay forgets the same ones. */
    public boolean forgetIdleProducers(long wallMillis, long nowNanos) {
        return TopicProducers.forgetIdle(this, wallMillis, nowNanos);
    }

    public void countLoad(int records, long nowNanos) {
        recentRecords = appendsPerSecond(nowNanos) * LOAD_MEMORY_SECONDS + records;
        recentAsOfNanos = nowNanos;
    }

    /** An average that fades exponentially, so that idle topics need no upkeep. */
    public double appendsPerSecond(long nowNanos) {
        if (recentRecords == 0) {
            return 0;
        }
        return recentRecords
                * Math.exp((recentAsOfNanos - nowNanos) / (LOAD_MEMORY_SECONDS * 1e9))
                / LOAD_MEMORY_SECONDS;
    }

    /** For {@code ItemPage.prefetch}. The result means nothing. */
    public int touch() {
        return name.length() + index.touch() + (producers.length == 0 ? 0 : producers[0].touch());
    }

    boolean hasForgotten() {
        return forgottenThroughSeconds >= 0;
    }

}
