package io.cleave.core.rollback;

import static io.cleave.core.rollback.Acknowledged.Verdict.GIVEN_UP;
import static io.cleave.core.rollback.Acknowledged.Verdict.KEPT;
import static io.cleave.core.rollback.Acknowledged.Verdict.LOST;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.Objects;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;

class AcknowledgedTest {
    private static final Table TABLE = Tables.withNodes(Tables.SEEDED, 3);
    private static final long AT_MS = 5_000;
    private static final Acknowledged TEN =
            new Acknowledged(member(TABLE, 0).incarnation().logId(), 10, 0, AT_MS, 0);

    @Test
    void aLogMayEndAfterWhatWasAcknowledgedButNotBefore() {
        assertThat(TEN.against(11, TABLE, OptionalLong.empty())).isEqualTo(KEPT);
        assertThat(TEN.against(10, TABLE, OptionalLong.empty())).isEqualTo(KEPT);
        assertThat(TEN.against(9, TABLE, OptionalLong.empty())).isEqualTo(LOST);
    }

    @Test
    void aNewEpochGivesUpOnlyWhatCameBeforeIt() {
        Table later = new Table(EpochChange.after(TABLE.snapshot(), TableMark.NONE, 10));

        assertThat(TEN.against(0, later, OptionalLong.of(AT_MS + 1))).isEqualTo(GIVEN_UP);
        assertThat(TEN.against(0, later, OptionalLong.empty())).isEqualTo(GIVEN_UP);
        assertThat(TEN.against(0, later, OptionalLong.of(AT_MS - 1))).isEqualTo(LOST);
    }

    @Test
    void disksThatWereGivenUpExcuseOnlyTheLogsFromBeforeThat() {
        Table replaced = Tables.withNodes(TABLE, 3);
        Table accepted =
                Tables.after(replaced, new Change.PutMember(member(replaced, 1).withLossAccepted()));
        Acknowledged since = new Acknowledged(member(replaced, 0).incarnation().logId(), 10, 0, AT_MS, 0);

        assertThat(TEN.against(9, accepted, OptionalLong.empty())).isEqualTo(GIVEN_UP);
        assertThat(since.against(9, accepted, OptionalLong.empty())).isEqualTo(LOST);
    }

    @Test
    void anAcceptanceExcusesNothingThatARunningWriterAcknowledgesAfterIt() {
        Table replaced = Tables.withNodes(TABLE, 3);
        Table accepted =
                Tables.after(replaced, new Change.PutMember(member(replaced, 1).withLossAccepted()));

        assertThat(new Acknowledged(TEN.logId(), 10, 0, AT_MS, TABLE.version())
                        .against(9, accepted, OptionalLong.empty()))
                .isEqualTo(GIVEN_UP);
        assertThat(new Acknowledged(TEN.logId(), 20, 0, AT_MS, accepted.version())
                        .against(19, accepted, OptionalLong.empty()))
                .isEqualTo(LOST);
    }

    private static Member member(Table table, int node) {
        return Objects.requireNonNull(table.member(node));
    }
}
