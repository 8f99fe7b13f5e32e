package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.audit.KeptPartition.Content;
import io.cleave.lab.audit.KeptPartition.Scan;
import io.cleave.lab.audit.KeptPartition.Seen;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Each rule for kept records can be broken, and what compaction may do breaks none. */
class KeptPartitionTest {
    private static final long SOON = 1;
    private static final long LATE = 2 * KeptPartition.TOMBSTONES_STAY.toNanos();
    private static final List<Content> WRITTEN = List.of(
            new Content("changed", false, 0),
            new Content("deleted", false, 1),
            new Content("deleted", true, 2),
            new Content("changed", false, 3));

    private final KeptPartition compacted = written(true, Duration.ZERO);

    @Test
    void supersededRecordsAndOldTombstonesMayGo() {
        assertThat(breaches(compacted, SOON, 0, 1, 2, 3)).isEmpty();
        assertThat(breaches(compacted, SOON, 2, 3)).isEmpty();
        assertThat(breaches(compacted, LATE, 3)).isEmpty();
    }

    @Test
    void nothingElseMay() {
        assertThat(breaches(compacted, LATE, 0, 2)).containsExactly("kept record lost");
        assertThat(breaches(compacted, SOON, 3)).containsExactly("tombstone gone early");
        assertThat(breaches(compacted, LATE, 1, 3)).containsExactly("deleted key returned");
        assertThat(breaches(written(false, Duration.ZERO), LATE, 2, 3)).containsExactly("kept record lost");
        assertThat(breaches(written(true, Duration.ofHours(1)), LATE, 2, 3)).containsExactly("compacted early");
    }

    @Test
    void aConfirmedDeletionStandsAndOffsetsRise() {
        compacted.mayLoseBelow(2);
        compacted.mustHideBelow(2);

        assertThat(breaches(compacted, SOON, 1, 2, 3)).containsExactly("deletion undone");
        assertThat(breaches(compacted, SOON, 2, 3, 3)).containsExactly("out of order");
    }

    @Test
    void contentsAndTheEndAreChecked() {
        Scan scan = compacted.beginScan(SOON);
        scan.seen.add(new Seen(0, WRITTEN.get(3)));

        assertThat(scan.breaches(1, SOON)).containsOnlyKeys("replaced", "stale end");
    }

    private static KeptPartition written(boolean compacted, Duration lag) {
        KeptPartition partition = new KeptPartition(new TopicPartition("topic", 0), compacted, lag);
        WRITTEN.forEach(content -> partition.acknowledge(partition.sending(content, 0)));
        return partition;
    }

    private static Set<String> breaches(KeptPartition partition, long nowNanos, int... offsets) {
        Scan scan = partition.beginScan(nowNanos);
        for (int offset : offsets) {
            scan.seen.add(new Seen(offset, WRITTEN.get(offset)));
        }
        return scan.breaches(WRITTEN.size(), nowNanos).keySet();
    }
}
