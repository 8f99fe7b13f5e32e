package io.cleave.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicAction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Node 0 asks node 1, and node 2 stands by. */
class DetoursTest implements Clock {
    private static final List<Integer> THERE = List.of(0, 1);
    private static final List<Integer> BACK = List.of(1, 0);

    private final List<Detours> nodes = new ArrayList<>();
    private final Set<List<Integer>> cuts = new HashSet<>();
    private final List<Long> answered = new ArrayList<>();
    private long nanos;
    private int messages;

    DetoursTest() {
        List<Change> founding = List.of(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", at(9), at(9))));
        List<Change> joins = IntStream.range(0, 3)
                .<Change>mapToObj(node -> new Change.PutMember(new Member(
                        new NodeInfo(node, "", at(node), at(node), at(node)),
                        0,
                        new Incarnation(node, 2),
                        true,
                        false)))
                .toList();
        Table table = Table.UNSEEDED
                .apply(new Commit(1, 1, 1, 1, 0, "", "", founding))
                .apply(new Commit(2, 2, 1, 2, 0, "", "", joins));
        IntStream.range(0, 3)
                .forEach(node -> nodes.add(new Detours(
                        node,
                        (to, message) -> {
                            messages++;
                            if (!cuts.contains(List.of(node, to.port()))) {
                                nodes.get(to.port()).receive(at(node), (Directory) message);
                            }
                        },
                        this,
                        () -> table)));
        nodes.get(1)
                .on((from, question) ->
                        nodes.get(1).send(from, new Directory.Managed(((Directory.Manage) question).id(), List.of())));
        nodes.get(0).on((from, answer) -> answered.add(((Directory.Managed) answer).id()));
    }

    @Test
    void aQuestionGetsRoundACutInEitherDirection() {
        for (Set<List<Integer>> cut : List.of(Set.of(THERE), Set.of(BACK), Set.of(THERE, BACK))) {
            cuts.addAll(cut);
            ask(1, TopicAction.CHECK);
            answered.clear();
            ask(2, TopicAction.CHECK);
            assertThat(answered).contains(2L);

            cuts.clear();
            ask(3, TopicAction.CHECK);
        }
    }

    @Test
    void aChangeIsNeverCopied() {
        cuts.add(THERE);
        ask(1, TopicAction.CHECK);
        ask(2, TopicAction.DELETE);

        assertThat(answered).isEmpty();
    }

    @Test
    void noThirdNodeIsTroubledOnceTheLinkWorksAgain() {
        cuts.add(THERE);
        ask(1, TopicAction.CHECK);
        ask(2, TopicAction.CHECK);
        cuts.clear();
        ask(3, TopicAction.CHECK);
        nanos += 10 * Detours.SILENCE.toNanos();
        messages = 0;

        ask(4, TopicAction.CHECK);
        ask(5, TopicAction.CHECK);

        assertThat(messages).isEqualTo(4);
    }

    private void ask(long id, TopicAction action) {
        nanos += Detours.SILENCE.toNanos();
        nodes.get(0).send(at(1), new Directory.Manage(id, List.of(TopicOrder.of(action, PartitionRef.named("t")))));
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private static Address at(int node) {
        return new Address("here", node);
    }
}
