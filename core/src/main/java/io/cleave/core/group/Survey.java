package io.cleave.core.group;

import io.cleave.core.group.roster.Subscription;
import io.cleave.core.topic.TopicInfo;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A group's question which topics its subscriptions mean now. No node knows all topics, so their owners must be asked.
 *
 * @param ticket only the findings for the latest one count
 * @param subscriptions by number
 */
public record Survey(long ticket, Map<Integer, Subscription> subscriptions) {
    /**
     * What has been learned since the survey was handed out. Whatever it leaves out stays as it is.
     *
     * @param existing by name
     * @param missing named topics whose owners have said that they don't exist
     * @param matches by subscription, for the patterns that have been held against a whole list. All are among the existing.
     * @param tooWide the subscriptions whose patterns have more candidates than can be listed
     */
    public record Findings(
            String groupId,
            long ticket,
            Map<String, TopicInfo> existing,
            Set<String> missing,
            Map<Integer, Set<String>> matches,
            Set<Integer> tooWide)
            implements GroupRequest<GroupError> {
        @Override
        public GroupError failure(GroupError error) {
            return error;
        }

        @Override
        public void serve(GroupCoordinator coordinator, Consumer<GroupError> answer) {
            coordinator.consumers().learn(this);
            answer.accept(GroupError.NONE);
        }

        @Override
        public boolean isLoad() {
            return false;
        }
    }
}
