package io.cleave.cli.topic;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.KafkaException;
import org.junit.jupiter.api.Test;

class OrderedSenderTest {
    private static final int REFUSED = 300;

    /** Like Kafka's, it stores what is still queued when it is closed, unless it is given no time for that. */
    private static final class RefusingOne extends MockProducer<byte[], byte[]> {
        private final ExecutorService network = Executors.newSingleThreadExecutor();
        private final List<Integer> stored = new CopyOnWriteArrayList<>();
        private final CompletableFuture<Void> nextIsQueued = new CompletableFuture<>();
        private volatile boolean isAborted;
        private int sent;

        @Override
        public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
            int number = ++sent;
            network.execute(() -> {
                if (number == REFUSED) {
                    nextIsQueued.join();
                }
                boolean fails = isAborted || number == REFUSED;
                if (!fails) {
                    stored.add(number);
                }
                callback.onCompletion(null, fails ? new KafkaException("record " + number) : null);
            });
            if (number > REFUSED) {
                nextIsQueued.complete(null);
            }
            return new CompletableFuture<>();
        }

        @Override
        public void close(Duration timeout) {
            isAborted = timeout.isZero();
        }

        @Override
        public void close() {
            CompletableFuture.runAsync(network::shutdown, network).join();
        }
    }

    @Test
    void nothingIsStoredAfterTheFirstFailureAndLittleIsInDoubt() throws InterruptedException {
        RefusingOne producer = new RefusingOne();
        OrderedSender sender = new OrderedSender(producer);

        Optional<Exception> failure =
                sender.sendAll(Collections.nCopies(10_000, new ProducerRecord<byte[], byte[]>("t", new byte[1000]))
                        .iterator());

        assertThat(failure.orElseThrow()).hasMessage("record " + REFUSED);
        assertThat(producer.stored)
                .isEqualTo(IntStream.range(1, REFUSED).boxed().toList());
        assertThat(sender.saved()).isEqualTo(REFUSED - 1);
        assertThat(sender.sent()).isLessThan(REFUSED + 100);
    }
}
