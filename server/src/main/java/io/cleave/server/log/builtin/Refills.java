package io.cleave.server.log.builtin;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import java.util.List;
import java.util.Objects;

/** The copies that repair will make, as far as a chain and the table show them. */
final class Refills {
    private Refills() {}

    /** Whether repair has yet to move a copy off a drained node or a shared machine, or to add or complete one. */
    static boolean isAwaitedBy(Ledger ledger, Table table) {
        if (ledger.isUploaded()) {
            return false;
        }
        long lacking = ledger.copies().stream()
                .filter(copy -> copy.isReplaced(table) || copy.isDamagedWhileOpen() || copy.whole() < ledger.end())
                .count();
        List<Member> holders = ledger.nodes().stream()
                .map(table::member)
                .filter(Objects::nonNull)
                .toList();
        long machines = holders.stream()
                .map(member -> member.info().machine())
                .distinct()
                .count();
        return (lacking > 0 && lacking < ledger.copies().size())
                || holders.stream().anyMatch(Member::draining)
                || holders.size()
                        < Math.min(
                                Ledger.COPIES,
                                table.members().stream()
                                        .filter(member -> !member.draining())
                                        .count())
                || (machines < Ledger.COPIES && Placement.hasMachineForEachCopy(table));
    }
}
