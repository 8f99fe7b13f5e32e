package io.cleave.core.topic;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.Position;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.TopicNames;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A topic's metadata: all that moves in a split. The records stay in the logs that they were written to. */
public final class Topic {
    public static final long NO_MARK = 0;

    private static final ProducerState[] NO_PRODUCERS = {};
    private static final int DELETED = 1;
    private static final int HAS_FORGOTTEN = 2;

    /** How far a client's clock may be ahead of a node's. */
    private static final long SKEW_SECONDS = 60;

    /** Keeps one topic's metadata well inside a log entry. */
    private static final int MAX_PRODUCERS = 10_000;

    /** From here on silent producers are forgotten sooner, so that there is room before newcomers need it. */
    private static final int CROWD = MAX_PRODUCERS / 2;

    private static final double LOAD_MEMORY_SECONDS = 5;

    private final String name;
    private final long hash;
    private final boolean deleted;
    private final IndexEdge index;
    private ProducerState[] producers = NO_PRODUCERS;
    private long end;
    private long maxTimestamp = -1;

    /** When the last write of any forgotten producer was, or -1 if there is none. */
    private long forgottenThroughSeconds = -1;

    // Measured afresh by each owner, so never written anywhere.
    private double recentRecords;
    private long recentAsOfNanos;

    /** Names this life of the topic for a deletion. It isn't written either: a new owner is asked to mark it again. */
    private long mark = NO_MARK;

    private Topic(String name, long hash, boolean deleted, IndexEdge index) {
        this.name = name;
        this.hash = hash;
        this.deleted = deleted;
        this.index = index;
    }

    public static Topic created(String name) {
        return new Topic(name, TopicNames.hash(name), false, new IndexEdge());
    }

    /** Takes a deleted topic's place, so that a copy under way learns of the deletion as of any other change. */
    public Topic tombstone() {
        return new Topic(name, hash, true, new IndexEdge());
    }

    static Topic read(ByteReader in) {
        String name = in.string();
        int flags = in.int8();
        Topic topic = new Topic(name, TopicNames.hash(name), (flags & DELETED) != 0, new IndexEdge(in));
        if ((flags & HAS_FORGOTTEN) != 0) {
            topic.forgottenThroughSeconds = in.varint();
        }
        topic.end = in.varint();
        topic.maxTimestamp = in.signedVarint();
        topic.producers = new ProducerState[in.count()];
        for (int i = 0; i < topic.producers.length; i++) {
            topic.producers[i] = new ProducerState(in);
        }
        return topic;
    }

    /** Writes what {@link TopicMap#putAll} reads. */
    public void writeTo(ByteWriter out, long stamp) {
        int flags = (deleted ? DELETED : 0) | (hasForgotten() ? HAS_FORGOTTEN : 0);
        index.writeTo(out.varint(stamp).string(name).int8(flags));
        if (hasForgotten()) {
            out.varint(forgottenThroughSeconds);
        }
        out.varint(end).signedVarint(maxTimestamp).varint(producers.length);
        for (ProducerState producer : producers) {
            producer.writeTo(out);
        }
    }

    public String name() {
        return name;
    }

    public long hash() {
        return hash;
    }

    public boolean isDeleted() {
        return deleted;
    }

    public void mark(long newMark) {
        mark = newMark;
    }

    public boolean hasMark(long named) {
        return named != NO_MARK && named == mark;
    }

    public TopicView view() {
        return new IndexedView(hash, end, maxTimestamp, index.copyOfPointers());
    }

    /** Null if the batch should be stored; otherwise the answer that it gets instead. */
    public @Nullable Appended answerWithoutStoring(Append append) {
        if (append.producer() == Append.NO_PRODUCER) {
            return null;
        }
        int known = indexOfProducer(append.producer());
        if (known < 0 && mayBeFromForgottenProducer(append)) {
            return Appended.without(Outcome.UNKNOWN_PRODUCER);
        }
        if (known < 0 && producers.length >= MAX_PRODUCERS) {
            // Whoever was pushed out for it might be about to retry.
            return Appended.without(Outcome.CROWDED);
        }
        if (known < 0 || producers[known].epoch < append.producerEpoch()) {
            // Otherwise a refused first batch could be overtaken by the one behind it.
            return append.isFirst() ? null : Appended.without(Outcome.OUT_OF_SEQUENCE);
        }
        return producers[known].epoch > append.producerEpoch()
                ? Appended.without(Outcome.STALE_PRODUCER)
                : producers[known].answerWithoutStoring(append.sequence(), append.records());
    }

    /** Adds the batch to the log, with any index nodes that it fills, and returns its offset. */
    public long store(Append append, OwnLog log, long wallMillis) {
        AppendRecord record = new AppendRecord(
                hash,
                end,
                append.records(),
                append.producer(),
                append.producerEpoch(),
                Math.max(maxTimestamp, append.maxTimestamp()));
        record.writeTo(log.begin(RecordKind.APPEND)).raw(append.batch());
        applyAppend(record, log.end(), wallMillis);
        while (index.hasFullNode()) {
            index.writeFullNode(log.begin(RecordKind.INDEX).int64(hash));
            applyIndexNode(log.end());
        }
        return record.offset();
    }

    /** The owner and its heirs both go through here, so a replay can't come out differently. */
    public void applyAppend(AppendRecord record, Position position, long wallMillis) {
        Invariant.check(record.offset() == end, "a topic's offsets have a gap or an overlap");
        index.add(end, position);
        end += record.records();
        maxTimestamp = record.maxTimestamp();
        if (record.producer() != Append.NO_PRODUCER) {
            producerOf(record).wrote(record.offset(), record.records(), wallMillis / 1000);
        }
    }

    public void applyIndexNode(Position position) {
        Invariant.check(index.hasFullNode(), "an index node was written before it was full");
        index.fold(position);
    }

    /** Says whether it forgot any. The topic must then be written whole, so that a replay forgets the same ones. */
    public boolean forgetIdleProducers(long wallMillis, long nowNanos) {
        int before = producers.length;
        int kept = 0;
        for (ProducerState producer : producers) {
            if (producer.hasExpired(wallMillis / 1000, nowNanos, before >= CROWD)) {
                forgottenThroughSeconds = Math.max(forgottenThroughSeconds, producer.lastWriteSeconds());
            } else {
                producers[kept++] = producer;
            }
        }
        if (kept < before) {
            producers = kept == 0 ? NO_PRODUCERS : Arrays.copyOf(producers, kept);
        }
        return kept < before;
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

    /** For {@link TopicPage#prefetch}. The result means nothing. */
    int touch() {
        return name.length() + index.touch() + (producers.length == 0 ? 0 : producers[0].touch());
    }

    private boolean hasForgotten() {
        return forgottenThroughSeconds >= 0;
    }

    /**
     * Cleave's client marks a late retry of a first batch, and only its age tells a stock client's from a newcomer's.
     * A newcomer with old timestamps is refused too, and gets in by raising its epoch, as clients do after this refusal.
     */
    private boolean mayBeFromForgottenProducer(Append append) {
        if (!hasForgotten()) {
            return false;
        }
        boolean old = append.maxTimestamp() / 1000 <= forgottenThroughSeconds + SKEW_SECONDS;
        return append.sequence() != 0 || (old && append.producerEpoch() == 0);
    }

    private int indexOfProducer(long id) {
        for (int i = 0; i < producers.length; i++) {
            if (producers[i].id == id) {
                return i;
            }
        }
        return -1;
    }

    private ProducerState producerOf(AppendRecord record) {
        int slot = indexOfProducer(record.producer());
        if (slot >= 0 && producers[slot].epoch == record.producerEpoch()) {
            return producers[slot];
        }
        if (slot < 0) {
            slot = producers.length;
            producers = Arrays.copyOf(producers, slot + 1);
        }
        producers[slot] = new ProducerState(record.producer(), record.producerEpoch());
        return producers[slot];
    }
}
