package io.cleave.server.log.chain;

import io.cleave.core.table.Incarnation;
import java.util.List;
import java.util.stream.Stream;

/**
 * All that the store remembers of logs whose chains it has removed: one number for each node. So a missing chain is
 * never taken as a sign that a log is gone, nor a removed one as a sign that it was never written.
 */
public record RemovedLogs(List<Through> nodes) {
    static final RemovedLogs NONE = new RemovedLogs(List.of());

    /** Every log and ledger that the node began at this table version or earlier is gone. */
    record Through(int node, long tableVersion) {}

    boolean hasLog(long logId) {
        Incarnation writer = Incarnation.ofLog(logId);
        return covers(writer.node(), writer.joinedAt());
    }

    public boolean hasLedger(long ledgerId) {
        return covers(Ledger.writer(ledgerId), Ledger.tableVersion(ledgerId));
    }

    /** A ledger's version is one at which its writer was live, so this can't reach into the node's next log. */
    RemovedLogs with(long logId, Chain spent) {
        if (hasLog(logId)) {
            return this;
        }
        Incarnation writer = Incarnation.ofLog(logId);
        Through added =
                new Through(writer.node(), Math.max(writer.joinedAt(), Ledger.tableVersion(spent.lastLedgerId())));
        return new RemovedLogs(Stream.concat(
                        nodes.stream().filter(each -> each.node() != writer.node()), Stream.of(added))
                .toList());
    }

    private boolean covers(int node, long tableVersion) {
        for (Through each : nodes) {
            if (each.node() == node) {
                return tableVersion <= each.tableVersion();
            }
        }
        return false;
    }
}
