package io.cleave.core.rollback;

import io.cleave.core.table.Member;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Tells whether a node's disk was copied before the store was. The table may then look for a range in a log that doesn't
 * have it yet, and would have forgotten the log that does.
 */
public final class ForkedDisk {
    private ForkedDisk() {}

    /**
     * What the disk should have seen and hasn't, if anything.
     *
     * @param seen the newest of the original's tables that the disk remembers
     * @param copied the original's table in the store's copy
     * @param listed the node in the fork's present table, which may have evicted it
     * @param wasLive in the original's table. One that was down has rightly missed what came after it joined
     */
    public static Optional<String> lacking(TableMark seen, TableMark copied, @Nullable Member listed, boolean wasLive) {
        if (listed == null || !copied.isAfter(seen)) {
            return Optional.empty();
        }
        long needed = wasLive ? copied.version() : listed.incarnation().joinedAt();
        return seen.version() < needed ? Optional.of("table version " + needed) : Optional.empty();
    }
}
