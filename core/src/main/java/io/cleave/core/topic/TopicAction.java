package io.cleave.core.topic;

/** What can be done to a topic besides writing and reading it. */
public enum TopicAction {
    CHECK,
    CREATE,
    /** Gives the topic, as it is now, the order's mark. A topic that is begun later, or changes owner, has none. */
    MARK,
    /** Deletes the topic only if it still has the order's mark, so the order is harmless however late it comes. */
    DELETE
}
