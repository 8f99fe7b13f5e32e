package io.cleave.lab.traffic;

import com.google.common.util.concurrent.Uninterruptibles;
import io.cleave.lab.history.Entry;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * One member of the {@link Backlog}'s group. It checks every byte, and begins again whenever it has caught up, so that it is behind
 * whenever something happens.
 */
final class BacklogReader implements ConsumerRebalanceListener, AutoCloseable {
    private static final long NOTE_EVERY = 100 * LabClock.MILLISECOND;

    private static final class Place {
        final int topic;
        long offset;
        long servedAt = LabClock.now();

        Place(int topic) {
            this.topic = topic;
        }
    }

    private final Backlog backlog;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Thread thread = Threads.named("stock-client-backlog").newThread(this::run);
    private final Map<TopicPartition, Place> unfinished = new HashMap<>();
    private volatile int topics;
    private volatile long from = Long.MAX_VALUE;
    private volatile long until;

    private long servedAt;
    private int records;
    private long longestGap;
    private long longestTopicGap;

    BacklogReader(Backlog backlog, Map<String, Object> settings) {
        this.backlog = backlog;
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        consumer.subscribe(backlog.topics(), this);
        thread.start();
    }

    int topics() {
        return topics;
    }

    void read(long start, long end) {
        until = end;
        from = start;
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        topics = 0;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
        topics = partitions.size();
        beginAgain();
    }

    private void run() {
        try {
            while (LabClock.now() < from) {
                take(consumer.poll(Duration.ofMillis(50)));
            }
            beginAgain();
            servedAt = LabClock.now();
            while (LabClock.now() < until) {
                readAWhile();
            }
        } catch (WakeupException closing) {
            // That is how a consumer is stopped.
        } catch (RuntimeException e) {
            backlog.complain(e.toString());
        } finally {
            consumer.close(CloseOptions.timeout(Duration.ZERO));
        }
    }

    private void readAWhile() {
        records = 0;
        longestGap = 0;
        longestTopicGap = 0;
        for (long end = LabClock.now() + NOTE_EVERY; LabClock.now() < end; ) {
            take(consumer.poll(Duration.ofMillis(50)));
            if (unfinished.isEmpty()) {
                beginAgain();
            }
        }
        long now = LabClock.now();
        unfinished.values().forEach(place -> longestTopicGap = Math.max(longestTopicGap, now - place.servedAt));
        backlog.note(new Entry.CaughtUp(records, Math.max(longestGap, now - servedAt), longestTopicGap, now));
    }

    private void take(ConsumerRecords<byte[], byte[]> polled) {
        long now = LabClock.now();
        for (TopicPartition partition : polled.partitions()) {
            Place place = unfinished.get(partition);
            if (place == null) {
                throw new IllegalStateException(partition + " has records beyond its end");
            }
            for (var read : polled.records(partition)) {
                if (read.offset() != place.offset
                        || !Arrays.equals(read.value(), backlog.valueAt(place.topic, place.offset))) {
                    throw new IllegalStateException(
                            "%s has a wrong record for offset %d".formatted(partition, place.offset));
                }
                place.offset++;
                records++;
            }
            longestGap = Math.max(longestGap, now - servedAt);
            longestTopicGap = Math.max(longestTopicGap, now - place.servedAt);
            servedAt = now;
            place.servedAt = now;
            if (place.offset == backlog.recordsEach()) {
                unfinished.remove(partition);
                // Or a fetch of finished topics would wait for more, and hold up the next round.
                consumer.pause(List.of(partition));
            }
        }
    }

    private void beginAgain() {
        unfinished.clear();
        for (TopicPartition partition : consumer.assignment()) {
            consumer.seek(partition, 0);
            unfinished.put(partition, new Place(backlog.topics().indexOf(partition.topic())));
        }
        if (LabClock.now() < from) {
            consumer.pause(unfinished.keySet());
        } else {
            consumer.resume(unfinished.keySet());
        }
    }

    @Override
    public void close() {
        consumer.wakeup();
        Uninterruptibles.joinUninterruptibly(thread, Duration.ofSeconds(10));
    }
}
