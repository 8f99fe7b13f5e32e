package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.table.Child;
import io.cleave.core.table.Split;
import org.junit.jupiter.api.Test;

class UnansweredSurveyTest {
    private final ScriptedCluster stage = new ScriptedCluster();

    @Test
    void aBusyPartitionIsCutEvenlyWithoutItsOwner() {
        stage.heat.put(0L, 40_000.0);
        stage.run(3000);
        stage.answersSurveys = false;

        Split split = stage.granted(ScriptedCluster.divide(0, 4, ScriptedCluster.PLAIN));

        assertThat(split.children()).extracting(Child::topics).hasSize(4).containsOnly(ScriptedCluster.TOPICS / 4L);
        assertThat(split.children()).allMatch(child -> Math.round(child.load()) == 10_000);
    }

    @Test
    void aQuietOneWaitsForItsOwner() {
        stage.run(3000);
        stage.answersSurveys = false;

        assertThat(stage.ask(ScriptedCluster.divide(0, 4, ScriptedCluster.PLAIN)))
                .isInstanceOf(OperatorAnswer.Refused.class);
    }
}
