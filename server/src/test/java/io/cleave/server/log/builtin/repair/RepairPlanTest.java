package io.cleave.server.log.builtin.repair;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Table;
import io.cleave.server.log.Members;
import io.cleave.server.log.builtin.repair.RepairPlan.Step;
import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class RepairPlanTest {
    private final Members members = Members.on("a", "b", "c", "c", "a");
    private final Ledger whole = Ledger.on(Ledger.id(members.table().version(), 0, 0), List.of(0, 1, 2))
            .startingAt(0)
            .endingAt(10, place -> 10);

    @Test
    void theBacklogIsWhatMustBeCopiedAndNotWhatIsOnlyChecked() {
        Ledger bound = whole.onDisksOf(members.table());
        members.rejoin(1);
        members.replaceDisk(2, 77);
        Table table = members.table();

        assertThat(RepairPlan.entriesToCopy(bound, new Step.Fill(1), table)).isZero();
        assertThat(RepairPlan.entriesToCopy(bound, new Step.Fill(2), table)).isEqualTo(10);
        assertThat(RepairPlan.entriesToCopy(bound.doubting(2, 6), new Step.Fill(2), table))
                .isEqualTo(4);
        assertThat(RepairPlan.entriesToCopy(bound, new Step.Fill(3), table)).isEqualTo(10);
        assertThat(RepairPlan.entriesToCopy(bound, new Step.Forget(2), table)).isZero();
    }

    @Test
    void aFullDiskKeepsTheCopiesThatItHasAndIsGivenNoMore() {
        RepairPlan plan = new RepairPlan(members.table(), Set.of(), Set.of(2));
        assertThat(plan.next(whole, new Random(1))).isEmpty();
        assertThat(plan.next(whole.doubting(2), new Random(1))).contains(new Step.Fill(3));
    }

    @Test
    void aSoundLedgerIsLeftAloneAndARejoinedNodeIsChecked() {
        assertThat(next(whole)).isEmpty();
        members.rejoin(1);
        assertThat(next(whole)).contains(new Step.Fill(1));
    }

    @Test
    void aNodeThatIsDownIsWaitedForAndThenReplacedFromAFreeMachine() {
        members.evict(2);
        assertThat(next(whole)).isEmpty();
        assertThat(next(whole, 2)).contains(new Step.Fill(3));
    }

    @Test
    void aCopyIsForgottenOnlyOnceThreeOthersAreSound() {
        members.drain(2);
        long now = members.table().version();
        assertThat(next(whole.with(new Copy(3, 9, now, 0, 0)), 2)).contains(new Step.Fill(3));
        assertThat(next(whole.with(new Copy(3, 10, now, 0, 0)), 2)).contains(new Step.Forget(2));

        members.evict(0);
        assertThat(next(whole.with(new Copy(3, 10, now, 0, 0)), 2)).isEmpty();
    }

    @Test
    void aLargeClusterDoesNotSendAllThatADiskLostBackToIt() {
        Members many = Members.on("a", "b", "c", "d", "e", "f", "g", "h", "i");
        Ledger ledger = Ledger.on(Ledger.id(many.table().version(), 0, 0), List.of(0, 1, 2))
                .startingAt(0)
                .endingAt(10, place -> 10);
        many.rejoin(2);
        members.rejoin(2);
        RepairPlan large = new RepairPlan(many.table(), Set.of(), Set.of());
        Ledger begun = ledger.with(new Copy(5, 4, many.table().version(), 0, 0));
        Random random = new Random(1);

        assertThat(Stream.generate(() -> large.homeForVanishedCopy(ledger, 2, random))
                        .limit(100))
                .containsOnly(2, 3, 4, 5, 6, 7, 8);
        assertThat(large.homeForVanishedCopy(begun, 2, random)).isEqualTo(5);
        assertThat(new RepairPlan(members.table(), Set.of(), Set.of()).homeForVanishedCopy(whole, 2, random))
                .isEqualTo(2);
    }

    @Test
    void copiesOnOneMachineCountAsOneUnlessTheClusterHasTooFewMachines() {
        Ledger ledger = whole.without(1).with(new Copy(3, 10, members.table().version(), 0, 0));

        assertThat(RepairPlan.soundCopies(ledger, members.table())).isEqualTo(2);
        assertThat(RepairPlan.soundCopies(ledger, Members.on("a", "a", "c", "c").table()))
                .isEqualTo(3);
    }

    private Optional<Step> next(Ledger ledger, Integer... lost) {
        return new RepairPlan(members.table(), Set.of(lost), Set.of()).next(ledger, new Random(1));
    }
}
