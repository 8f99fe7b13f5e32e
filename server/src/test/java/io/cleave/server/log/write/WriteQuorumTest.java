package io.cleave.server.log.write;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.log.chain.Copy;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Envelope;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

class WriteQuorumTest {
    private static final int ENTRY = 10;

    private final WriteQuorum quorum =
            new WriteQuorum(Ledger.on(1, List.of(0, 1, 2)).startingAt(100), 3 * ENTRY);

    @Test
    void anEntryIsDurableOnceTwoBookiesHaveItAndAllBeforeIt() {
        store(0, 100, 101);
        assertThat(quorum.durable()).isEqualTo(100);
        store(2, 101);
        assertThat(quorum.durable()).isEqualTo(100);
        store(2, 100);
        assertThat(quorum.stamp()).isEqualTo(new Envelope.Stamp(102, 100));
    }

    @Test
    void oneBookieAnsweringTwiceIsStillOneCopy() {
        store(0, 100, 100);
        assertThat(quorum.durable()).isEqualTo(100);
    }

    @Test
    void aBookieThatWasLeftBehindCountsForNewEntriesButHasAHole() {
        store(0, 100, 101, 102);
        store(1, 100, 101);
        quorum.forgetBelow(102);
        assertThat(quorum.durable()).isEqualTo(102);

        store(2, 102);
        assertThat(quorum.ended().end()).isEqualTo(103);
        assertThat(quorum.ended().copies()).extracting(Copy::whole).containsExactly(103L, 102L, 100L);
    }

    @Test
    void aSilentBookieIsSentOneWindowAndThenCalledStuck() {
        Lane lane = quorum.lanes().get(0);
        while (lane.maySend(0)) {
            lane.sent(ENTRY, 0);
        }
        assertThat(lane.next()).isEqualTo(103);
        assertThat(lane.isStuck(Lane.STUCK_NANOS - 1)).isFalse();
        assertThat(lane.isStuck(Lane.STUCK_NANOS)).isTrue();
    }

    @Test
    void aFailingBookieGetsOneEntryAtATimeFromTheFirstItLacks() {
        store(0, 100);
        Lane lane = quorum.lanes().get(0);
        lane.sent(ENTRY, 0);
        lane.failed(ENTRY, 0);
        assertThat(lane.maySend(1)).isFalse();
        assertThat(lane.maySend(Lane.RETRY_NANOS)).isTrue();
        assertThat(lane.next()).isEqualTo(101);

        lane.sent(ENTRY, Lane.RETRY_NANOS);
        assertThat(lane.maySend(10 * Lane.RETRY_NANOS)).isFalse();
    }

    private void store(int place, long... entries) {
        Lane lane = quorum.lanes().get(place);
        Arrays.stream(entries).forEach(entry -> lane.sent(ENTRY, 0));
        Arrays.stream(entries).forEach(entry -> lane.stored(entry, ENTRY, 0));
    }
}
