package io.cleave.core.topic;

/** What can be done to a topic besides writing and reading it. */
public enum TopicAction {
    CHECK,
    CREATE,
    DELETE
}
