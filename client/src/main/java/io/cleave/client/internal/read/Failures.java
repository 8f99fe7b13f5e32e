package io.cleave.client.internal.read;

import io.cleave.client.CleaveException;
import io.cleave.client.RecordHandler;
import io.cleave.client.TopicPartition;
import io.cleave.core.ring.PartitionRef;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.LoggerFactory;

/** What a node's error means to a reader. */
final class Failures {
    private Failures() {}

    static boolean isPassing(Errors error) {
        return error.exception() instanceof RetriableException || error == Errors.UNKNOWN_SERVER_ERROR;
    }

    /** A handler that throws here mustn't stop the other topics. */
    static void report(RecordHandler handler, PartitionRef partition, CleaveException failure) {
        try {
            handler.onFailure(new TopicPartition(partition.topic(), partition.index()), failure);
        } catch (Throwable e) {
            LoggerFactory.getLogger(Failures.class).warn("A record handler threw", e);
        }
    }
}
