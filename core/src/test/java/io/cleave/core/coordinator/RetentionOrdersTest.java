package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest.SetRetention;
import io.cleave.core.table.Change;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A change of the retention costs only what the operator has accepted. */
class RetentionOrdersTest {
    private static final long MONTH_MS = 30 * 86_400_000L;

    private final ScriptedCluster stage = new ScriptedCluster(
            IntStream.range(0, 3).mapToObj(ScriptedCluster.Actor::new).toList(), 6, FormatLevel.THIRD);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShorterRetentionComesWithTheGateIfALiveOwnerHasNotPledged(boolean tableIsBusy) {
        stage.nodes.get(2).pledges = false;
        List<OperatorAnswer> answers = new ArrayList<>();
        stage.coordinator.request(new SetRetention(1000L, null, null, true, true, "ada"), Basis.PRESENT, answers::add);
        for (long step = 0; answers.isEmpty(); step++) {
            if (tableIsBusy) {
                stage.coordinator.request(
                        new SetRetention(null, (1L << 40) + step, true, "bob"), Basis.PRESENT, answer -> {});
            }
            stage.run(20);
        }

        assertThat(stage.table.retention().ageMs()).isEqualTo(1000);
        assertThat(stage.table.rounds().gated()).isTrue();
    }

    @Test
    void aLongerRetentionThatPutsTopicsUnderTheSizeLimitMustBeConfirmed() {
        stage.commit(new Change.GateExpiry(), stage.table.ringVersion());
        stage.replaceCoordinator();
        stage.ask(new SetRetention(null, 1L << 30, true, "ada"));

        stage.refused(new SetRetention(MONTH_MS, null, false, "ada"), OperatorAnswer.Reason.CONFLICT);
        stage.ask(new SetRetention(MONTH_MS, Retention.UNLIMITED, false, "ada"));
        assertThat(stage.table.retention().ageMs()).isEqualTo(MONTH_MS);
    }

    @Test
    void noChangeMakesEveryTopicKeptOnNodesThatLackTheMemory() {
        stage.table
                .partitions()
                .forEach(partition -> stage.growth.put(
                        partition.id(), ScriptedCluster.ROOMY.limitBytes() / 3 / ScriptedCluster.PARTITION_BYTES));
        stage.run(2000);

        assertThat(stage.refused(new SetRetention(null, null, 5000L, true, "ada"), OperatorAnswer.Reason.CONFLICT))
                .contains("memory");
        stage.ask(new SetRetention(null, null, MONTH_MS, false, "ada"));
        stage.refused(new SetRetention(2 * MONTH_MS, null, true, "ada"), OperatorAnswer.Reason.CONFLICT);

        stage.growth.clear();
        stage.run(2000);
        stage.ask(new SetRetention(null, null, 5000L, false, "ada"));
        assertThat(stage.table.logRetention().ageMs()).isEqualTo(5000);
    }
}
