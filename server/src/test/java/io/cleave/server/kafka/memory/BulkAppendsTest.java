package io.cleave.server.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.serve.Crowding;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.security.Principal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class BulkAppendsTest {
    private static final int WINDOW = BulkAppends.WINDOW_BYTES;

    private final long beganNanos = System.nanoTime();
    private final List<String> granted = new ArrayList<>();
    private final AppendGate gate = new AppendGate();
    private boolean updateWanted;
    private final BulkAppends bulk = new BulkAppends(() -> updateWanted = true);

    @BeforeEach
    void pace() {
        gate.pace(bulk);
    }

    @Test
    void whileTheLogIsBehindSmallAppendsPassAndLargeOnesTakeTurns() {
        bulk.update(new Crowding(WINDOW, 0, 0), beganNanos);
        assertThat(passes("first", WINDOW)).isFalse();
        assertThat(passes("second", WINDOW)).isFalse();
        assertThat(passes("small", BulkAppends.MIN_BYTES - 1)).isTrue();

        bulk.update(new Crowding(WINDOW / 2, 0, 0), beganNanos);
        assertThat(granted).containsExactly("first");
        bulk.arrived(0);
        bulk.update(new Crowding(WINDOW / 2, 0, 0), beganNanos);
        assertThat(granted).containsExactly("first", "second");
    }

    @Test
    void aRequestThatNeverReachesTheNodeHoldsUpTheOthersOnlyBriefly() {
        assertThat(passes("stalled", WINDOW)).isTrue();
        assertThat(passes("next", WINDOW)).isFalse();
        assertThat(updateWanted).isTrue();

        long dueAt = bulk.update(new Crowding(0, 0, 0), beganNanos);
        assertThat(granted).isEmpty();
        assertThat(dueAt).isLessThanOrEqualTo(System.nanoTime() + BulkAppends.MAX_TRANSIT_NANOS);
        bulk.update(new Crowding(0, 0, 0), dueAt);
        assertThat(granted).containsExactly("next");
    }

    @Test
    void aWriterThatHasFallenALittleBehindOvertakesAFloodButCannotStarveIt() {
        bulk.update(new Crowding(WINDOW, 0, 0), beganNanos);
        for (int flood = 0; flood < 64; flood++) {
            passes("flood", 1 << 20);
        }
        passes("behind", 16 << 10);
        for (int turn = 0; turn < 2000 && Collections.frequency(granted, "flood") < 64; turn++) {
            bulk.update(new Crowding(WINDOW - 1, 0, 0), beganNanos);
            bulk.arrived(0);
            if (granted.get(turn).equals("behind")) {
                passes("behind", 16 << 10);
            }
        }
        assertThat(granted).doesNotContainSequence("flood", "flood", "flood");
        assertThat(granted).filteredOn("flood"::equals).hasSize(64);
    }

    @Test
    void largeAppendsGetHalfOfAQueueThatSmallOnesHaveMade() {
        int small = 4 << 20;
        int large = 0;
        for (bulk.update(new Crowding(0, small, 0), beganNanos); passes("large", 1 << 20); ) {
            bulk.arrived(1 << 20);
            large += 1 << 20;
            bulk.update(new Crowding(0, small + large, 0), beganNanos);
        }

        assertThat(large).isBetween(small, small + (1 << 20));
    }

    @Test
    void requestsThatHaveGrownWithTheWaitAreNotLarge() {
        bulk.arrived(4 << 20);
        bulk.update(new Crowding(0, 4 << 20, 500_000_000), beganNanos);

        assertThat(passes("busy", 100 << 10)).isTrue();
        assertThat(passes("flood", 1 << 20)).isFalse();
    }

    private boolean passes(String name, int bytes) {
        return gate.takeTurn(Principal.anonymous(AuditLog.NONE), bytes, () -> granted.add(name));
    }
}
