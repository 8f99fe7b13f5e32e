package io.cleave.server.log.chain;

import io.cleave.core.table.Member;
import io.cleave.server.log.wire.EntryIds;

/**
 * What one node's bookie is known to hold of a ledger.
 *
 * @param whole it held every entry of the ledger below this one
 * @param asOf a table version. A bookie that has restarted since may have lost any of them
 * @param receipted whether repair left a receipt for {@code whole} on that bookie
 * @param scrubbedAtAgeMs how old the ledger was when this copy was last made or read through
 */
public record Copy(int node, long whole, long asOf, boolean receipted, long scrubbedAtAgeMs) {
    Copy scrubbedAt(long ageMs) {
        return new Copy(node, whole, asOf, receipted, ageMs);
    }

    public boolean predates(Member member) {
        return asOf < member.incarnation().joinedAt();
    }

    /** The entry that was written last. Disks roll back in order, so one that still has it has the rest too. */
    public long witness() {
        return receipted ? EntryIds.receipt(whole) : whole - 1;
    }
}
