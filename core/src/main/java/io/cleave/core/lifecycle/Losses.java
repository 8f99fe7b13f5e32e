package io.cleave.core.lifecycle;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;

/**
 * A restore or an accepted loss takes each of a topic's partitions back to another moment, so that they may differ in
 * their settings and even in the topic's life. Partition 0 then gives its settings a version above all from before the
 * loss, and copying them replaces every partition that is missing or of another life. A partition above 0 that has a lower
 * version has yet to be visited, and until then takes no append and expires nothing.
 */
public final class Losses {
    private static final int EDIT_BITS = 21;
    private static final int DISK_BITS = 31;

    private Losses() {}

    /** The lowest version of settings that can have been given since the table's last loss. 0 if it has had none. */
    public static long firstSettingsVersion(Table table) {
        long disks = table.members().stream().mapToLong(Member::lossAcceptedAt).sum();
        return ((table.tableEpoch() << DISK_BITS) + Math.min(disks, Integer.MAX_VALUE)) << EDIT_BITS;
    }

    /** Changes whenever disks are given up that may have held a part of this incarnation's log. It is 0 until then. */
    public static long acceptedDuring(Incarnation writer, Table table) {
        return table.members().stream()
                .mapToLong(Member::lossAcceptedAt)
                .filter(version -> version > writer.joinedAt())
                .sum();
    }
}
