package io.cleave.core.lifecycle;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * What a topic's other partitions can tell of it while the owner of partition 0 is away. Each holds the topic's life, and its count
 * among its settings. A change is finished only when all of them have it, so they reflect every change that has been acknowledged.
 * A topic of one partition has no copy anywhere, but the lack of a partition 1 shows that it has no more.
 */
public final class Siblings {
    /** Beside partition 1. Any one of them that exists and answers is enough. */
    private static final int SPARE_QUESTIONS = 2;

    private static final int SPARES_AMONG = 16;

    private Siblings() {}

    /** The first is about partition 1. */
    public static List<TopicOrder> questionsAbout(PartitionRef first, Table table) {
        int away = table.routeOf(first.hash()).node();
        IntStream spares = IntStream.range(2, SPARES_AMONG)
                .filter(index -> table.routeOf(first.sibling(index).hash()).node() != away)
                .limit(SPARE_QUESTIONS);
        return IntStream.concat(IntStream.of(1), spares)
                .mapToObj(index -> TopicOrder.of(TopicAction.CHECK, first.sibling(index)))
                .toList();
    }

    /**
     * Empty if the answers prove nothing. A topic of {@link TopicId#ANY_LIFE} has one partition or doesn't exist, and is given only
     * to a caller for whom that is the same, because it wants a missing topic created.
     *
     * @param answers to {@link #questionsAbout}, in their order
     */
    public static Optional<TopicInfo> conclude(
            PartitionRef first, boolean wantsItCreated, List<TopicResult> answers, Table table) {
        List<TopicResult> found = answers.stream()
                .filter(answer -> answer.outcome() == Outcome.OK)
                .toList();
        if (found.isEmpty()) {
            return wantsItCreated && answers.get(0).outcome() == Outcome.NO_SUCH_TOPIC
                    ? Optional.of(new TopicInfo(first.topic(), TopicId.ANY_LIFE, 1))
                    : Optional.empty();
        }
        long firstVersion = Losses.firstSettingsVersion(table);
        // While they differ the topic is still growing, and clients are still told the lower count.
        return found.stream()
                .filter(sibling -> sibling.settings().partitions() > 0
                        && sibling.settings().version() >= firstVersion)
                .map(sibling -> new TopicInfo(
                        sibling.found().name(),
                        sibling.found().life(),
                        sibling.settings().partitions()))
                .min(Comparator.comparingInt(TopicInfo::partitions));
    }
}
