package io.cleave.core.topic;

import org.jspecify.annotations.Nullable;

/**
 * The answer to a look at a topic. It has a view exactly if the outcome is OK.
 *
 * @param loggedBytes what a deletion of records has put into the log, for which its token is charged
 */
public record TopicStateResult(Outcome outcome, @Nullable TopicView view, int loggedBytes) {
    public TopicStateResult(Outcome outcome, @Nullable TopicView view) {
        this(outcome, view, 0);
    }
}
