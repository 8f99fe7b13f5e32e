package io.cleave.server.log.chain;

import io.cleave.core.table.PackTiers;
import java.util.List;

/** For each of some logs, a ledger that has joined it. So have all of that log's earlier ledgers. */
record JoinedLedgers(List<Through> logs) {
    static final JoinedLedgers NONE = new JoinedLedgers(List.of());

    record Through(long logId, long ledgerId) {}

    /** A no means nothing, and leaves the question to the ledger's chain. */
    boolean has(long ledgerId) {
        long latestLog = Ledger.latestLogOf(ledgerId);
        int series = Ledger.series(ledgerId);
        return logs.stream()
                .anyMatch(log -> PackTiers.seriesOf(log.logId()) == series
                        && log.logId() <= latestLog
                        && log.ledgerId() >= ledgerId);
    }
}
