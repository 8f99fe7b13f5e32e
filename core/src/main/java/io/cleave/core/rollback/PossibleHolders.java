package io.cleave.core.rollback;

import io.cleave.core.table.Member;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The nodes that a ledger may have been moved to. A restored table lacks those that were added or undrained after its
 * backup, so each process remembers them. A node gives a copy away only to nodes that it knows, so whoever asks the nodes
 * of the backup, and then those that they name, finds every holder.
 */
public final class PossibleHolders {
    private PossibleHolders() {}

    /** By node id. */
    public static BitSet among(List<Member> members) {
        BitSet nodes = new BitSet();
        members.stream().filter(member -> !member.isRetired()).forEach(member -> nodes.set(member.id()));
        return nodes;
    }

    /** A table has the last word on a node only once that has joined in the table's own epoch. */
    public static List<Member> toRemember(List<Member> remembered, List<Member> listed, long epochBeganAt) {
        Map<Integer, Member> byId = new TreeMap<>();
        remembered.forEach(member -> byId.put(member.id(), member));
        for (Member member : listed) {
            byId.merge(
                    member.id(),
                    member,
                    (old, now) -> now.incarnation().joinedAt()
                                    < Math.max(epochBeganAt, old.incarnation().joinedAt())
                            ? old
                            : now);
        }
        return List.copyOf(byId.values());
    }
}
