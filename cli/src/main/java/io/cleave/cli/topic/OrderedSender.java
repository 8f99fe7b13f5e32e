package io.cleave.cli.topic;

import java.time.Duration;
import java.util.Iterator;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Sends records until one fails, so that each partition gets its records up to some point and none after that. Few are
 * unanswered at a time, so the producer's timeout measures a lack of progress and not the length of the input.
 */
final class OrderedSender {
    private static final int WINDOW_BYTES = 64 << 10;
    private static final int RECORD_OVERHEAD_BYTES = 8;

    private final Producer<byte[], byte[]> producer;
    private final Thread caller = Thread.currentThread();
    /** Their numbers, from 1 on. */
    private final NavigableSet<Long> unsaved = new TreeSet<>();

    private long sent;
    private long unansweredBytes;
    private @Nullable Exception failure;

    OrderedSender(Producer<byte[], byte[]> producer) {
        this.producer = producer;
    }

    /** Returns the first failure, once every record that was sent has its answer. It closes the producer. */
    Optional<Exception> sendAll(Iterator<ProducerRecord<byte[], byte[]>> records) throws InterruptedException {
        try (producer) {
            while (awaitRoom() && records.hasNext()) {
                send(records.next());
            }
        }
        return firstFailure();
    }

    /** How many of the first records are saved. */
    synchronized long saved() {
        return unsaved.isEmpty() ? sent : unsaved.first() - 1;
    }

    synchronized long sent() {
        return sent;
    }

    private void send(ProducerRecord<byte[], byte[]> record) {
        int bytes = RECORD_OVERHEAD_BYTES + record.value().length + (record.key() == null ? 0 : record.key().length);
        long number = register(bytes);
        try {
            var unused = producer.send(record, (stored, refusal) -> answered(number, bytes, refusal));
        } catch (IllegalStateException | KafkaException closedMeanwhile) {
            note(number, bytes, closedMeanwhile);
        }
    }

    private void answered(long number, int bytes, @Nullable Exception refusal) {
        // What is refused on the caller's thread has nothing behind it, and the records before it may still be saved.
        if (note(number, bytes, refusal) && !Thread.currentThread().equals(caller)) {
            producer.close(Duration.ZERO);
        }
    }

    private synchronized boolean awaitRoom() throws InterruptedException {
        while (failure == null && unansweredBytes >= WINDOW_BYTES) {
            wait();
        }
        return failure == null;
    }

    private synchronized long register(int bytes) {
        unansweredBytes += bytes;
        unsaved.add(++sent);
        return sent;
    }

    /** Says whether this is the first failure. */
    private synchronized boolean note(long number, int bytes, @Nullable Exception refusal) {
        unansweredBytes -= bytes;
        notifyAll();
        if (refusal == null) {
            unsaved.remove(number);
        } else if (failure == null) {
            failure = refusal;
            return true;
        }
        return false;
    }

    private synchronized Optional<Exception> firstFailure() {
        return Optional.ofNullable(failure);
    }
}
