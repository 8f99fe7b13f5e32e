package io.cleave.lab.audit;

import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What transactional writers did and were told, and what readers of committed records got. Any thread may add. */
final class TransactionHistory {
    /** Keeps everything. Each transaction writes here, so this shows how it ended. */
    static final String WHOLE = "txn-whole";

    static final String COMPACTED = "txn-compacted";

    /** Loses its oldest records to the cluster's retention, and to deletions at any offset. */
    static final String FADING = "txn-fading";

    enum Outcome {
        COMMITTED,
        /** No producer that was entitled to has asked to commit it, or an abort was confirmed. */
        ABORTED,
        UNKNOWN
    }

    /** Only its writer's thread changes it. */
    static final class Transaction {
        final String writer;
        final long number;
        final List<Write> writes = new CopyOnWriteArrayList<>();
        volatile Outcome outcome = Outcome.ABORTED;
        volatile long commitAskedAt = Long.MAX_VALUE;

        /** Whether it sets its writer's group's offset to its own number. */
        volatile boolean hasOffset;

        Transaction(String writer, long number) {
            this.writer = writer;
            this.number = number;
        }

        @Override
        public String toString() {
            return "%s.%d (%s)".formatted(writer, number, outcome);
        }
    }

    /** Its name travels in a header. No two writers share a key. */
    record Write(Transaction transaction, int index, TopicPartition partition, String key, int bytes) {
        static final int TOMBSTONE = -1;

        String name() {
            return transaction.writer + "." + transaction.number + "." + index;
        }

        byte @Nullable [] value() {
            String name = name();
            return bytes == TOMBSTONE
                    ? null
                    : name.repeat(bytes / name.length() + 1).substring(0, bytes).getBytes(StandardCharsets.US_ASCII);
        }

        boolean precedes(Write other) {
            return transaction.number == other.transaction.number
                    ? index < other.index
                    : transaction.number < other.transaction.number;
        }

        @Override
        public String toString() {
            return "write %d of %s to %s".formatted(index, transaction, partition);
        }
    }

    record Seen(long offset, Write write, long at) {}

    /** What one reader got from an offset on, without seeking. */
    record Reading(String reader, TopicPartition partition, long from, Queue<Seen> seen) {}

    /** A fetch of stable offsets, made when the writer's transactions up to {@code after} had ended. 0 is none. */
    record FetchedOffset(String writer, long after, long offset) {}

    final Queue<Transaction> transactions = new ConcurrentLinkedQueue<>();
    final Map<String, Write> writes = new ConcurrentHashMap<>();
    final Map<Write, Long> acknowledged = new ConcurrentHashMap<>();
    final Queue<Reading> readings = new ConcurrentLinkedQueue<>();
    final Queue<FetchedOffset> offsets = new ConcurrentLinkedQueue<>();

    Transaction begin(String writer, long number) {
        Transaction transaction = new Transaction(writer, number);
        transactions.add(transaction);
        return transaction;
    }

    Write add(Transaction transaction, TopicPartition partition, String key, int bytes) {
        Write write = new Write(transaction, transaction.writes.size(), partition, key, bytes);
        transaction.writes.add(write);
        writes.put(write.name(), write);
        return write;
    }

    Reading read(String reader, TopicPartition partition, long from) {
        Reading reading = new Reading(reader, partition, from, new ConcurrentLinkedQueue<>());
        readings.add(reading);
        return reading;
    }
}
