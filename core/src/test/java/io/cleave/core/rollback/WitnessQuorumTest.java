package io.cleave.core.rollback;

import static io.cleave.core.rollback.Tables.SEEDED;
import static io.cleave.core.rollback.Tables.after;
import static io.cleave.core.rollback.Tables.withNodes;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.rollback.WitnessQuorum.Witness;
import io.cleave.core.table.Change;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WitnessQuorumTest {
    private static final WitnessQuorum USUAL = new WitnessQuorum(0, false);
    private static final Table FIVE = withNodes(SEEDED, 5);

    @Test
    void halfOfTheNodesAreEnough() {
        assertThat(neededOfOneToSix(USUAL)).containsExactly(1, 1, 2, 2, 3, 3);
    }

    @Test
    void aStoreThatTheTableHasJustMovedToNeedsMoreThanHalf() {
        assertThat(neededOfOneToSix(new WitnessQuorum(0, true))).containsExactly(1, 2, 2, 3, 3, 4);
    }

    @Test
    void aMachineThatRunsMostOfTheNodesIsNotNeeded() {
        NodeInfo first = FIVE.members().get(0).info();
        Table crowded = after(
                FIVE,
                FIVE.members().subList(1, 3).stream()
                        .map(each -> new Change.PutMember(new Member(
                                new NodeInfo(each.id(), first.machine(), first.kafka(), first.peer(), first.bookie()),
                                each.run(),
                                each.incarnation(),
                                true,
                                false)))
                        .toArray(Change[]::new));

        assertThat(USUAL.shortfall(crowded, withMarks(3, 4))).isEmpty();
        assertThat(USUAL.shortfall(crowded, withMarks(0, 1))).isPresent();
    }

    @Test
    void theShortfallNamesAFewOfTheSilentNodes() {
        assertThat(USUAL.shortfall(FIVE, withMarks(1))).contains("2 more of nodes [0, 2, 3, 4]");
        assertThat(USUAL.shortfall(withNodes(SEEDED, 12), List.of()))
                .contains("6 more of nodes [0, 1, 2, 3, 4, 5, 6, 7, 8, 9] and others");
    }

    @Test
    void strangersAndClonesDoNotCount() {
        assertThat(USUAL.shortfall(FIVE, withMarks(0, 1, 1, 9))).isPresent();
    }

    @Test
    void aNewDiskProvesNothingButIsNotWaitedFor() {
        List<Witness> oneWithMarks = List.of(new Witness(0, true), new Witness(1, false), new Witness(2, false));
        List<Witness> allNew =
                IntStream.range(0, 5).mapToObj(node -> new Witness(node, false)).toList();

        assertThat(USUAL.shortfall(FIVE, oneWithMarks)).contains("1 more of nodes [3, 4]");
        assertThat(USUAL.shortfall(FIVE, allNew)).isEmpty();
    }

    @Test
    void anEvictedNodeIsCountedOnUntilItIsBuried() {
        List<Member> leaving = FIVE.members().subList(2, 5);

        assertThat(USUAL.shortfall(evict(FIVE, leaving), withMarks(0))).isPresent();
        assertThat(USUAL.shortfall(bury(evict(FIVE, leaving), leaving), withMarks(0)))
                .isEmpty();
    }

    @Test
    void aroundAMoveNodesThatWereStoppedOneByOneAreCountedOnToo() {
        List<Member> leaving = FIVE.members().subList(2, 5);

        assertThat(new WitnessQuorum(0, true).shortfall(bury(evict(FIVE, leaving), leaving), withMarks(0, 1)))
                .isPresent();
    }

    @Test
    void drainedNodesCountUntilTheyAreSeenToStop() {
        Table drained = drainThree(FIVE);
        WitnessQuorum afterAMove = new WitnessQuorum(0, true);

        assertThat(USUAL.shortfall(drained, withMarks(3, 4))).contains("1 more of nodes [0, 1, 2]");
        assertThat(USUAL.shortfall(drained, withMarks(0, 1, 2))).isEmpty();
        assertThat(afterAMove.shortfall(drained, withMarks(3, 4))).isPresent();

        Table halfDrained = drainThree(withNodes(SEEDED, 6));
        assertThat(afterAMove.shortfall(halfDrained, withMarks(3, 4, 5))).isEmpty();
        assertThat(afterAMove.shortfall(halfDrained, withMarks(0, 1, 2))).isPresent();

        List<Member> leaving = drained.members().subList(0, 3);
        Table switchedOff = bury(evict(drained, leaving), leaving);
        assertThat(USUAL.shortfall(switchedOff, withMarks(3))).isEmpty();
        assertThat(afterAMove.shortfall(switchedOff, withMarks(3, 4))).isEmpty();
        assertThat(afterAMove.shortfall(switchedOff, withMarks(0, 1, 2, 3))).contains("1 more of nodes [4]");
    }

    @Test
    void ifAllAreBuriedAllAreCountedOn() {
        Table stopped = bury(evict(FIVE, FIVE.members()), FIVE.members());

        assertThat(USUAL.shortfall(stopped, withMarks(0, 1))).isPresent();
        assertThat(USUAL.shortfall(stopped, withMarks(0, 1, 2))).isEmpty();
    }

    @Test
    void onlyNodesThatJoinedInThisEpochAreCountedOn() {
        WitnessQuorum ofNewEpoch = new WitnessQuorum(FIVE.version(), false);

        assertThat(ofNewEpoch.shortfall(FIVE, List.of())).contains("any of the nodes");
        assertThat(ofNewEpoch.shortfall(FIVE, withMarks(4))).isEmpty();
        assertThat(ofNewEpoch.shortfall(withNodes(FIVE, 1), withMarks(1, 2, 3))).contains("1 more of nodes [0]");
    }

    private static List<Integer> neededOfOneToSix(WitnessQuorum quorum) {
        return IntStream.rangeClosed(1, 6)
                .mapToObj(nodes -> needed(quorum, withNodes(SEEDED, nodes)))
                .toList();
    }

    private static int needed(WitnessQuorum quorum, Table table) {
        return IntStream.rangeClosed(0, table.members().size())
                .filter(count -> quorum.shortfall(
                                table, withMarks(IntStream.range(0, count).toArray()))
                        .isEmpty())
                .findFirst()
                .orElseThrow();
    }

    private static List<Witness> withMarks(int... nodes) {
        return IntStream.of(nodes).mapToObj(node -> new Witness(node, true)).toList();
    }

    private static Table evict(Table table, List<Member> members) {
        return after(
                table,
                members.stream()
                        .map(each -> new Change.PutMember(each.evicted()))
                        .toArray(Change[]::new));
    }

    private static Table bury(Table table, List<Member> members) {
        return after(
                table,
                members.stream()
                        .map(each -> new Change.Bury(each.incarnation()))
                        .toArray(Change[]::new));
    }

    private static Table drainThree(Table table) {
        return after(
                table,
                table.members().subList(0, 3).stream()
                        .map(each -> new Change.PutMember(
                                new Member(each.info(), each.run(), each.incarnation(), true, true)))
                        .toArray(Change[]::new));
    }
}
