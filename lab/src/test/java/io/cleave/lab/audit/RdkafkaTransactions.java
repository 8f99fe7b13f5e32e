package io.cleave.lab.audit;

import io.cleave.lab.audit.TransactionHistory.Write;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.PrintStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Objects;
import org.apache.kafka.common.KafkaException;

/** librdkafka's producer, in a process that takes one call on each line. */
final class RdkafkaTransactions implements TransactionalClient {
    private final TransactionHistory history;
    private final Process process;
    private final PrintStream calls;
    private final BufferedReader answers;

    RdkafkaTransactions(StockClients way, String id, Duration timeout, String codec, TransactionHistory history) {
        this.history = history;
        process = way.python(
                "confluent_transactions.py",
                "transactional.id=" + id,
                "transaction.timeout.ms=" + timeout.toMillis(),
                "compression.type=" + codec);
        calls = new PrintStream(process.getOutputStream(), true, StandardCharsets.US_ASCII);
        answers = process.inputReader(StandardCharsets.UTF_8);
        call("init");
    }

    @Override
    public void begin() {
        call("begin");
    }

    @Override
    public void send(Write write) {
        call("send %s %d %s %s %d"
                .formatted(
                        write.partition().topic(),
                        write.partition().partition(),
                        write.key(),
                        write.name(),
                        write.bytes()));
    }

    @Override
    public void flush() {
        call("flush");
    }

    @Override
    public void sendOffset(long offset) {
        call("offset %s %d %d".formatted(CONSUMED.topic(), CONSUMED.partition(), offset));
    }

    @Override
    public void commit() {
        call("commit");
    }

    @Override
    public void abort() {
        call("abort");
    }

    @Override
    public void close() {
        process.destroyForcibly();
    }

    private void call(String line) {
        calls.println(line);
        try {
            for (String answer = answers.readLine(); !"ok".equals(answer); answer = answers.readLine()) {
                if (answer == null || !answer.startsWith("stored ")) {
                    throw new KafkaException(Objects.requireNonNullElse(answer, "librdkafka has crashed"));
                }
                String[] words = answer.split(" ", -1);
                history.acknowledged.put(
                        Objects.requireNonNull(history.writes.get(words[1])), Long.parseLong(words[2]));
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
