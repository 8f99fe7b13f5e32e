package io.cleave.core.node.serve;

import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.stream.Stream;

/** Says in words for an operator why producers are refused, since Kafka's clients can only be told that replicas are lacking. */
final class ProducerTrouble {
    private static final long SHOWN_NANOS = Duration.ofSeconds(30).toNanos();

    private String fullTopic = "";
    private long fullTopicUntilNanos = Long.MIN_VALUE;
    private long noMemoryUntilNanos = Long.MIN_VALUE;

    /** The first such topic stays the one that is named for as long as it goes on refusing. */
    void topicIsFull(Topic topic, long nowNanos) {
        String label = topic.ref().label();
        if (nowNanos >= fullTopicUntilNanos || label.equals(fullTopic)) {
            fullTopic = label;
            fullTopicUntilNanos = nowNanos + SHOWN_NANOS;
        }
    }

    void memoryIsFull(long nowNanos) {
        noMemoryUntilNanos = nowNanos + SHOWN_NANOS;
    }

    /** @param fillMemory whether producers are much of the reason why the node has little memory left for topics */
    Stream<String> describe(boolean fillMemory, long nowNanos) {
        Stream.Builder<String> troubles = Stream.builder();
        if (nowNanos < fullTopicUntilNanos) {
            troubles.add(
                    ("the topic %s has had too many producers, and refuses new ones until others have been silent for %d minutes;"
                                    + " have its writers reuse their producers, or give it more partitions")
                            .formatted(fullTopic, Append.SURELY_REMEMBERED.toMinutes()));
        }
        if (fillMemory) {
            troubles.add("producers take much of the memory for topics, since a topic remembers each for a day;"
                    + " have writers reuse their producers, or split the node's partitions");
        }
        if (nowNanos < noMemoryUntilNanos) {
            troubles.add(
                    "new producers are refused, since the memory for topics, or their token's share of it, is used up");
        }
        return troubles.build();
    }
}
