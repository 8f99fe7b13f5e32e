package io.cleave.core.sim;

import static io.cleave.core.sim.StockConnection.Answer.REFUSED;
import static io.cleave.core.sim.StockConnection.Answer.SERVED;
import static io.cleave.core.sim.StockScript.GROUP;
import static io.cleave.core.sim.StockScript.GROUPS_HASH;
import static io.cleave.core.sim.StockScript.KEY;
import static io.cleave.core.sim.StockScript.ONE;
import static io.cleave.core.sim.StockScript.OTHER;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.group.ClientsChange;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import org.junit.jupiter.api.Test;

/** One connection commits to a group for 70,000 topics, and in the names of 70,000 members that it doesn't have. */
class CommitFloodTest {
    private static final int ROUNDS = 70;
    private static final int EACH_ROUND = 1000;

    @Test
    void itHidesNoYoungerConnectionRefusesNobodyElseAndGetsNoDearer() {
        StockScript.play(s -> {
            int owner = s.ownerOf(GROUPS_HASH);
            StockConnection bystander = s.node(owner, OTHER);
            StockConnection old = s.node(owner, ONE);
            StockConnection oldMember = s.node(owner, ONE);
            StockConnection younger = s.node(owner, ONE);
            assertThat(s.commit(younger, 500)).isEqualTo(SERVED);

            flood(s, i -> Sender.NO_MEMBER, i -> new OffsetKey("t" + i, 0), GroupError.NONE);
            assertThat(List.of(s.commit(old, 600), s.commit(younger, 400), s.commit(bystander, 300)))
                    .containsExactly(REFUSED, SERVED, SERVED);

            Sender member = LateGroupChangesTest.joined(s, younger);
            assertThat(s.commit(younger, member, 500)).isEqualTo(SERVED);

            flood(s, i -> new Sender("member" + i, "", member.generation()), i -> KEY, GroupError.UNKNOWN_MEMBER_ID);
            assertThat(List.of(s.commit(oldMember, member, 600), s.commit(younger, member, 400)))
                    .containsExactly(REFUSED, SERVED);
        });
    }

    /** The whole simulation runs on this thread, so the bytes that it allocates measure the work. */
    private static void flood(
            StockScript s, IntFunction<Sender> sender, IntFunction<OffsetKey> key, GroupError expected) {
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();
        NodeHost owner = s.scenario.cluster.nodes.get(s.ownerOf(GROUPS_HASH));
        var connection = new ClientConnection(3, 3, owner.nanos(), ClientConnection.Route.DIRECT);
        List<Long> work = new ArrayList<>();
        for (int round = 0; round < ROUNDS; round++) {
            long before = threads.getCurrentThreadAllocatedBytes();
            List<Optional<GroupError>> answers = new ArrayList<>();
            for (int i = round * EACH_ROUND; i < (round + 1) * EACH_ROUND; i++) {
                commit(owner, connection, sender.apply(i), key.apply(i), answers);
            }
            s.scenario.await("the round is answered", () -> answers.size() == EACH_ROUND);
            work.add(threads.getCurrentThreadAllocatedBytes() - before);
            assertThat(answers.stream().distinct()).containsExactly(Optional.of(expected));
        }
        assertThat(median(work.subList(ROUNDS - 10, ROUNDS))).isLessThan(2 * median(work.subList(0, 10)));
    }

    private static void commit(
            NodeHost owner, ClientConnection over, Sender sender, OffsetKey key, List<Optional<GroupError>> answers) {
        var commit = new GroupRequest.CommitOffsets(GROUP, sender, Map.of(key, new CommittedOffset(500, -1, "")));
        owner.change(
                Broker.NO_RING,
                new ClientsChange<>(commit, Attempt.arrivingAt(owner.nanos(), over), Map.of()),
                answers::add);
    }

    /** A checkpoint falls into some rounds. */
    private static long median(List<Long> values) {
        return values.stream().sorted().toList().get(values.size() / 2);
    }
}
