package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.Members;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class RollPolicyTest {
    @Test
    void aWriterLeavesAFullDiskOnlyForOneThatHasSaidItHasRoom() {
        Members members = Members.on("a", "b", "c", "d", "e");
        RollPolicy policy = policy(members, 3);
        WriteQuorum writing = new WriteQuorum(
                Ledger.on(Ledger.id(members.table().version(), 0, 0), List.of(1, 2, 3))
                        .startingAt(0),
                1);
        policy.fullDisks().note(1, true, 0);
        assertThat(policy.next(members.table(), writing, 0, 0, 0)).isEmpty();
        assertThat(policy.fullDisks()
                        .nextToProbe(members.table(), writing.ledger().nodes()))
                .containsExactlyInAnyOrder(0, 1, 2, 3, 4);

        policy.fullDisks().note(0, false, 0);
        assertThat(policy.next(members.table(), writing, 0, 0, 0)
                        .orElseThrow()
                        .next()
                        .nodes())
                .containsExactlyInAnyOrder(0, 2, 3);
    }

    @Test
    void theReserveIsNeededOnlyWhenFewerThanTwoBookiesWithRoomAnswer() {
        WriteQuorum writing = new WriteQuorum(Ledger.on(1, List.of(0, 1, 2)).startingAt(0), 1);
        assertThat(writing.needsReserve(node -> node == 0, 0)).isFalse();
        assertThat(writing.needsReserve(node -> node <= 1, 0)).isTrue();

        writing.replicas().get(2).sent(1, 0);
        assertThat(writing.needsReserve(node -> false, ReplicaWriter.STUCK_NANOS))
                .isFalse();
        assertThat(writing.needsReserve(node -> node == 0, ReplicaWriter.STUCK_NANOS))
                .isTrue();
    }

    @Test
    void copiesGoToThreeMachinesAndAvoidTheWritersOwn() {
        assertThat(firstEnsemble(Members.on("a", "a", "b", "c", "d"), 3)).containsExactlyInAnyOrder(2, 3, 4);
        assertThat(firstEnsemble(Members.on("a", "a", "b", "c"), 3)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void afterARestartTheFirstLedgerGoesToNodesThatAreKnownToBeBack() {
        Members members = Members.on("abcdefghijkl".split(""));
        var earlier = members.member(0).incarnation();
        List.of(0, 4, 7, 9).forEach(members::rejoin);

        assertThat(policy(members, 3)
                        .first(members.notYetBurying(earlier))
                        .orElseThrow()
                        .next()
                        .nodes())
                .containsExactlyInAnyOrder(4, 7, 9);
    }

    @Test
    void aCopyLeavesTheWritersMachineOnceThereIsAFourth() {
        WriteQuorum writing = new WriteQuorum(
                Ledger.on(Ledger.id(100, 0, 0), List.of(0, 1, 2)).startingAt(0), 1);
        Members three = Members.on("a", "b", "c");
        Members four = Members.on("a", "b", "c", "d");

        assertThat(policy(three, 3).next(three.table(), writing, 0, 0, 0)).isEmpty();
        assertThat(policy(four, 3)
                        .next(four.table(), writing, 0, 0, 0)
                        .orElseThrow()
                        .next()
                        .nodes())
                .containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void withOneOfThreeMachinesDownTwoCopiesStillNeverShareAMachine() {
        assertThat(firstEnsemble(Members.on("a", "a", "b", "c").evict(3), 3)).containsExactlyInAnyOrder(1, 2, 3);
    }

    @Test
    void smallerClustersDoAsWellAsTheyCan() {
        assertThat(firstEnsemble(Members.on("a", "a", "a", "a", "b"), 3))
                .hasSize(3)
                .contains(4);
        assertThat(firstEnsemble(Members.on("a"), 1)).containsExactly(0);
    }

    @Test
    void theFirstNodesOfALargerClusterWaitForAThird() {
        Members members = Members.on("a", "b");
        assertThat(policy(members, 9).first(members.table())).isEmpty();
    }

    @Test
    void anEvictedWriterMakesNoLedger() {
        Members members = Members.on("a", "b", "c");
        assertThat(policy(members, 3).first(members.evict(0).table())).isEmpty();
    }

    @Test
    void aDeadBookieIsKeptUntilThereIsABetterOne() {
        Members members = Members.on("a", "b", "c");
        RollPolicy policy = policy(members, 3);
        Ledger ledger = policy.first(members.table()).orElseThrow().next();
        WriteQuorum writing = new WriteQuorum(ledger.startingAt(0), 1);
        assertThat(policy.next(members.evict(2).table(), writing, 0, 0, 0)).isEmpty();

        long rejoinedAt = members.rejoin(2).joinedAt();
        Ledger next =
                policy.next(members.table(), writing, 0, 0, 0).orElseThrow().next();
        assertThat(Ledger.tableVersion(next.id())).isEqualTo(rejoinedAt);
    }

    @Test
    void aBigLedgerIsEnded() {
        Members members = Members.on("a", "b", "c");
        RollPolicy policy = policy(members, 3);
        Ledger ledger = policy.first(members.table()).orElseThrow().next();
        assertThat(policy.next(members.table(), new WriteQuorum(ledger.startingAt(0), 1), 1L << 40, 0, 0)
                        .orElseThrow()
                        .next()
                        .id())
                .isGreaterThan(ledger.id());
    }

    @Test
    void aMachineThatIsDownIsChosenRatherThanANodeThatWasDrainedAndSwitchedOff() {
        Members members = Members.on("a", "b", "c", "d", "e", "f", "g", "h").evict(2);
        for (int node = 3; node < 8; node++) {
            members.retire(node);
        }
        RollPolicy policy = policy(members, 3);

        for (int ledger = 0; ledger < 20; ledger++) {
            assertThat(policy.first(members.table()).orElseThrow().next().nodes())
                    .containsExactlyInAnyOrder(0, 1, 2);
        }
    }

    @Test
    void drainedNodesThatStillRunGetNoLedgerThoughTheOtherDisksAreFullOrDown() {
        Members members = Members.on("a", "b", "c", "d", "e").drain(3).drain(4);
        RollPolicy policy = policy(members, 3);
        WriteQuorum writing = new WriteQuorum(
                Ledger.on(Ledger.id(members.table().version(), 0, 0), List.of(0, 1, 2))
                        .startingAt(0),
                1);
        for (int node = 0; node < 5; node++) {
            policy.fullDisks().note(node, node < 3, 0);
        }

        assertThat(policy.next(members.table(), writing, 0, 0, 0)).isEmpty();
        assertThat(firstEnsemble(members.evict(1).evict(2), 3)).containsExactlyInAnyOrder(0, 1, 2);
    }

    private static List<Integer> firstEnsemble(Members members, int foundingNodes) {
        return policy(members, foundingNodes)
                .first(members.table())
                .orElseThrow()
                .next()
                .nodes();
    }

    private static RollPolicy policy(Members members, int foundingNodes) {
        return new RollPolicy(members.member(0).incarnation(), foundingNodes, new Random(1));
    }
}
