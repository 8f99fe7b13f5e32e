package io.cleave.server.log.chain;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;

/**
 * What one node's bookie is known to hold of a ledger.
 *
 * @param whole it held every entry of the ledger below this one. In an open ledger it is 0, {@link #DAMAGED} or {@link #STANDBY}
 * @param asOf a table version. A bookie that has restarted since may have lost any of them
 * @param scrubbedAtAgeMs how old the ledger was when this copy was last made or read through
 * @param disk the id of the disk that the writer used, or that repair last made it whole on
 */
public record Copy(int node, long whole, long asOf, long scrubbedAtAgeMs, long disk) {
    /** Marks a copy of an open ledger whose bookie has lost entries that the writer believes it to have. */
    static final long DAMAGED = -1;

    /** Marks a copy of an open ledger whose bookie's word the writer never counts, so that every durable entry is on both others. */
    static final long STANDBY = -2;

    public boolean isDamagedWhileOpen() {
        return whole == DAMAGED;
    }

    Copy wholeBelow(long entry) {
        return new Copy(node, entry, asOf, scrubbedAtAgeMs, disk);
    }

    Copy scrubbedAt(long ageMs) {
        return new Copy(node, whole, asOf, ageMs, disk);
    }

    Copy onDisk(long id) {
        return new Copy(node, whole, asOf, scrubbedAtAgeMs, id);
    }

    /** Whether the node has joined with another disk since. */
    public boolean isReplaced(Table table) {
        Member member = table.member(node);
        return member != null && member.info().disk() != disk;
    }

    /** Whether it was replaced, and an operator has said that it won't come back. */
    public boolean isGivenUp(Table table) {
        return isReplaced(table) && isLossAccepted(table);
    }

    /** Whether an operator has given up whatever its node no longer has of that time. */
    public boolean isLossAccepted(Table table) {
        Member member = table.member(node);
        return member != null && asOf < member.lossAcceptedAt();
    }

    public boolean predates(Member member) {
        return asOf < member.incarnation().joinedAt();
    }
}
