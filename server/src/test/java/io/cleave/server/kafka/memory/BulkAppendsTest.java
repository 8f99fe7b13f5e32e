package io.cleave.server.kafka.memory;

import static org.assertj.core.api.Assertions.assertThat;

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
        bulk.update(WINDOW, beganNanos);
        assertThat(passes("first", WINDOW)).isFalse();
        assertThat(passes("second", WINDOW)).isFalse();
        assertThat(passes("small", BulkAppends.MIN_BYTES - 1)).isTrue();

        bulk.update(WINDOW / 2, beganNanos);
        assertThat(granted).containsExactly("first");
        bulk.arrived();
        bulk.update(WINDOW / 2, beganNanos);
        assertThat(granted).containsExactly("first", "second");
    }

    @Test
    void aRequestThatNeverReachesTheNodeHoldsUpTheOthersOnlyBriefly() {
        assertThat(passes("stalled", WINDOW)).isTrue();
        assertThat(passes("next", WINDOW)).isFalse();
        assertThat(updateWanted).isTrue();

        long dueAt = bulk.update(0, beganNanos);
        assertThat(granted).isEmpty();
        assertThat(dueAt).isLessThanOrEqualTo(System.nanoTime() + BulkAppends.MAX_TRANSIT_NANOS);
        bulk.update(0, dueAt);
        assertThat(granted).containsExactly("next");
    }

    @Test
    void aWriterThatHasFallenALittleBehindOvertakesAFloodButCannotStarveIt() {
        bulk.update(WINDOW, beganNanos);
        for (int flood = 0; flood < 64; flood++) {
            passes("flood", 1 << 20);
        }
        passes("behind", 16 << 10);
        for (int turn = 0; turn < 2000 && Collections.frequency(granted, "flood") < 64; turn++) {
            bulk.update(WINDOW - 1, beganNanos);
            bulk.arrived();
            if (granted.get(turn).equals("behind")) {
                passes("behind", 16 << 10);
            }
        }
        assertThat(granted).doesNotContainSequence("flood", "flood", "flood");
        assertThat(granted).filteredOn("flood"::equals).hasSize(64);
    }

    private boolean passes(String name, int bytes) {
        return gate.takeTurn(Principal.anonymous(AuditLog.NONE), bytes, () -> granted.add(name));
    }
}
