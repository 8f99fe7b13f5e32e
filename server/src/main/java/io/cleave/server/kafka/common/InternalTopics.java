package io.cleave.server.kafka.common;

import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.protocol.Errors;

/**
 * The names under which Kafka shows its own state, such as {@code __consumer_offsets}. Cleave keeps that state elsewhere, and an
 * empty topic of such a name would tell a lag monitor that there are no groups. So none is created.
 */
public final class InternalTopics {
    public static final Refusal NOT_CREATED = new Refusal(
            Errors.INVALID_TOPIC_EXCEPTION,
            "that is the name of one of Kafka's internal topics, which Cleave doesn't have; ask a group for its offsets instead");

    private InternalTopics() {}

    /** The prefix comes first, since this is asked for every append. */
    public static boolean include(String name) {
        return name.startsWith("__") && Topic.isInternal(name);
    }
}
