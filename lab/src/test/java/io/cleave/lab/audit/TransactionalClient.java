package io.cleave.lab.audit;

import io.cleave.lab.audit.TransactionHistory.Write;
import org.apache.kafka.common.TopicPartition;

/**
 * One life of a transactional producer, whose id also names its group. It has fenced its forerunners once it is made.
 * Each call is repeated for as long as its library allows that, and otherwise throws a {@code KafkaException}.
 */
interface TransactionalClient extends AutoCloseable {
    TopicPartition CONSUMED = new TopicPartition(TransactionHistory.WHOLE, 0);

    void begin();

    void send(Write write);

    void flush();

    void sendOffset(long offset);

    void commit();

    void abort();

    @Override
    void close();
}
