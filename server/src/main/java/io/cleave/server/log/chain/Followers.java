package io.cleave.server.log.chain;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Which nodes keep a log's chain in memory for the others: five live ones, and more if it takes more to have three
 * machines. Each log ranks the nodes by a hash, so a node that comes or goes changes only its own share.
 */
final class Followers {
    static final int NODES = 5;

    private Followers() {}

    static List<Member> of(long logId, Table table) {
        return table.members().stream()
                .filter(member -> member.live() && include(member, logId, table))
                .toList();
    }

    /** It usually has its answer after a few dozen members, however many there are. */
    static boolean include(Member node, long logId, Table table) {
        long rank = rank(node, logId);
        int ahead = 0;
        Set<String> machinesAhead = new HashSet<>();
        for (Member other : table.members()) {
            if (other.live() && rank(other, logId) > rank) {
                machinesAhead.add(other.info().machine());
                if (++ahead >= NODES
                        && (machinesAhead.size() >= Ledger.COPIES
                                || machinesAhead.contains(node.info().machine()))) {
                    return false;
                }
            }
        }
        return true;
    }

    /** Every version of Cleave in a cluster must rank alike. */
    private static long rank(Member node, long logId) {
        long mixed = logId * 0x9E3779B97F4A7C15L + node.id();
        mixed = (mixed ^ (mixed >>> 30)) * 0xBF58476D1CE4E5B9L;
        mixed = (mixed ^ (mixed >>> 27)) * 0x94D049BB133111EBL;
        return mixed ^ (mixed >>> 31);
    }
}
