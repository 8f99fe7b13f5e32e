package io.cleave.core.quota;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Knows whose count of topics may include some that another node has since taken over, and so counts too. */
final class Givers {
    private final Set<Incarnation> stillGiving = new HashSet<>();

    /** By node, a version of the table by which all that it gave away had gone. */
    private final Map<Incarnation, Long> gaveBy = new HashMap<>();

    private Table seen = Table.UNSEEDED;

    /** It may skip tables. */
    void follow(Table table) {
        if (table == seen) {
            return;
        }
        for (Partition before : seen.partitions()) {
            Partition now = table.partitionOf(before.range().first());
            if (!now.owner().equals(before.owner()) || !now.range().equals(before.range())) {
                stillGiving.add(before.owner());
            }
        }
        stillGiving.forEach(node -> gaveBy.put(node, table.version()));
        stillGiving.clear();
        table.partitions()
                .forEach(partition -> partition.lineage().forEach(tenure -> stillGiving.add(tenure.holder())));
        // What happened before a node was first seen is unknown.
        table.members().forEach(member -> gaveBy.putIfAbsent(member.incarnation(), table.version()));
        gaveBy.keySet().removeIf(node -> !table.isLive(node));
        seen = table;
    }

    /** Whether no other node's count has any topic that this one counted at that version of the table. */
    boolean countsOnlyItsOwn(Incarnation node, long tableVersion) {
        return !stillGiving.contains(node)
                && tableVersion >= gaveBy.getOrDefault(node, Long.MAX_VALUE)
                && tableVersion <= seen.version();
    }
}
