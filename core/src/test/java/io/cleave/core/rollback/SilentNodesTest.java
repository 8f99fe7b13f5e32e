package io.cleave.core.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SilentNodesTest {
    private static final Table FOUR = Tables.withNodes(Tables.SEEDED, 4);

    @Test
    void onlyANodeThatWasDrainedAndSwitchedOffNeedsNoAccount() {
        Table table = Tables.after(
                FOUR,
                new Change.PutMember(member(1).evicted()),
                new Change.PutMember(member(2).withDraining(true)),
                new Change.PutMember(member(3).withDraining(true).evicted()));

        assertThat(SilentNodes.among(table.snapshot(), Set.of(0)))
                .extracting(Member::id)
                .containsExactly(1, 2);
    }

    @Test
    void theObjectionSaysHowToDeclareThemStopped() {
        assertThat(SilentNodes.objection(List.of())).isEmpty();
        assertThat(SilentNodes.objection(List.of(member(1), member(3))))
                .hasValueSatisfying(why -> assertThat(why).contains("node 3 at node3:9000", "--stopped 1,3"));
    }

    private static Member member(int node) {
        return Objects.requireNonNull(FOUR.member(node));
    }
}
