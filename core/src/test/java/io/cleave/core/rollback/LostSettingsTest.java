package io.cleave.core.rollback;

import static io.cleave.core.rollback.Tables.SEEDED;
import static io.cleave.core.rollback.Tables.after;
import static io.cleave.core.sim.World.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.table.Change;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class LostSettingsTest {
    private static final Token FIRST = Token.fromFile("first", Right.OPERATOR, "a".repeat(64));
    private static final Token SECOND = Token.fromFile("second", Right.OPERATOR, "b".repeat(64));
    private static final Retention SMALL = new Retention(Duration.ofDays(2).toMillis(), 1 << 30);
    private static final Table BACKED_UP = after(SEEDED, new Change.PutToken(FIRST), new Change.PutRetention(SMALL));

    @Test
    void aTokenThatWasReplacedStaysReplaced() {
        Table later = after(BACKED_UP, new Change.PutToken(SECOND), new Change.PutToken(FIRST.asRevoked()));

        assertThat(restoredWith(later).tokens()).containsExactly(FIRST.asRevoked(), SECOND);
    }

    @Test
    void aTokenWhoseRevocationWasForgottenIsRevokedAgain() {
        Table later = after(after(SEEDED, new Change.PutToken(SECOND)), new Change.PutRetention(SMALL));

        assertThat(restoredWith(later).tokens()).containsExactly(FIRST.asRevoked(), SECOND);
    }

    @Test
    void theRetentionKeepsAllThatEitherWould() {
        Table later = after(BACKED_UP, new Change.PutRetention(Retention.of(Duration.ofDays(1))));

        assertThat(restoredWith(later).retention()).isEqualTo(Retention.of(Duration.ofDays(2)));
    }

    /** The shorter age made the size limit spare every topic whose own retention lies between the two. */
    @Test
    void aLongerAgeComesBackWithoutTheSizeLimitIfThatWouldTakeSparedTopics() {
        Table later = after(
                BACKED_UP,
                new Change.RaiseFormatLevel(FormatLevel.THIRD),
                new Change.GateExpiry(),
                new Change.PutRetention(new Retention(Duration.ofDays(1).toMillis(), SMALL.maxBytes())));

        assertThat(restoredWith(later).retention()).isEqualTo(Retention.of(Duration.ofDays(2)));
    }

    @Test
    void whatIsOlderThanTheBackupChangesNothing() {
        assertThat(restoredWith(SEEDED).tokens()).containsExactly(FIRST);
        assertThat(restoredWith(SEEDED).retention()).isEqualTo(SMALL);
    }

    @Test
    void aBackupFromBeforeTheLevelWasRaisedGetsTheGateBack() {
        Table later = after(BACKED_UP, new Change.RaiseFormatLevel(FormatLevel.THIRD), new Change.GateExpiry());

        assertThat(BACKED_UP.formatLevel()).isLessThan(FormatLevel.THIRD);
        assertThat(restoredWith(later).rounds().gated()).isTrue();
    }

    @Test
    void aNewEpochHasTheGateAndNoRelease() {
        Table ungated = after(BACKED_UP, new Change.RaiseFormatLevel(FormatLevel.THIRD));
        Table begun = after(
                ungated, new Change.GateExpiry(), new Change.BeginRound(LogCut.below(Map.of(1L, 9L)), List.of(), 0));
        Table released = after(begun, new Change.ReleaseRound(begun.version()));

        for (Table table : List.of(ungated, released)) {
            assertThat(table.rounds().droppableBelow(1)).isPositive();
            assertThat(EpochChange.after(table.snapshot(), TableMark.NONE, 1)
                            .rounds()
                            .droppableBelow(1))
                    .isZero();
            assertThat(EpochChange.forked(table.snapshot(), "copy", 1).rounds().droppableBelow(1))
                    .isZero();
        }
    }

    @Test
    void aFeedAndACarrierThatAreNewerThanTheBackupStay() {
        Family family = new Family("a.", false, 7, 2).with(Family.Notes.NONE.withCarrier(4));
        Table later = after(BACKED_UP, new Change.RaiseFormatLevel(FormatLevel.FIFTH), new Change.PutFamily(family));

        assertThat(restoredWith(later).families()).containsExactly(family);
    }

    @Test
    void aFamilyDeletesNothingUntilItsLastSettingsAreKnown() {
        Family family = new Family("a.", false).with(new Family.Members(60_000, 60_000));
        Table backedUp =
                after(BACKED_UP, new Change.RaiseFormatLevel(FormatLevel.SEVENTH), new Change.PutFamily(family));
        Table first =
                new Table(EpochChange.keepingEverything(EpochChange.after(backedUp.snapshot(), TableMark.NONE, 100)));
        LostSettings settings = LostSettings.of(backedUp.snapshot());
        Family keeping = family.with(new Family.Members(Family.Members.FOR_EVER, Family.Members.UNSET));

        assertThat(first.families()).containsExactly(keeping);
        assertThat(after(first, settings.keepingEverything().changes().toArray(Change[]::new))
                        .families())
                .containsExactly(keeping);
        assertThat(after(first, settings.changes().toArray(Change[]::new)).families())
                .containsExactly(family);
    }

    private static Table restoredWith(Table remembered) {
        LostSettings settings = LostSettings.of(BACKED_UP.snapshot()).with(remembered.snapshot(), BACKED_UP.snapshot());
        Table first = new Table(EpochChange.keepingEverything(BACKED_UP.snapshot()));
        return after(first, settings.changesAt(first.formatLevel()).toArray(Change[]::new));
    }
}
