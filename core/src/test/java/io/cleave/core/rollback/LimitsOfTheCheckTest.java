package io.cleave.core.rollback;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Table;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What the check of a store can't do, and what it costs. */
class LimitsOfTheCheckTest {
    @Test
    void aRestartedStoreIsNotUsedWhileMostNodesAreAway() {
        Table table = Tables.withNodes(Tables.SEEDED, 5);

        Optional<String> awaited = new WitnessQuorum(0, false)
                .shortfall(table, List.of(new WitnessQuorum.Witness(0, true), new WitnessQuorum.Witness(1, true)));

        assertThat(awaited).hasValueSatisfying(whom -> assertThat(whom).contains("1 more of nodes [2, 3, 4]"));
    }
}
