package io.cleave.server.kafka.common;

import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What Metadata says of a partition's copies. Kafka's tools read the replication factor from the length of the list, so
 * that is true. The ids after the leader's are only stand-ins, since copies belong to ledgers and not to partitions, and
 * each ledger has nodes of its own. They lie in different zones, as the copies do. A consumer with a {@code client.rack}
 * rebalances when a partition's racks change, which with three zones they then never do.
 */
public record ReplicaSet(List<Integer> live, List<Integer> offline) {
    public static final short COPIES = 3;

    /** A log moves its copies to any live node, so a replica is offline only when too few are left. */
    public static ReplicaSet ledBy(Member owner, Table table) {
        List<Member> members = table.members();
        List<Integer> live = new ArrayList<>();
        List<Integer> offline = new ArrayList<>();
        int first = members.indexOf(owner);
        List<Integer> inSameZone = new ArrayList<>();
        Set<String> zones = new HashSet<>();
        for (int i = 0; i < members.size() && live.size() < COPIES; i++) {
            Member member = members.get((first + i) % members.size());
            String zone = member.info().zone();
            if (member.live()) {
                (zone.isEmpty() || zones.add(zone) ? live : inSameZone).add(member.id());
            } else {
                offline.add(member.id());
            }
        }
        inSameZone.stream().limit(COPIES - live.size()).forEach(live::add);
        return new ReplicaSet(live, offline.stream().limit(COPIES - live.size()).toList());
    }

    public static @Nullable String rackOf(NodeInfo node) {
        return node.zone().isEmpty() ? null : node.zone();
    }

    public List<Integer> all() {
        return offline.isEmpty()
                ? live
                : Stream.concat(live.stream(), offline.stream()).toList();
    }
}
