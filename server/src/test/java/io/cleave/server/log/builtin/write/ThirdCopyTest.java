package io.cleave.server.log.builtin.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.Members;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ThirdCopyTest {
    private static final long SYNC_NANOS = 300_000;
    private static final long GAP_NANOS = 4_000_000;

    private final WriteQuorum quorum =
            new WriteQuorum(Ledger.on(Ledger.id(1, 3, 0), List.of(0, 1, 2)).startingAt(0), 1 << 20);
    private final ReplicaWriter own = quorum.replicas().get(0);
    private final ThirdCopy delay =
            new ThirdCopy(quorum, Members.on("a", "b", "c", "a").table(), 0);
    private long now;
    private long gapNanos = GAP_NANOS;
    private long entries;

    @BeforeEach
    void writeSteadily() {
        for (int entry = 0; entry < 1000; entry++) {
            assertThat(isHeld(ThirdCopy.MAX_BYTES)).isFalse();
            answer(SYNC_NANOS);
        }
    }

    @Test
    void onlyTheCopyThatWouldFailWithTheWriterWaits() {
        assertThat(placesHeldBack("a", "b", "c", "b")).containsExactly(1);
        assertThat(placesHeldBack("a", "b", "c", "c")).containsExactly(2);
        assertThat(placesHeldBack("a", "b", "b", "a"))
                .as("where the two others share a machine")
                .isEmpty();
    }

    @Test
    void aLogThatWritesOnlyNowAndThenHoldsNothingBack() {
        now += 100 * ThirdCopy.MAX_NANOS;
        assertThat(isHeld(100)).isFalse();
    }

    @Test
    void entriesThatTheOthersTakePromptlyAreHeldForABoundedTime() {
        long since = now;
        while (isHeld(100)) {
            answer(SYNC_NANOS);
        }
        assertThat(now - since).isBetween(ThirdCopy.MAX_NANOS - 3 * GAP_NANOS, ThirdCopy.MAX_NANOS);
    }

    @Test
    void aBusyLogHoldsNothingBack() {
        gapNanos = 0;
        writeSteadily();
        assertThat(isHeld(100)).isFalse();
    }

    @Test
    void andForABoundedSize() {
        assertThat(isHeld(ThirdCopy.MAX_BYTES / 2)).isTrue();
        answer(SYNC_NANOS);
        assertThat(isHeld(ThirdCopy.MAX_BYTES / 2)).isFalse();
    }

    @Test
    void theOwnBookieStandsInForOneThatIsLate() {
        assertThat(isHeld(100)).isTrue();
        quorum.replicas().get(1).stored(1, 100, now + SYNC_NANOS);

        assertThat(delay.dueAtNanos()).isLessThan(now + SYNC_NANOS + ThirdCopy.PATIENCE_NANOS);
        delay.update(delay.dueAtNanos());
        assertThat(delay.holdsBack(own)).isFalse();
        assertThat(isHeld(100)).isFalse();
    }

    @Test
    void andAtOnceForOneThatFails() {
        assertThat(isHeld(100)).isTrue();
        quorum.replicas().get(1).failed(100, now);
        delay.update(now);
        assertThat(delay.holdsBack(own)).isFalse();
    }

    @Test
    void noEntryWaitsForABookieThatIsFurtherAway() {
        for (int entry = 0; entry < 50; entry++) {
            isHeld(100);
            answer(SYNC_NANOS + 2 * ThirdCopy.MAX_SPREAD_NANOS);
        }
        assertThat(isHeld(100)).isFalse();
    }

    @Test
    void nothingIsHeldWhileTheLedgerIsEnding() {
        delay.forbid();
        assertThat(isHeld(100)).isFalse();
    }

    private static List<Integer> placesHeldBack(String... machines) {
        WriteQuorum other =
                new WriteQuorum(Ledger.on(Ledger.id(1, 3, 0), List.of(0, 1, 2)).startingAt(0), 1 << 20);
        ThirdCopy third = new ThirdCopy(other, Members.on(machines).table(), 0);
        for (int entry = 0; entry < 1000; entry++) {
            third.newEntry(entry, 1, entry * GAP_NANOS);
            for (ReplicaWriter replica : other.replicas()) {
                replica.sent(1, 0);
                replica.stored(entry, 1, 0);
            }
            if (other.replicas().stream().anyMatch(third::holdsBack)) {
                break;
            }
        }
        return Stream.of(0, 1, 2)
                .filter(place -> third.holdsBack(other.replicas().get(place)))
                .toList();
    }

    private boolean isHeld(int bytes) {
        now += gapNanos;
        delay.newEntry(entries++, bytes, now);
        for (ReplicaWriter replica : quorum.replicas()) {
            while (!delay.holdsBack(replica) && replica.next() < entries) {
                replica.sent(bytes, now);
            }
        }
        return delay.holdsBack(own);
    }

    private void answer(long slowerNanos) {
        quorum.replicas().get(1).stored(entries - 1, 100, now + SYNC_NANOS);
        now += slowerNanos;
        quorum.replicas().get(2).stored(entries - 1, 100, now);
    }
}
