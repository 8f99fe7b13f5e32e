package io.cleave.core.table;

/** What the zones of a table's nodes allow. Draining nodes don't count, so that a whole zone can be given up. */
public final class Zones {
    /** A ledger has three copies, and closing it takes two. */
    public static final int TO_SPARE_ONE = 3;

    private Zones() {}

    /** Over how many zones a ledger can be spread, from 0 to 3. A zone counts whether or not it is up. */
    public static int usable(Table table) {
        return (int) table.members().stream()
                .filter(member -> !member.draining())
                .map(member -> member.info().zone())
                .filter(zone -> !zone.isEmpty())
                .distinct()
                .limit(TO_SPARE_ONE)
                .count();
    }

    public static boolean canSpareOne(Table table) {
        return usable(table) == TO_SPARE_ONE;
    }

    /** Names the largest part of the cluster that includes this node and that the rest can do without. */
    public static String failureDomain(NodeInfo node, boolean canSpareZone) {
        return canSpareZone && !node.zone().isEmpty() ? "zone " + node.zone() : node.machine();
    }
}
