package io.cleave.core.table;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** One immutable version of the routing table: the ring, the nodes' incarnations and the splits. */
public final class Table {
    private static final Address NOWHERE = new Address("", 0);

    /** Version 0, before seeding. It has no partitions. */
    public static final Table UNSEEDED = new Table(new Snapshot(
            "",
            0,
            0,
            new Leader(0, "", NOWHERE, NOWHERE),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            Policy.OFF));

    private final Snapshot state;
    private final Map<Integer, Member> members = new HashMap<>();
    private final long[] firsts;
    private volatile @Nullable Ring ring;

    public Table(Snapshot state) {
        this(state, checkedFirsts(state));
    }

    private Table(Snapshot state, long[] firsts) {
        this.state = state;
        this.firsts = firsts;
        state.members().forEach(member -> members.put(member.id(), member));
    }

    private static long[] checkedFirsts(Snapshot state) {
        if (state.version() > 0) {
            HashRange.checkCoverage(state.partitions(), Partition::range);
        }
        long[] firsts = new long[state.partitions().size()];
        Arrays.setAll(firsts, i -> state.partitions().get(i).range().first());
        return firsts;
    }

    /** The next version. Throws {@link IllegalStateException} if the commit breaks a rule of the table. */
    public Table apply(Commit commit) {
        Snapshot next = new TableEditor(this, commit).edit();
        return version() > 0 && next.partitions() == partitions() ? new Table(next, firsts) : new Table(next);
    }

    public Snapshot snapshot() {
        return state;
    }

    public String clusterId() {
        return state.clusterId();
    }

    public long version() {
        return state.version();
    }

    public long ringVersion() {
        return state.ringVersion();
    }

    public Leader leader() {
        return state.leader();
    }

    public Policy policy() {
        return state.policy();
    }

    public long nextId() {
        return state.nextId();
    }

    /** In order of id. */
    public List<Member> members() {
        return state.members();
    }

    public @Nullable Member member(int node) {
        return members.get(node);
    }

    public List<Incarnation> evicted() {
        return state.evicted();
    }

    public boolean isLive(Incarnation incarnation) {
        Member member = members.get(incarnation.node());
        return member != null && member.live() && member.incarnation().equals(incarnation);
    }

    /** Whether an incarnation that this table once admitted has had its log fenced and closed. */
    public boolean isBuried(Incarnation incarnation) {
        return !isLive(incarnation) && !state.evicted().contains(incarnation);
    }

    /**
     * Whether an heir or a copy may yet replay this incarnation's log. Once false it stays false, so an old table errs
     * only towards keeping the log.
     */
    public boolean mayReplay(Incarnation writer) {
        return writer.joinedAt() > version()
                || !isBuried(writer)
                || partitions().stream().anyMatch(partition -> partition.names(writer))
                || openSplits().stream().anyMatch(split -> split.names(writer));
    }

    /** In hash order. */
    public List<Partition> partitions() {
        return state.partitions();
    }

    public Partition partitionOf(long hash) {
        return state.partitions().get(HashRange.floorIndex(firsts, hash));
    }

    public Optional<Partition> partition(long id) {
        return state.partitions().stream()
                .filter(partition -> partition.id() == id)
                .findFirst();
    }

    /** Oldest first: the open splits and the last few that ended. */
    public List<Split> splits() {
        return state.splits();
    }

    public List<Split> openSplits() {
        return state.splits().stream().filter(split -> split.phase().isOpen()).toList();
    }

    public Optional<Split> split(long id) {
        return state.splits().stream().filter(split -> split.id() == id).findFirst();
    }

    /** The part of the table that clients hold. */
    public Ring ring() {
        Ring known = ring;
        if (known == null) {
            known = version() == 0 ? Ring.UNKNOWN : buildRing();
            ring = known;
        }
        return known;
    }

    private Ring buildRing() {
        List<Route> routes = partitions().stream()
                .map(partition -> new Route(partition.range(), partition.owner().node(), partition.epoch()))
                .toList();
        return new Ring(
                ringVersion(),
                routes,
                members().stream()
                        .collect(Collectors.toMap(
                                Member::id, member -> member.info().kafka())));
    }
}
