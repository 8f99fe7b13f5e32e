package io.cleave.server.kafka.group;

import io.cleave.core.bytes.MalformedException;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.ConsumerTopics;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.table.Family;
import java.util.List;
import java.util.function.Supplier;

/** Marks a consumer's subscription if it names a member of an unlisted family. */
record UnlistedSubscriptions(Supplier<List<String>> prefixes) {
    Subscriptions marked(String protocolType, Subscriptions offered) {
        List<String> unlisted = protocolType.equals(ConsumerTopics.PROTOCOL_TYPE) ? prefixes.get() : List.of();
        // The topics are the same for each protocol.
        return !unlisted.isEmpty()
                        && offered.byProtocol().values().stream().limit(1).anyMatch(bytes -> namesAny(bytes, unlisted))
                ? offered.namingUnlistedTopic()
                : offered;
    }

    private static boolean namesAny(Bytes subscription, List<String> unlisted) {
        try {
            return !ConsumerTopics.inSubscription(
                    subscription,
                    topic -> unlisted.stream()
                            .noneMatch(prefix -> topic.startsWith(prefix)
                                    && !topic.equals(prefix)
                                    && !topic.equals(Family.feedName(prefix))));
        } catch (MalformedException unreadable) {
            return false;
        }
    }
}
