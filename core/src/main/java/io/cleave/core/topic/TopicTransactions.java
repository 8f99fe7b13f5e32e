package io.cleave.core.topic;

import io.cleave.core.Invariant;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import io.cleave.core.ring.ItemFlags;
import io.cleave.core.ring.TransactionRef;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A topic's open transactions, and its index of those that were aborted. It has none of this while there are neither. */
public final class TopicTransactions {
    private static final int BASE_HEAP_BYTES = 160;
    private static final int HEAP_BYTES_PER_TRANSACTION = 160;

    /** @param first the offset of its first batch */
    private record Open(TransactionRef transaction, long first) {}

    /** By producer, in the order of their first offsets. */
    private final Map<Long, Open> open = new LinkedHashMap<>(2);

    /** It leads to ABORT records. Each one's key is the offset after the marker before its own, so a search meets none that has expired. */
    private IndexEdge aborts = new IndexEdge();

    /** The offset after the last abort's marker. */
    private long abortedTo;

    /** The transaction's first batch must follow in the same entry. */
    public static void begin(Topic topic, TransactionRef transaction, OwnLog log) {
        transaction.writeTo(log.begin(RecordKind.BEGIN).int64(topic.hash()));
        log.end();
        applyBegin(topic, transaction);
    }

    public static void applyBegin(Topic topic, TransactionRef transaction) {
        TopicTransactions all = Objects.requireNonNullElseGet(topic.transactions(), TopicTransactions::new);
        Open earlier = all.open.put(transaction.producer(), new Open(transaction, topic.end));
        Invariant.check(earlier == null, "a producer has two transactions open in one topic");
        topic.setTransactions(all);
    }

    /** Stores the marker of the producer's open transaction. That is a batch, but counts neither as the producer's nor for the topic's timestamps. */
    public static void end(
            Topic topic, long producer, boolean commits, BatchFormat format, OwnLog log, long wallMillis) {
        TopicTransactions all = Objects.requireNonNull(topic.transactions());
        Open ended = Objects.requireNonNull(all.open.get(producer));
        ByteBuffer batch = format.marker(producer, ended.transaction.epoch(), commits, wallMillis);
        long marker =
                topic.store(new Append(topic.ref(), false, Append.NO_PRODUCER, -1, -1, 1, -1, batch), log, wallMillis);
        if (commits) {
            log.begin(RecordKind.COMMIT).int64(topic.hash()).int64(producer);
            log.end();
            applyCommit(topic, producer);
            return;
        }
        long stableAfter = all.open.values().stream()
                .filter(other -> !other.equals(ended))
                .mapToLong(Open::first)
                .findFirst()
                .orElse(topic.end);
        new Abort(producer, ended.first, marker, stableAfter)
                .writeTo(log.begin(RecordKind.ABORT).int64(topic.hash()));
        applyAbort(topic, producer, log.end());
        topic.writeFullNodes(all.aborts, log);
    }

    public static void applyCommit(Topic topic, long producer) {
        TopicTransactions all = Objects.requireNonNull(topic.transactions());
        all.open.remove(producer);
        if (!all.hasOpen() && all.abortedTo == 0) {
            topic.setTransactions(null);
        }
    }

    public static void applyAbort(Topic topic, long producer, RecordPosition position) {
        TopicTransactions all = Objects.requireNonNull(topic.transactions());
        all.open.remove(producer);
        all.aborts.add(all.abortedTo, position);
        all.abortedTo = topic.end;
    }

    static TopicTransactions read(int flags, ByteReader in) {
        TopicTransactions all = new TopicTransactions();
        for (int left = (flags & ItemFlags.HAS_TRANSACTIONS) != 0 ? in.count() : 0; left > 0; left--) {
            TransactionRef transaction = TransactionRef.read(in);
            all.open.put(transaction.producer(), new Open(transaction, in.varint()));
        }
        if ((flags & ItemFlags.HAS_ABORTS) != 0) {
            all.abortedTo = in.varint();
            all.aborts = new IndexEdge(in);
        }
        return all;
    }

    int flags() {
        return (hasOpen() ? ItemFlags.HAS_TRANSACTIONS : 0) | (abortedTo > 0 ? ItemFlags.HAS_ABORTS : 0);
    }

    void writeTo(ByteWriter out) {
        if (hasOpen()) {
            out.varint(open.size());
            open.values().forEach(each -> each.transaction.writeTo(out).varint(each.first));
        }
        if (abortedTo > 0) {
            aborts.writeTo(out.varint(abortedTo));
        }
    }

    int heapBytes() {
        return BASE_HEAP_BYTES + aborts.heapBytes() + open.size() * HEAP_BYTES_PER_TRANSACTION;
    }

    boolean hasOpen() {
        return !open.isEmpty();
    }

    int openCount() {
        return open.size();
    }

    List<TransactionRef> allOpen() {
        return open.values().stream().map(Open::transaction).toList();
    }

    @Nullable
    TransactionRef openOf(long producer) {
        Open found = open.get(producer);
        return found == null ? null : found.transaction;
    }

    /** Of the producer's open transaction, or -1. */
    long firstOffsetOf(long producer) {
        Open found = open.get(producer);
        return found == null ? -1 : found.first;
    }

    long firstOpenOffsetOr(long end) {
        return hasOpen() ? open.values().iterator().next().first : end;
    }

    IndexEdge abortEdge() {
        return aborts;
    }

    AbortIndex abortIndex(long hash) {
        return abortedTo == 0 ? AbortIndex.NONE : new AbortIndex(hash, abortedTo, aborts.copyOfPointers());
    }
}
