package io.cleave.server.node;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.server.peer.OwnerCalls;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Asks topics' owners where the topics end, and answers the other nodes' questions. */
final class EndOffsets {
    /** Keeps each turn on an owner's thread short. */
    private static final int TOPICS_PER_QUESTION = 512;

    private static final Duration TIMEOUT = Duration.ofSeconds(3);

    private final Broker broker;
    private final Network network;
    private final Supplier<Table> tables;
    private final OwnerCalls<List<Long>> calls;

    EndOffsets(Broker broker, Network network, Supplier<Table> tables) {
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        calls = new OwnerCalls<>(network);
    }

    void receive(Address from, Directory message) {
        if (message instanceof Directory.ReadEnds question) {
            broker.readState(
                    Broker.NO_RING,
                    System.nanoTime(),
                    question.partitions(),
                    topics -> network.send(
                            from,
                            new Directory.Ends(
                                    question.id(),
                                    topics.stream().map(EndOffsets::endOf).toList())));
        } else if (message instanceof Directory.Ends answer) {
            calls.answered(answer.id(), answer.offsets());
        }
    }

    /** Blocks, and asks one question at a time. It leaves out the partitions whose owners didn't say. */
    Map<PartitionRef, Long> read(Collection<PartitionRef> partitions) {
        Table table = tables.get();
        Map<PartitionRef, Long> ends = new HashMap<>();
        partitions.stream()
                .collect(Collectors.groupingBy(
                        partition -> table.routeOf(partition.hash()).node()))
                .forEach((node, owned) -> readFrom(table.member(node), owned, ends));
        return ends;
    }

    private void readFrom(@Nullable Member owner, List<PartitionRef> owned, Map<PartitionRef, Long> ends) {
        for (int from = 0; from < owned.size(); from += TOPICS_PER_QUESTION) {
            List<PartitionRef> asked = owned.subList(from, Math.min(owned.size(), from + TOPICS_PER_QUESTION));
            List<Long> offsets = calls.ask(owner, id -> new Directory.ReadEnds(id, asked), TIMEOUT)
                    .join()
                    .orElse(List.of());
            if (offsets.size() != asked.size()) {
                return;
            }
            for (int i = 0; i < asked.size(); i++) {
                if (offsets.get(i) != Directory.Ends.NOT_OWNER) {
                    ends.put(asked.get(i), offsets.get(i));
                }
            }
        }
    }

    private static long endOf(TopicStateResult topic) {
        if (topic.view() != null) {
            return topic.view().end();
        }
        return topic.outcome() == Outcome.NO_SUCH_TOPIC ? Directory.Ends.NO_SUCH_TOPIC : Directory.Ends.NOT_OWNER;
    }
}
