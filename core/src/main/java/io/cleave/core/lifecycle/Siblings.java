package io.cleave.core.lifecycle;

import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.TopicSettings;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * What a topic's other partitions can tell of it while the owner of partition 0 is away. Each holds the topic's life, and its count
 * among its settings. All give up the old count before partition 0 shows a new one, and they learn the new one only afterwards. So a
 * count that any of them holds is the one that partition 0 would give.
 *
 * <p>A topic of one partition has no copy anywhere. For that, see {@link SecondPartitions}.
 *
 * @param questions the first is about partition 1
 */
public record Siblings(PartitionRef first, List<TopicOrder> questions) {
    /** Beside partition 1. Any one of them that exists and answers is enough. */
    private static final int SPARE_QUESTIONS = 2;

    private static final int SPARES_AMONG = 16;

    /** @param wantsItCreated whether the caller wants a missing topic created, so that no topic is as good as one of one partition */
    public static Siblings of(PartitionRef first, boolean wantsItCreated, Table table) {
        int away = table.routeOf(first.hash()).node();
        Stream<TopicOrder> spares = IntStream.range(2, SPARES_AMONG)
                .filter(index -> table.routeOf(first.sibling(index).hash()).node() != away)
                .limit(SPARE_QUESTIONS)
                .mapToObj(index -> TopicOrder.of(TopicAction.CHECK, first.sibling(index)));
        TopicOrder second = new TopicOrder(
                TopicAction.CHECK,
                first.sibling(1),
                1,
                wantsItCreated ? TopicOrder.RELIES_ON_ABSENCE : 0,
                TopicSettings.NONE);
        return new Siblings(first, Stream.concat(Stream.of(second), spares).toList());
    }

    /**
     * Empty if the answers prove nothing. A topic of {@link TopicId#ANY_LIFE} has one partition or doesn't exist.
     *
     * @param answers to the questions, in their order
     */
    public Optional<TopicInfo> conclude(List<TopicResult> answers, Table table) {
        List<TopicResult> found = answers.stream()
                .filter(answer -> answer.outcome() == Outcome.OK)
                .toList();
        if (found.isEmpty()) {
            return questions.get(0).token() == TopicOrder.RELIES_ON_ABSENCE
                            && answers.get(0).outcome() == Outcome.NO_SUCH_TOPIC
                    ? Optional.of(new TopicInfo(first.topic(), TopicId.ANY_LIFE, 1))
                    : Optional.empty();
        }
        if (found.stream().map(sibling -> sibling.found().life()).distinct().count() > 1) {
            return Optional.empty();
        }
        long firstVersion = Losses.firstSettingsVersion(table);
        // They differ only if a growth ended between their answers.
        return found.stream()
                .filter(sibling -> sibling.settings().partitions() > 0
                        && sibling.settings().version() >= firstVersion)
                .map(sibling -> new TopicInfo(
                        sibling.found().name(),
                        sibling.found().life(),
                        sibling.settings().partitions()))
                .max(Comparator.comparingInt(TopicInfo::partitions))
                .filter(topic -> !isHalfDeleted(topic, answers));
    }

    private boolean isHalfDeleted(TopicInfo topic, List<TopicResult> answers) {
        return IntStream.range(0, answers.size())
                .anyMatch(i -> answers.get(i).outcome() == Outcome.NO_SUCH_TOPIC
                        && questions.get(i).partition().index() < topic.partitions());
    }
}
