package io.cleave.core.topic;

import java.util.List;

/** For tests in other packages. */
public final class TopicInternals {
    private TopicInternals() {}

    public static List<?> producersOf(Topic topic) {
        return topic.producers.all();
    }
}
