package io.cleave.core.table;

import java.util.List;

/**
 * This version reads the data of builds before commit dd0c27e, but never serves beside their nodes, which don't tell others of
 * clients' changes in the same way. Those are the builds that can't read format level 6.
 */
public final class OlderBuilds {
    /** For a node's log, and for the status. */
    public static final String ADVICE =
            "is of a build before commit dd0c27e, which this version can't run beside. Stop every process"
                    + " of the cluster, install this version everywhere, and start them again";

    private OlderBuilds() {}

    public static boolean include(NodeInfo node) {
        return node.newestFormatLevel() < FormatLevel.SIXTH;
    }

    /** After a full stop the table lists their last incarnations as live, until those are replaced or evicted. */
    public static List<Member> liveIn(Table table) {
        return table.formatLevel() >= FormatLevel.SIXTH
                ? List.of()
                : table.members().stream()
                        .filter(member -> member.live() && include(member.info()))
                        .toList();
    }

    /** Only a lease holder of another version admits one. */
    public static boolean haveJoinedAfter(Incarnation own, Table table) {
        return liveIn(table).stream().anyMatch(older -> older.incarnation().joinedAt() > own.joinedAt());
    }
}
