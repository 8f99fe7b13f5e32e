package io.cleave.core.node.recovery;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import java.util.List;

/**
 * The log of one of this node's earlier incarnations, whose partitions have no heir yet and will most likely come back
 * here. The node closes and replays it without being asked, so after a full restart all logs are closed side by side,
 * and the coordinator finds that work done. The table has evicted the writer, so no healthy log is fenced.
 *
 * @param ranges what the writer owned
 */
public record PreviousLog(Incarnation writer, List<HashRange> ranges) {
    public static List<PreviousLog> of(int node, Table table) {
        Member member = table.member(node);
        if (table.evicted().isEmpty() || member == null || member.draining()) {
            return List.of();
        }
        return table.evicted().stream()
                .filter(evicted -> evicted.node() == node)
                .map(evicted -> new PreviousLog(evicted, rangesOf(evicted, table)))
                .filter(log -> !log.ranges().isEmpty())
                .toList();
    }

    private static List<HashRange> rangesOf(Incarnation writer, Table table) {
        return table.partitions().stream()
                .filter(partition -> partition.owner().equals(writer))
                .map(Partition::range)
                .toList();
    }
}
