package io.cleave.server.log.builtin;

import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.util.Collection;
import java.util.stream.Collectors;

/**
 * Picks the ledgers on a disk by which a starting node checks the store. Each costs a read of a chain, but none can be left
 * out: repair writes old ledgers into new files, so the disk doesn't show which began last.
 */
final class RecentLedgers {
    private RecentLedgers() {}

    /** The newest of each series. */
    static Collection<Long> on(Entries disk) throws IOException {
        return disk.ledgers().stream()
                .collect(Collectors.toMap(Ledger::series, id -> id, Math::max))
                .values();
    }
}
