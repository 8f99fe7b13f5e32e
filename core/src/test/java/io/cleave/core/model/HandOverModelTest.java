package io.cleave.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.model.ModelState.Budget;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Checks every order of the steps in a few small worlds, and that each of the protocol's rules is needed in one of them. */
class HandOverModelTest {
    @SuppressWarnings("ImmutableEnumChecker") // Both are immutable.
    enum World {
        CHECKPOINTS(new Budget(1, 2, 1, 1, 0, 0), "abort", "move the start", "take after 2"),
        THREE_FAILURES(new Budget(1, 0, 1, 3, 0, 0), "take after 3", "take after 4"),
        RESTORE(new Budget(1, 0, 1, 1, 1, 0), "restore", "forget", "take after 3"),
        LOSS(new Budget(1, 0, 0, 2, 0, 1), "accept a loss", "whole checkpoint", "take after 2"),
        LOSS_IN_A_MOVE(new Budget(1, 0, 1, 1, 0, 1), "accept a loss", "take after 2");

        final Budget budget;
        final List<String> tellingSteps;

        World(Budget budget, String... tellingSteps) {
            this.budget = budget;
            this.tellingSteps = List.of(tellingSteps);
        }
    }

    @ParameterizedTest
    @EnumSource
    void noOrderOfStepsLosesAnAcknowledgedAppend(World world) {
        Explorer.Result result = Explorer.explore(new HandOverModel(world.budget, PlantedBug.NONE));
        System.out.printf("%s: %,d states%n", world, result.states());
        assertThat(result.violation()).isEmpty();
        assertThat(result.steps()).containsAll(world.tellingSteps);
    }

    @ParameterizedTest
    @EnumSource(names = "NONE", mode = EnumSource.Mode.EXCLUDE)
    void aPlantedBugIsFound(PlantedBug bug) {
        Optional<String> violation =
                Explorer.explore(new HandOverModel(worldOf(bug).budget, bug)).violation();
        assertThat(violation).isPresent();
        System.out.println(bug + ": " + violation.orElseThrow());
    }

    private static World worldOf(PlantedBug bug) {
        return switch (bug) {
            case HEIR_APPLIES_ONLY_THE_NEWEST_CONTINUATION -> World.THREE_FAILURES;
            case BACKUP_OVERLOOKS_THE_LINEAGE, RESTORE_TRUSTS_A_SOURCE_THAT_WAS_CUT_SHORT -> World.RESTORE;
            case CONTINUES_A_LOG_AFTER_A_LOSS, ACKNOWLEDGES_BEFORE_A_CHECKPOINT_AFTER_A_LOSS -> World.LOSS;
            default -> World.CHECKPOINTS;
        };
    }
}
