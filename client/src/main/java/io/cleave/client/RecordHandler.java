package io.cleave.client;

import org.slf4j.LoggerFactory;

/** Takes each topic's records in order, with no gap or repeat. Called on the client's thread, so it must not block. */
@FunctionalInterface
public interface RecordHandler {
    void onRecord(TopicRecord record);

    /**
     * A topic can't be read any further, for example because the next record has {@link ExpiredException expired}, or
     * because the topic was {@link StalePositionException deleted}. Other topics carry on. A tail drops the
     * topic, and a bulk read fails once the others are done.
     */
    default void onFailure(String topic, CleaveException failure) {
        LoggerFactory.getLogger(RecordHandler.class).warn("Stopped reading '{}': {}", topic, failure.getMessage());
    }

    /** Override this one instead to learn which of a topic's partitions failed. */
    default void onFailure(TopicPartition partition, CleaveException failure) {
        onFailure(partition.topic(), failure);
    }
}
