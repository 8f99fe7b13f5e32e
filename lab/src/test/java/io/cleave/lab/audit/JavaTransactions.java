package io.cleave.lab.audit;

import io.cleave.lab.audit.TransactionHistory.Write;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's Java producer. It soon gives a request up, so that copies of its requests arrive late. */
final class JavaTransactions implements TransactionalClient {
    private final KafkaProducer<String, byte[]> producer;
    private final ConsumerGroupMetadata group;
    private final TransactionHistory history;

    JavaTransactions(
            StockClients way,
            String id,
            Duration timeout,
            String codec,
            ConsumerGroupMetadata group,
            TransactionHistory history)
            throws IOException {
        this.group = group;
        this.history = history;
        Properties settings = way.settings();
        settings.putAll(Map.of("transactional.id", id, "transaction.timeout.ms", (int) timeout.toMillis()));
        settings.putAll(Map.of("compression.type", codec, "request.timeout.ms", 3000, "delivery.timeout.ms", 240_000));
        producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer());
        insist(producer::initTransactions);
    }

    @Override
    public void begin() {
        insist(producer::beginTransaction);
    }

    @Override
    public void send(Write write) {
        var record = new ProducerRecord<>(
                write.partition().topic(), write.partition().partition(), write.key(), write.value());
        record.headers().add("n", write.name().getBytes(StandardCharsets.US_ASCII));
        insist(() -> {
            var unused = producer.send(record, (stored, failure) -> {
                if (failure == null && stored.hasOffset()) {
                    history.acknowledged.put(write, stored.offset());
                }
            });
        });
    }

    @Override
    public void flush() {
        producer.flush();
    }

    @Override
    public void sendOffset(long offset) {
        insist(() -> producer.sendOffsetsToTransaction(Map.of(CONSUMED, new OffsetAndMetadata(offset)), group));
    }

    @Override
    public void commit() {
        insist(producer::commitTransaction);
    }

    @Override
    public void abort() {
        insist(producer::abortTransaction);
    }

    @Override
    public void close() {
        producer.close(Duration.ZERO);
    }

    private static void insist(Runnable call) {
        while (true) {
            try {
                call.run();
                return;
            } catch (TimeoutException mayBeRepeated) {
                Workers.rest(10);
            } catch (IllegalStateException afterAnError) {
                throw new KafkaException(afterAnError);
            }
        }
    }
}
