package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.RepairPlan.Step;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;

class RepairPlanTest {
    private final Members members = Members.on("a", "b", "c", "c", "a");
    private final Ledger whole = Ledger.on(Ledger.id(members.table().version(), 0, 0), List.of(0, 1, 2))
            .startingAt(0)
            .endingAt(10, place -> 10);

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
        assertThat(next(whole.with(new Copy(3, 9, now, true)), 2)).contains(new Step.Fill(3));
        assertThat(next(whole.with(new Copy(3, 10, now, true)), 2)).contains(new Step.Forget(2));

        members.evict(0);
        assertThat(next(whole.with(new Copy(3, 10, now, true)), 2)).isEmpty();
    }

    private Optional<Step> next(Ledger ledger, Integer... lost) {
        return new RepairPlan(members.table(), Set.of(lost)).next(ledger, new Random(1));
    }
}
