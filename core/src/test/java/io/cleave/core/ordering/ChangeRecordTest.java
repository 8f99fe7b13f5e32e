package io.cleave.core.ordering;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.Change.Kind;
import io.cleave.core.ordering.ClientConnection.Route;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** What a record forgets, and what that costs. The simulator's tests cover the rule itself. */
class ChangeRecordTest {
    private static final Change TRIM = Change.of(Kind.TRIM);
    private static final long HOUR = 3_600_000_000_000L;

    private ChangeRecord record = new ChangeRecord();
    private long now;
    private long adoptedAt = Tenure.NEVER;

    @Test
    void aFullRecordStillKnowsWhoseChangesItHasForgotten() {
        ClientConnection held = connect(1);
        ClientConnection bystander = connect(2);
        note(connect(1), TRIM);
        for (int i = 0; i < 10_000; i++) {
            note(connect(3), new Change(Kind.OFFSETS, Subjects.of(LongStream.range(i, i + 1000)), 0));
        }

        assertThat(record.heapBytes()).isLessThan(300_000);
        assertThat(isLate(held)).isTrue();
        assertThat(isLate(bystander) || isLate(connect(1))).isFalse();
    }

    @Test
    void aToolThatIsRunAgainAndAgainTakesOneEntry() {
        ClientConnection held = connect(1);
        for (int i = 0; i < 100; i++) {
            note(connect(1), TRIM);
        }

        assertThat(record.entries()).hasSize(1);
        assertThat(isLate(held)).isTrue();
    }

    @Test
    void aDayIsCountedOverSeveralOwnersButNotBetweenThem() {
        note(connect(1), TRIM);
        now += 20 * HOUR;
        record.advance(adoptedAt, now);
        ByteWriter out = new ByteWriter(0);
        record.writeTo(out);

        record = ChangeRecord.read(new ByteReader(out.toBytes()));
        adoptedAt = -1000 * HOUR;
        record.advance(adoptedAt, adoptedAt + 3 * HOUR);
        assertThat(record.isEmpty()).isFalse();
        record.advance(adoptedAt, adoptedAt + 5 * HOUR);
        assertThat(record.isEmpty()).isTrue();
    }

    @Test
    void aReplayTakesNoEntryOfANewRecordForAnOldOne() {
        note(connect(1), TRIM);
        record.advance(adoptedAt, now += 24 * HOUR);
        ByteWriter checkpoint = new ByteWriter(0);
        record.writeTo(checkpoint);
        record = new ChangeRecord();
        ClientConnection held = connect(2);
        note(connect(2), TRIM);
        Entry logged = record.entries().get(0);

        record = ChangeRecord.read(new ByteReader(checkpoint.toBytes()));
        record.add(logged, ChangeRecord.USUAL_ENTRIES);
        adoptedAt = now;

        assertThat(isLate(held)).isTrue();
    }

    @Test
    void anHeirKeepsWhatASourceNotedThoughItsClockRanOnAfterTheCopy() {
        ClientConnection held = connect(1);
        note(connect(1), TRIM);
        ByteWriter copy = new ByteWriter(0);
        record.writeTo(copy);
        record.advance(adoptedAt, now += HOUR);
        ByteWriter checkpoint = new ByteWriter(0);
        record.writeTo(checkpoint);

        record = ChangeRecord.read(new ByteReader(copy.toBytes()));
        adoptedAt = now;
        note(connect(2), TRIM);
        Entry continued = record.entries().get(1);
        record = ChangeRecord.read(new ByteReader(checkpoint.toBytes()));
        record.add(continued, ChangeRecord.USUAL_ENTRIES);

        assertThat(isLate(held)).isTrue();
    }

    @Test
    void aDroppedRecordCountsAgainstItsOwnClientsOtherConnectionsAlone() {
        long flooder = ClientConnection.clientKey(1, -1);
        ClientConnection busy = connect(flooder);
        note(busy, TRIM);
        DroppedRecords dropped = new DroppedRecords();
        dropped.add(record);

        assertThat(dropped.untilNanosFor(connect(flooder))).isBetween(busy.beganAt(), now);
        assertThat(dropped.untilNanosFor(busy)).isEqualTo(Tenure.NEVER);
        assertThat(dropped.untilNanosFor(connect(ClientConnection.clientKey(1, 0))))
                .isEqualTo(Tenure.NEVER);
        assertThat(dropped.untilNanosFor(connect(ClientConnection.clientKey(2, -1))))
                .isEqualTo(Tenure.NEVER);
    }

    private ClientConnection connect(long client) {
        now += 1000;
        return new ClientConnection(client, 7, now, Route.DIRECT);
    }

    private void note(ClientConnection over, Change change) {
        record.advance(adoptedAt, ++now);
        record.add(record.entryFor(change, Attempt.arrivingAt(now, over), tenure()), ChangeRecord.USUAL_ENTRIES);
    }

    private boolean isLate(ClientConnection over) {
        record.advance(adoptedAt, ++now);
        return new LateRule(record, tenure(), Attempt.arrivingAt(now, over), LateRule.Sender.TO_OWNER, Tenure.NEVER)
                .isLate(TRIM, Effect.DESTROYS);
    }

    private Tenure tenure() {
        return new Tenure(now, adoptedAt, adoptedAt, false, false, Tenure.NEVER);
    }
}
