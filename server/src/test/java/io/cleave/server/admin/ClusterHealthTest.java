package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.state.FormatSupport;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.health.ClusterSymptoms;
import io.cleave.server.log.Members;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ClusterHealthTest {
    @Test
    void aClusterIsNotServingWhileAnOwnerCannotWriteItsLog() {
        assertThat(isServing(0, 0)).isTrue();
        assertThat(isServing(0, 15_000)).as("the stalled node owns nothing").isTrue();
        assertThat(isServing(15_000, 0)).isFalse();
    }

    @Test
    void aNodeThatReportsALossIsNamed() {
        Control.Symptoms witness =
                new Control.Symptoms(false, List.of(), 0, false, ExpiryTrouble.NONE, 1, TurnedAway.NOBODY, "");

        assertThat(HealthDiagnosis.ofSymptoms(new ClusterSymptoms(Map.of(2, witness), List.of(), List.of(), 0)))
                .singleElement()
                .asString()
                .startsWith("node 2: acknowledged records may be lost");
    }

    @Test
    void aNodeWhoseRecordsDoNotExpireIsNamed() {
        Control.Symptoms failing = new Control.Symptoms(
                false, List.of(), 0, false, new ExpiryTrouble(true, false), 0, TurnedAway.NOBODY, "");

        assertThat(HealthDiagnosis.ofSymptoms(new ClusterSymptoms(Map.of(2, failing), List.of(), List.of(), 0)))
                .singleElement()
                .asString()
                .startsWith("node 2: nothing expires for now");
    }

    private static boolean isServing(long ownerStalledMs, long otherStalledMs) {
        Members members = Members.on("a", "b");
        Table joined = members.table();
        Partition owned = joined.partitions().get(0).passedTo(members.member(0).incarnation(), 2);
        Table table = joined.apply(
                new Commit(joined.version() + 1, 2, 1, 0, 0, "", "", List.of(new Change.PutPartition(owned))));
        Overview overview = new Overview(
                table,
                Map.of(0, report(table, ownerStalledMs), 1, report(table, otherStalledMs)),
                Map.of(),
                List.of(),
                List.of(),
                new Overview.Reasoning(List.of(), List.of()),
                List.of(new FormatSupport(1, List.of(0, 1), List.of())),
                0,
                Overview.Expiry.UNHINDERED,
                ClusterWaits.UNKNOWN);
        return new Views(overview).status().serving();
    }

    private static Overview.NodeReport report(Table table, long stalledMs) {
        return new Overview.NodeReport(
                0,
                true,
                stalledMs,
                table.version(),
                table.ringVersion(),
                TopicMemory.ofHeap(1L << 30),
                Control.Storage.UNKNOWN);
    }
}
