package io.cleave.server.log;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Tables that differ only in their members, which is all that the log looks at. */
final class Members {
    private final Map<Integer, Member> members = new TreeMap<>();
    private long version;
    private volatile Table table = Table.UNSEEDED;

    /** One node on each machine named, with ids from 0. */
    static Members on(String... machines) {
        Members members = new Members();
        for (int node = 0; node < machines.length; node++) {
            members.join(node, machines[node], new Address("127.0.0.1", node + 1));
        }
        return members;
    }

    Table table() {
        return table;
    }

    Member member(int node) {
        return Objects.requireNonNull(table.member(node));
    }

    Incarnation join(int node, String machine, Address bookie) {
        Incarnation incarnation = new Incarnation(node, version + 1);
        put(new Member(new NodeInfo(node, machine, bookie, bookie, bookie), 0, incarnation, true, false));
        return incarnation;
    }

    Incarnation rejoin(int node) {
        return join(node, member(node).info().machine(), member(node).info().bookie());
    }

    Members evict(int node) {
        return put(new Member(member(node).info(), 0, member(node).incarnation(), false, false));
    }

    Members drain(int node) {
        return put(new Member(member(node).info(), 0, member(node).incarnation(), true, true));
    }

    private Members put(Member member) {
        members.put(member.id(), member);
        table = new Table(new Snapshot(
                "test",
                ++version,
                1,
                Table.UNSEEDED.leader(),
                List.copyOf(members.values()),
                List.of(),
                List.of(new Partition(0, HashRange.ALL, Incarnation.NONE, 1, List.of())),
                List.of(),
                1,
                1,
                Policy.OFF));
        return this;
    }
}
