package io.cleave.lab.traffic;

import io.cleave.client.CleaveException;
import io.cleave.client.RecordHandler;
import io.cleave.client.TopicRecord;
import io.cleave.lab.os.Threads;
import java.time.Duration;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.WakeupException;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/** Kafka's Java consumer, following the topics that it is assigned on a thread of its own. */
final class StockTail implements AutoCloseable {
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final Thread thread;

    /** @param offsets where to begin, by topic */
    StockTail(Map<String, Object> settings, Map<String, Long> offsets, RecordHandler handler) {
        this(
                settings,
                consumer -> {
                    consumer.assign(offsets.keySet().stream()
                            .map(topic -> new TopicPartition(topic, 0))
                            .toList());
                    offsets.forEach((topic, offset) -> consumer.seek(new TopicPartition(topic, 0), offset));
                },
                read -> handler.onRecord(new TopicRecord(read.topic(), read.offset(), read.timestamp(), read.value())),
                failure -> offsets.keySet().forEach(topic -> handler.onFailure(topic, failure)));
    }

    StockTail(
            Map<String, Object> settings,
            Consumer<KafkaConsumer<byte[], byte[]>> assign,
            Consumer<ConsumerRecord<byte[], byte[]>> onRecord,
            Consumer<CleaveException> onFailure) {
        consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
        assign.accept(consumer);
        thread = Threads.named("stock-client-tail").newThread(() -> follow(onRecord, onFailure));
        thread.start();
    }

    private void follow(Consumer<ConsumerRecord<byte[], byte[]>> onRecord, Consumer<CleaveException> onFailure) {
        try {
            while (true) {
                consumer.poll(Duration.ofSeconds(1)).forEach(onRecord);
            }
        } catch (WakeupException closing) {
            // That is how a consumer is stopped.
        } catch (RuntimeException e) {
            onFailure.accept(new CleaveException(e.toString()));
        } finally {
            consumer.close(
                    CloseOptions.timeout(consumer.subscription().isEmpty() ? Duration.ZERO : Duration.ofSeconds(2)));
        }
    }

    @Override
    public void close() {
        consumer.wakeup();
        try {
            thread.join(Duration.ofSeconds(10).toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }
}
