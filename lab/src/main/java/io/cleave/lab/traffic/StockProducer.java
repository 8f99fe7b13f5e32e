package io.cleave.lab.traffic;

import io.cleave.lab.os.Threads;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * Kafka's Java producer, as an application would run it. Its {@code send} blocks on a topic's first use, so it is called
 * on a thread of its own, where that delays no other producer.
 */
final class StockProducer implements AutoCloseable {
    private static final int MAX_QUEUED = 100_000;

    private final KafkaProducer<byte[], byte[]> producer;
    private final ExecutorService thread = Executors.newSingleThreadExecutor(Threads.named("stock-client"));
    private final Optional<String> carrier;
    private final Semaphore room = new Semaphore(MAX_QUEUED);

    StockProducer(Map<String, Object> settings, Optional<String> carrier) {
        this.carrier = carrier;
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Empty if too many appends are waiting already. Otherwise the offset, which is -1 through a carrier. */
    Optional<CompletableFuture<Long>> tryAppend(String topic, byte[] value) {
        if (!room.tryAcquire()) {
            return Optional.empty();
        }
        CompletableFuture<Long> offset = new CompletableFuture<>();
        try {
            thread.execute(() -> send(topic, value, offset));
        } catch (RejectedExecutionException closed) {
            offset.completeExceptionally(closed);
        }
        return Optional.of(offset);
    }

    private void send(String topic, byte[] value, CompletableFuture<Long> offset) {
        try {
            ProducerRecord<byte[], byte[]> record = carrier.isPresent()
                    ? new ProducerRecord<>(carrier.get(), topic.getBytes(StandardCharsets.US_ASCII), value)
                    : new ProducerRecord<>(topic, value);
            producer.send(record, (stored, failure) -> {
                if (failure == null) {
                    offset.complete(carrier.isPresent() ? -1 : stored.offset());
                } else {
                    offset.completeExceptionally(failure);
                }
            });
        } catch (RuntimeException e) {
            offset.completeExceptionally(e);
        }
        room.release();
    }

    @Override
    public void close() {
        thread.shutdownNow();
        producer.close(Duration.ZERO);
    }
}
