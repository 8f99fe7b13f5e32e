package io.cleave.core.gossip;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/**
 * Who passes rumours to whom. Live nodes sit on a circle by id, and each tells the first live node at distance 1, 2, 4
 * and so on. News reaches all in a logarithmic number of hops by many paths, and a node that comes or goes changes only
 * the few links that led to it.
 *
 * @param members those that it was worked out for
 * @param includesSelf whether others pass rumours to this process. Nobody does to a coordinator, or to a node that hasn't joined
 */
record Overlay(List<Member> members, boolean includesSelf, List<Address> neighbours) {
    static Overlay of(Table table, Address self) {
        return new Overlay(table.members(), includes(table, self), neighbours(table, self));
    }

    private static boolean includes(Table table, Address self) {
        return table.members().stream()
                .anyMatch(member -> member.live() && member.info().peer().equals(self));
    }

    /** A process that isn't on the circle tells the same nodes as one at its start would, and that one too. */
    private static List<Address> neighbours(Table table, Address self) {
        TreeMap<Integer, Address> circle = new TreeMap<>();
        int position = -1;
        for (Member member : table.members()) {
            if (member.info().peer().equals(self)) {
                position = member.id();
            } else if (member.live()) {
                circle.put(member.id(), member.info().peer());
            }
        }
        if (circle.isEmpty()) {
            return List.of();
        }
        int length = Math.max(circle.lastKey(), position) + 1;
        Set<Address> neighbours = new LinkedHashSet<>();
        for (int distance = 1; distance <= length; distance *= 2) {
            Map.Entry<Integer, Address> next = circle.ceilingEntry((position + distance) % length);
            neighbours.add((next == null ? circle.firstEntry() : next).getValue());
        }
        return List.copyOf(neighbours);
    }
}
