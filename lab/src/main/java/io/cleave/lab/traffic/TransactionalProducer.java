package io.cleave.lab.traffic;

import io.cleave.lab.history.Entry;
import io.cleave.lab.history.LabClock;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.IntegerSerializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Kafka's Java producer, which writes its next number to each of its topics in every transaction. One thread runs it. */
final class TransactionalProducer {
    final String id;
    final List<String> topics;

    private final KafkaProducer<String, Integer> producer;
    private final Consumer<Entry.Transacted> history;
    private final List<Integer> committed = new ArrayList<>();

    /** The number of a commit that failed without an outcome, after which it has stopped. */
    private int inDoubt = -1;

    private int next;

    TransactionalProducer(
            String id, List<String> topics, Map<String, Object> settings, Consumer<Entry.Transacted> history) {
        this.id = id;
        this.topics = topics;
        this.history = history;
        Map<String, Object> all = new HashMap<>(settings);
        all.put("transactional.id", id);
        producer = new KafkaProducer<>(all, new StringSerializer(), new IntegerSerializer());
    }

    /** It also makes a first transaction, which creates the topics and opens the connections. */
    void prepare() {
        producer.initTransactions();
        transact(LabClock.now());
    }

    void run(long firstAt, long period, long end) throws InterruptedException {
        for (long dueAt = firstAt; dueAt < end && inDoubt < 0; dueAt += period) {
            LabClock.sleepUntil(dueAt);
            transact(dueAt);
        }
    }

    /** @param read for each of its topics, the numbers that a committed reader got from this producer */
    Optional<String> problemIn(List<List<Integer>> read) {
        List<Integer> first = read.get(0);
        boolean isRight = read.stream().allMatch(first::equals)
                && first.stream().filter(number -> number != inDoubt).toList().equals(committed);
        return isRight
                ? Optional.empty()
                : Optional.of("%s committed %s, but its topics have %s".formatted(id, committed, read));
    }

    void close() {
        producer.close(Duration.ZERO);
    }

    private void transact(long dueAt) {
        int number = next++;
        Entry.Fate fate = Entry.Fate.STORED;
        try {
            producer.beginTransaction();
            topics.forEach(topic -> producer.send(new ProducerRecord<>(topic, id, number)));
            producer.commitTransaction();
            committed.add(number);
        } catch (KafkaException e) {
            fate = abort(number);
        }
        history.accept(new Entry.Transacted(fate, dueAt, LabClock.now()));
    }

    private Entry.Fate abort(int number) {
        try {
            producer.abortTransaction();
            return Entry.Fate.NOT_STORED;
        } catch (KafkaException | IllegalStateException e) {
            inDoubt = number;
            return Entry.Fate.UNKNOWN;
        }
    }
}
