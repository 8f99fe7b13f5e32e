package io.cleave.server.admin;

import io.cleave.core.table.Zones;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.store.health.MemberHealth;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says what would keep a cluster with three zones from outliving one. Where the copies lie is the {@code CopyReport}'s part. */
final class ZoneDiagnosis {
    private ZoneDiagnosis() {}

    static List<String> problems(List<NodeView> all, List<MemberHealth> store) {
        List<NodeView> nodes = all.stream().filter(node -> !node.draining()).toList();
        Map<String, List<NodeView>> byZone =
                nodes.stream().collect(Collectors.groupingBy(NodeView::zone, TreeMap::new, Collectors.toList()));
        List<NodeView> inNone = Objects.requireNonNullElse(byZone.remove(""), List.of());
        if (byZone.isEmpty()) {
            return List.of();
        }
        List<String> problems = new ArrayList<>();
        HealthDiagnosis.name(
                "node",
                inNone.stream().map(NodeView::id).toList(),
                "no node.zone, so copies may share a zone unnoticed",
                problems);
        if (byZone.size() < Zones.TO_SPARE_ONE) {
            return problems;
        }
        HealthDiagnosis.name(
                "store member",
                membersIn("", store),
                "no node.zone, so a majority may share a zone unnoticed",
                problems);
        store.stream()
                .flatMap(member -> member.zone().stream())
                .filter(zone -> !zone.isEmpty() && 2 * membersIn(zone, store).size() >= store.size())
                .distinct()
                .forEach(zone -> problems.add(
                        "zone %s has store members %s, so the store would have no quorum without it; move one to another zone"
                                .formatted(zone, membersIn(zone, store))));
        byZone.forEach((zone, there) -> {
            if (2 * there.size() > nodes.size()) {
                problems.add(
                        "zone %s has %d of the %d nodes, and a failover can need half of them; add nodes in the other zones"
                                .formatted(zone, there.size(), nodes.size()));
            }
            if (lackMemoryWithout(zone, nodes)) {
                problems.add("zone %s has more topics than the other zones could inherit; add nodes there or raise -Xmx"
                        .formatted(zone));
            }
        });
        return problems;
    }

    private static List<Integer> membersIn(String zone, List<MemberHealth> store) {
        return store.stream()
                .filter(member -> member.zone().equals(Optional.of(zone)))
                .map(MemberHealth::id)
                .toList();
    }

    /** Only a node that has been heard has a known limit. */
    private static boolean lackMemoryWithout(String zone, List<NodeView> nodes) {
        long used =
                nodes.stream().mapToLong(node -> node.topicMemory().usedBytes()).sum();
        long capacity = nodes.stream()
                .filter(node -> !node.zone().equals(zone))
                .mapToLong(node ->
                        TopicMemory.withLimit(node.topicMemory().limitBytes()).capacityBytes())
                .sum();
        return used > capacity
                && nodes.stream().allMatch(node -> node.topicMemory().limitBytes() > 0);
    }
}
