package io.cleave.server.log;

import java.util.List;

/**
 * How long a ledger is, and where it lies.
 *
 * @param entries of an open ledger, as many as are known to be durable
 * @param awaitsRefill whether repair has yet to make or complete one of its copies
 */
public record LedgerExtent(long logId, long id, long entries, long ageMs, List<Integer> nodes, boolean awaitsRefill) {
    public LedgerExtent(long logId, long id, long entries, long ageMs, List<Integer> nodes) {
        this(logId, id, entries, ageMs, nodes, false);
    }
}
