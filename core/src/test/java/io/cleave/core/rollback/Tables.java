package io.cleave.core.rollback;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.IntStream;

/** Small tables and stores for this package's tests. A commit's id is a hundred times its version. */
public final class Tables {
    static final String CLUSTER = "test";
    static final Address HOLDER = new Address("holder", 9000);
    public static final Table SEEDED = after(
            Table.UNSEEDED, new Change.Seed(CLUSTER, 2), new Change.Lead(new Leader(1, "holder", HOLDER, HOLDER)));

    /** @param commitIds by version, as far back as its history reaches */
    record Store(long tableEpoch, long version, Map<Long, Long> commitIds) implements TableMark.History {
        @Override
        public OptionalLong commitIdAt(long version) {
            Long id = commitIds.get(version);
            return id == null ? OptionalLong.empty() : OptionalLong.of(id);
        }
    }

    private Tables() {}

    public static Table after(Table before, Change... changes) {
        long version = before.version() + 1;
        return before.apply(new Commit(
                version, Math.max(1, before.ringVersion()), 1, 100 * version, 0, "test", "test", List.of(changes)));
    }

    static Table atVersion(long version) {
        Table table = SEEDED;
        while (table.version() < version) {
            table = after(table);
        }
        return table;
    }

    /** Nodes 0 to {@code count - 1} join in one commit. */
    static Table withNodes(Table before, int count) {
        return after(
                before,
                IntStream.range(0, count)
                        .mapToObj(node -> new Change.PutMember(member(new Incarnation(node, before.version() + 1))))
                        .toArray(Change[]::new));
    }

    private static Member member(Incarnation incarnation) {
        Address address = new Address("node" + incarnation.node(), 9000, 77);
        return new Member(
                new NodeInfo(incarnation.node(), address.host(), address, address, address),
                1,
                incarnation,
                true,
                false);
    }
}
