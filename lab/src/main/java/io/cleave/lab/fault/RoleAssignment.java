package io.cleave.lab.fault;

import io.cleave.core.table.Leader;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.lab.workload.Target;
import java.util.Map;
import java.util.Optional;

/**
 * Who plays which part at some moment, as far as the table and the traffic say.
 *
 * @param source the id of the newest split's source node, or -1 if there has been no split
 * @param destination likewise, for its first moving child
 */
public record RoleAssignment(Leader leader, int source, int destination, Hot hot) {
    /**
     * @param nodes the id of a node for each hot_ target that is wanted and known
     * @param note for people, to follow the fault's own detail
     */
    public record Hot(Map<Target, Integer> nodes, String note) {
        public static final Hot NONE = new Hot(Map.of(), "");

        int node(Target target) {
            return nodes.getOrDefault(target, -1);
        }
    }

    public static RoleAssignment of(Table table, Optional<Split> newest, Hot hot) {
        return new RoleAssignment(
                table.leader(),
                newest.map(split -> split.source().node()).orElse(-1),
                newest.flatMap(split -> split.moving().stream().findFirst())
                        .map(child -> child.destination().node())
                        .orElse(-1),
                hot);
    }
}
