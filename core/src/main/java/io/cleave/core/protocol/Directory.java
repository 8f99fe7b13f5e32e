package io.cleave.core.protocol;

import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import java.util.List;

/** Lets any node answer a stock client's questions about topics that other nodes own. */
public sealed interface Directory extends Message {
    record Manage(long id, TopicAction action, long mark, List<String> topics) implements Directory {}

    record Managed(long id, List<Outcome> outcomes) implements Directory {}

    record ListTopics(long id, int limit) implements Directory {}

    record Listed(long id, List<String> topics) implements Directory {}
}
