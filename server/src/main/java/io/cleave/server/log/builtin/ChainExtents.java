package io.cleave.server.log.builtin;

import io.cleave.core.table.Table;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.Ledger;
import java.util.List;

/** How many entries each of a log's ledgers has, and where they lie. */
final class ChainExtents {
    private ChainExtents() {}

    /** @param durable where an open ledger ends */
    static List<LedgerExtent> of(long logId, Chain chain, long durable, Table table) {
        return chain.ledgers().stream()
                .filter(ledger -> ledger.first() != Ledger.UNKNOWN)
                .map(ledger -> new LedgerExtent(
                        logId,
                        ledger.id(),
                        Math.max(1, (ledger.isOpen() ? durable : ledger.end()) - ledger.first()),
                        ledger.ageMs(),
                        ledger.nodes(),
                        Refills.isAwaitedBy(ledger, table)))
                .toList();
    }
}
