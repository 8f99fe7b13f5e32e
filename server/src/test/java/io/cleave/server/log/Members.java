package io.cleave.server.log;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.EngineKind;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.FormerRanges;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.PastOrders;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Rounds;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Tables that differ only in their members, which is all that the log looks at. */
public final class Members {
    private final Map<Integer, Member> members = new TreeMap<>();
    private long version;
    private long epoch;
    private int level = FormatLevel.FIRST;
    private Retention retention = Retention.DEFAULT;
    private volatile Table table = Table.UNSEEDED;

    /** One node on each machine named, with ids from 0. */
    public static Members on(String... machines) {
        Members members = new Members();
        for (int node = 0; node < machines.length; node++) {
            members.join(node, machines[node], new Address("127.0.0.1", node + 1));
        }
        return members;
    }

    /** One node on a machine of its own in each zone named, at the newest format level. */
    public static Members inZones(String... zones) {
        Members members = new Members().atNewestLevel();
        for (int node = 0; node < zones.length; node++) {
            Address address = new Address("127.0.0.1", node + 1);
            members.join(new NodeInfo(node, "machine" + node, address, address, address).inZone(zones[node]));
        }
        return members;
    }

    /** From the next change on. */
    public Members atNewestLevel() {
        level = FormatLevel.newest();
        return this;
    }

    public Table table() {
        return table;
    }

    public Member member(int node) {
        return Objects.requireNonNull(table.member(node));
    }

    Incarnation join(int node, String machine, Address bookie) {
        return join(new NodeInfo(node, machine, bookie, bookie, bookie).inZone(table.zoneOf(node)));
    }

    public Incarnation join(NodeInfo info) {
        Incarnation incarnation = new Incarnation(info.id(), version + 1);
        put(new Member(info, 0, incarnation, true, false));
        return incarnation;
    }

    void setPeerPort(int node, Address peer) {
        Member was = member(node);
        put(new Member(
                new NodeInfo(node, was.info().machine(), peer, peer, was.info().bookie()),
                0,
                was.incarnation(),
                true,
                false));
    }

    public Incarnation rejoin(int node) {
        return join(node, member(node).info().machine(), member(node).info().bookie());
    }

    public Members beginEpoch() {
        epoch++;
        return put(member(0));
    }

    public Members retain(Retention changed) {
        retention = changed;
        return put(member(0));
    }

    /** The same version of the table, but for its retention. */
    public static Table withRetention(Table table, Retention retention) {
        Snapshot was = table.snapshot();
        return new Table(new Snapshot(
                was.clusterId(),
                EngineKind.BUILTIN,
                was.version(),
                was.ringVersion(),
                was.leader(),
                was.members(),
                was.evicted(),
                was.partitions(),
                was.splits(),
                was.nextId(),
                was.seededPartitions(),
                was.policy(),
                was.formatLevel(),
                retention,
                List.of(),
                List.of(),
                0,
                0,
                PastOrders.NONE,
                FormerRanges.NONE,
                was.rounds()));
    }

    public Members replaceDisk(int node, long disk) {
        join(node, member(node).info().machine(), member(node).info().bookie().onDisk(disk));
        return this;
    }

    public Members acceptLoss(int node) {
        return put(member(node).withLossAccepted());
    }

    public Members evict(int node) {
        return put(new Member(member(node).info(), 0, member(node).incarnation(), false, false));
    }

    /** As in a table from before it joined. */
    public Members forget(int node) {
        members.remove(node);
        return put(member(0));
    }

    public Members retire(int node) {
        return put(new Member(member(node).info(), 0, member(node).incarnation(), false, true));
    }

    public Members drain(int node) {
        return put(new Member(member(node).info(), 0, member(node).incarnation(), true, true));
    }

    /** The table as it would be with the ring's one partition still to be inherited from {@code writer}. */
    public Table inheritingFrom(Incarnation writer) {
        return with(
                List.of(),
                new Partition(0, HashRange.ALL, Incarnation.NONE, 1, List.of(new Tenure(writer, 1))),
                List.of());
    }

    public Table allOwnedBy(int node) {
        return with(List.of(), new Partition(0, HashRange.ALL, member(node).incarnation(), 2, List.of()), List.of());
    }

    public Table notYetBurying(Incarnation writer) {
        return with(List.of(writer), table.partitions().get(0), List.of());
    }

    public void evictWithoutBurying(int node) {
        table = evict(node).notYetBurying(member(node).incarnation());
    }

    public Table resumingCopyFrom(Incarnation stagedIn) {
        Child child = new Child(1, HashRange.ALL, Incarnation.NONE, stagedIn, 0, 0, 0);
        return with(
                List.of(),
                table.partitions().get(0),
                List.of(new Split(
                        2,
                        0,
                        Incarnation.NONE,
                        Phase.INTENT,
                        List.of(child),
                        new Split.Terms(0, false, -1, "", ""),
                        0,
                        new Split.Timeline(0, 0, 0, 0, ""))));
    }

    private Table with(List<Incarnation> evicted, Partition partition, List<Split> splits) {
        return new Table(new Snapshot(
                "test",
                EngineKind.BUILTIN,
                version,
                1,
                table.leader(),
                table.members(),
                evicted,
                List.of(partition),
                splits,
                3,
                1,
                Policy.DEFAULT,
                level,
                retention,
                List.of(),
                List.of(),
                epoch,
                0,
                PastOrders.NONE,
                FormerRanges.NONE,
                Rounds.UNGATED));
    }

    private Members put(Member member) {
        members.put(member.id(), member);
        table = new Table(new Snapshot(
                "test",
                EngineKind.BUILTIN,
                ++version,
                1,
                Table.UNSEEDED.leader(),
                List.copyOf(members.values()),
                List.of(),
                List.of(new Partition(0, HashRange.ALL, Incarnation.NONE, 1, List.of())),
                List.of(),
                1,
                1,
                Policy.DEFAULT,
                level,
                retention,
                List.of(),
                List.of(),
                epoch,
                0,
                PastOrders.NONE,
                FormerRanges.NONE,
                Rounds.UNGATED));
        return this;
    }

    /** The present table with the gate turned on. */
    public Table gated() {
        Table table = table();
        List<Change> gate = List.of(new Change.RaiseFormatLevel(FormatLevel.newest()), new Change.GateExpiry());
        return table.apply(new Commit(table.version() + 1, table.ringVersion(), 1, 0, 0, "", "", gate));
    }
}
