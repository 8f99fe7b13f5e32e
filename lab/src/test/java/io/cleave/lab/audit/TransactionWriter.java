package io.cleave.lab.audit;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import io.cleave.lab.audit.TransactionHistory.FetchedOffset;
import io.cleave.lab.audit.TransactionHistory.Outcome;
import io.cleave.lab.audit.TransactionHistory.Transaction;
import io.cleave.lab.audit.TransactionHistory.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;

/** Runs one transaction after another under one id. It commits most, and aborts, outstays or is fenced in the rest. */
final class TransactionWriter {
    private static final Duration LONG_TIMEOUT = Duration.ofMinutes(5);
    private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(3);
    private static final List<String> CODECS = List.of("none", "none", "gzip", "snappy", "lz4", "zstd");

    /** @param dawdles whether it ends some transactions at about the time when they run out */
    record Kind(String name, StockClients way, boolean isJava, boolean dawdles) {}

    private final Stage stage;
    private final Kind kind;
    private final TransactionHistory history;
    private final RandomGenerator random;
    private final KafkaConsumer<byte[], byte[]> group;
    private TransactionalClient client;
    private long number;

    TransactionWriter(Stage stage, Kind kind, TransactionHistory history) throws IOException {
        this.stage = stage;
        this.kind = kind;
        this.history = history;
        random = new SplittableRandom(stage.random.nextLong());
        group = TransactionReaders.consumer(kind.way(), Map.of("group.id", kind.name()));
        client = connect();
    }

    private TransactionalClient connect() throws IOException {
        Duration timeout = kind.dawdles() ? SHORT_TIMEOUT : LONG_TIMEOUT;
        String codec = Workers.any(CODECS, random);
        return kind.isJava()
                ? new JavaTransactions(kind.way(), kind.name(), timeout, codec, group.groupMetadata(), history)
                : new RdkafkaTransactions(kind.way(), kind.name(), timeout, codec, history);
    }

    void transact() throws IOException {
        Transaction transaction = history.begin(kind.name(), ++number);
        Stopwatch watch = Stopwatch.createStarted();
        try {
            fill(transaction);
            int fate = random.nextInt(100);
            if (fate < 2) {
                fence(transaction);
            } else if (fate < 25) {
                client.abort();
            } else {
                transaction.commitAskedAt = System.nanoTime();
                transaction.outcome = Outcome.UNKNOWN;
                client.commit();
                transaction.outcome = Outcome.COMMITTED;
            }
        } catch (KafkaException e) {
            recover(transaction, e);
        }
        if (watch.elapsed().toSeconds() >= 50) {
            stage.evidence.tell("  %s took %s".formatted(transaction, watch));
        }
        if (transaction.outcome == Outcome.UNKNOWN || random.nextInt(4) == 0) {
            fetchOffset();
        }
    }

    /** Only its timeout can end a dawdler's last transaction. */
    void finish() {
        fetchOffset();
        if (kind.dawdles()) {
            fill(history.begin(kind.name(), ++number));
            client.flush();
        }
        client.close();
    }

    private void fill(Transaction transaction) {
        client.begin();
        send(transaction, TransactionAudit.partitionsOf(TransactionHistory.WHOLE));
        for (int more = random.nextInt(random.nextInt(10) == 0 ? 40 : 6); more > 0; more--) {
            send(transaction, TransactionAudit.PARTITIONS);
            if (random.nextInt(4) == 0) {
                client.flush();
            }
        }
        if (random.nextBoolean()) {
            transaction.hasOffset = true;
            client.sendOffset(transaction.number);
        }
        if (kind.dawdles() && !stage.workers.isFinishing()) {
            Workers.rest(SHORT_TIMEOUT.toMillis() + random.nextInt(-500, 2500));
            send(transaction, TransactionAudit.PARTITIONS);
        } else if (random.nextInt(100) == 0) {
            Workers.rest(random.nextInt(1500));
        }
    }

    private void send(Transaction transaction, List<TopicPartition> among) {
        client.send(draw(transaction, among));
    }

    private Write draw(Transaction transaction, List<TopicPartition> among) {
        String key = kind.name() + "-" + (int) (2000 * Math.pow(random.nextDouble(), 6));
        int bytes =
                random.nextInt(6) == 0 ? Write.TOMBSTONE : random.nextInt(1, random.nextInt(50) == 0 ? 40_000 : 600);
        return history.add(transaction, Workers.any(among, random), key, bytes);
    }

    private void fence(Transaction transaction) throws IOException {
        client.flush();
        try (TransactionalClient zombie = client) {
            client = connect();
            try {
                if (random.nextBoolean()) {
                    zombie.send(draw(transaction, TransactionAudit.PARTITIONS));
                }
                zombie.commit();
                stage.evidence.complain("fenced producer commits: " + transaction);
            } catch (KafkaException fenced) {
                fetchOffset();
            }
        }
    }

    /** No split or fault may abort a transaction that has time left. */
    private void recover(Transaction transaction, KafkaException cause) throws IOException {
        if (!kind.dawdles()) {
            stage.evidence.complain(
                    "transaction failed: %s with %s".formatted(transaction, Throwables.getRootCause(cause)));
        }
        try {
            client.abort();
            transaction.outcome = Outcome.ABORTED;
        } catch (KafkaException fatal) {
            client.close();
            client = connect();
        }
    }

    private void fetchOffset() {
        TopicPartition consumed = TransactionalClient.CONSUMED;
        OffsetAndMetadata found =
                group.committed(Set.of(consumed), OwnClients.PATIENT).get(consumed);
        history.offsets.add(new FetchedOffset(kind.name(), number, found == null ? 0 : found.offset()));
    }
}
