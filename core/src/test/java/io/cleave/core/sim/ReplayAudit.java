package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.item.ItemMap;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.ring.HashRange;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicInternals;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.assertj.core.extractor.Extractors;
import org.jspecify.annotations.Nullable;

/**
 * Compares an owner's topics, field by field, with what its heir would replay. Comparing their encodings would miss a field that
 * is never written.
 */
final class ReplayAudit {
    /** Each owner works these out anew, or may do without them. The producers are compared one by one, whatever blocks hold them. */
    private static final String[] UNSTORED = {
        "ages.counting",
        "ages.countedAtNanos",
        "ages.countedAtMillis",
        "ages.marks.ageMs",
        "rare.counters",
        "changes",
        "watch",
        "family.isBeingCopied",
        "family.awaitsStart",
        "isPinned",
        "holds",
        "producers"
    };

    private ReplayAudit() {}

    /** Between two of the hosts' tasks. Returns how many topics it has compared. */
    static int check(Cluster cluster) {
        int compared = 0;
        for (NodeHost host : cluster.nodes) {
            if (host.isServing()) {
                List<OwnerState> states = new ArrayList<>();
                host.callNow(node ->
                        states.add((OwnerState) Extractors.byName("owner.state").apply(node)));
                compared += check(states.get(0), cluster.fakeLogs());
            }
        }
        return compared;
    }

    private static int check(OwnerState state, FakeLogs logs) {
        ItemMap replayed = logs.replay(state.self).takeTopics(HashRange.ALL);
        List<Topic> durable = new ArrayList<>();
        state.topics.scan(HashRange.ALL, 0, (item, stamp) -> {
            if (item instanceof Topic topic
                    && state.served(topic.hash()) == topic
                    && state.table().partitionOf(topic.hash()).isSettled()
                    && state.log.isDurable(stamp)) {
                durable.add(topic);
            }
            return true;
        });
        for (Topic topic : durable) {
            assertThat(replayed.get(topic.hash()))
                    .as("the replay of %s", topic.name())
                    .usingRecursiveComparison()
                    .withEqualsForType((one, other) -> one.view().equals(other.view()), ByteWriter.class)
                    .ignoringFields(UNSTORED)
                    .isEqualTo(topic);
            assertThat(producersOf(replayed.get(topic.hash())))
                    .as("the replayed producers of %s", topic.name())
                    .usingRecursiveComparison()
                    .withEqualsForFieldsMatchingRegexes(ReplayAudit::isSameOrNextSecond, ".*lastWriteSeconds")
                    .isEqualTo(producersOf(topic));
        }
        return durable.size();
    }

    private static Object producersOf(@Nullable Topic topic) {
        return TopicInternals.producersOf(Objects.requireNonNull(topic));
    }

    /** An owner dates a write as it serves it, and a replay by when its entry was sealed. A later date only keeps a producer longer. */
    private static boolean isSameOrNextSecond(Object replayed, Object owners) {
        long later = (Long) replayed - (Long) owners;
        return later == 0 || later == 1;
    }
}
