package io.cleave.server.log.chain;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that the store remembers of logs whose chains it has removed: one number for each node and tier. So a missing chain is
 * never taken as a sign that a log is gone, nor a removed one as a sign that it was never written.
 */
public record RemovedLogs(List<Through> nodes) {
    static final RemovedLogs NONE = new RemovedLogs(List.of());

    /** Leaves room in one node of the store for every node's own logs. Spent packs of further series stay listed. */
    private static final int MAX_SERIES_WITH_PACKS = 16_384;

    /** Every log and ledger of that tier that the node began at this table version or earlier is gone. */
    record Through(int node, int tier, long tableVersion) {
        int series() {
            return PackTiers.series(node, tier);
        }
    }

    boolean hasLog(long logId) {
        return covers(PackTiers.seriesOf(logId), Incarnation.ofLog(logId).joinedAt());
    }

    public boolean hasLedger(long ledgerId) {
        return covers(Ledger.series(ledgerId), Ledger.tableVersion(ledgerId));
    }

    public boolean hasRoomFor(long logId) {
        return !PackTiers.isPack(logId) || nodes.size() < MAX_SERIES_WITH_PACKS || covers(PackTiers.seriesOf(logId), 0);
    }

    /** A ledger's version is one at which its writer was live, so this can't reach into the node's next log. */
    RemovedLogs with(long logId, Chain spent) {
        if (hasLog(logId)) {
            return this;
        }
        Incarnation writer = Incarnation.ofLog(logId);
        Through added = new Through(
                writer.node(),
                PackTiers.of(logId),
                Math.max(writer.joinedAt(), Ledger.tableVersion(spent.lastLedgerId())));
        return new RemovedLogs(Stream.concat(
                        nodes.stream().filter(each -> each.series() != added.series()), Stream.of(added))
                .toList());
    }

    private boolean covers(int series, long tableVersion) {
        for (Through each : nodes) {
            if (each.series() == series) {
                return tableVersion <= each.tableVersion();
            }
        }
        return false;
    }
}
