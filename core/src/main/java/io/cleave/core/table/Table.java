package io.cleave.core.table;

import io.cleave.core.access.Token;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One immutable version of the routing table: the ring, the nodes' incarnations and the splits. */
public final class Table {
    private static final Address NOWHERE = new Address("", 0);

    /** Version 0, before seeding. It has no partitions. */
    public static final Table UNSEEDED = new Table(new Snapshot(
            "",
            EngineKind.BUILTIN,
            0,
            0,
            new Leader(0, "", NOWHERE, NOWHERE),
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            0,
            0,
            Policy.DEFAULT,
            FormatLevel.FIRST,
            Retention.DEFAULT,
            List.of(),
            List.of(),
            0,
            0,
            PastOrders.NONE,
            FormerRanges.NONE,
            Rounds.UNGATED));

    private final Snapshot state;
    private final Map<Integer, Member> members;

    /** Worked out when it is first wanted, since that visits every partition. Threads that race find the same. */
    private @Nullable RingNews news;

    public Table(Snapshot state) {
        this(state, byId(state.members()));
        if (state.version() > 0) {
            HashRange.checkCoverage(state.partitions(), Partition::range);
        }
    }

    private Table(Snapshot state, Map<Integer, Member> members) {
        this.state = state;
        this.members = members;
    }

    private static Map<Integer, Member> byId(List<Member> members) {
        Map<Integer, Member> byId = new HashMap<>();
        members.forEach(member -> byId.put(member.id(), member));
        return byId;
    }

    /** The next version. Throws {@link IllegalStateException} if the commit breaks a rule of the table. */
    public Table apply(Commit commit) {
        return apply(commit, changesOf(commit));
    }

    /** For a caller with an index of the owners, which has {@link #changesOf} the commit already. */
    public Table apply(Commit commit, List<Change> spelledOut) {
        Snapshot next = new TableEditor(this, commit, spelledOut).edit();
        return new Table(next, next.members() == members() ? members : byId(next.members()));
    }

    /** What the next commit does to this table, with a {@link Change.PutPartition} for each partition that it changes. */
    public List<Change> changesOf(Commit next) {
        return OwnerChanges.spellOut(next, this);
    }

    public Snapshot snapshot() {
        return state;
    }

    public String clusterId() {
        return state.clusterId();
    }

    public EngineKind logEngine() {
        return state.logEngine();
    }

    public long version() {
        return state.version();
    }

    public long ringVersion() {
        return state.ringVersion();
    }

    public long tableEpoch() {
        return state.tableEpoch();
    }

    public Leader leader() {
        return state.leader();
    }

    public Policy policy() {
        return state.policy();
    }

    /** What may be written. Readers accept every level that they know, since a writer's table may be newer. */
    public int formatLevel() {
        return state.formatLevel();
    }

    public Retention retention() {
        return state.retention();
    }

    /** What the logs go by. Its age is the reclaim age, and owners rewrite the records that must live for longer. */
    public Retention logRetention() {
        return retention().ofLogs(rounds().earlyAgeMs());
    }

    /** At which this log's entries are asked for. An operator's time for reclaiming promises erasure, so it limits packs too. */
    public long reclaimAgeMsOf(long logId) {
        int tier = PackTiers.of(logId);
        if (tier == PackTiers.NONE) {
            return logRetention().ageMs();
        }
        return Math.min(PackTiers.lifeMs(tier), retention().longestStayMs());
    }

    public Rounds rounds() {
        return state.rounds();
    }

    public List<Family> families() {
        return state.families().stream().filter(Family::isDeclared).toList();
    }

    /** Also those that have only {@linkplain Family#notes notes}. */
    public List<Family> familyEntries() {
        return state.families();
    }

    public boolean hasFeedFor(String member) {
        for (Family family : state.families()) {
            if (family.feedLife() != 0 && member.startsWith(family.prefix())) {
                return true;
            }
        }
        return false;
    }

    public boolean notesCarrier(String topic) {
        for (Family family : state.families()) {
            if (family.notes().carrierPartitions() > 0 && topic.equals(family.prefix())) {
                return true;
            }
        }
        return false;
    }

    /** An empty one if the table has none. */
    public Family familyEntry(String prefix) {
        return state.families().stream()
                .filter(each -> each.prefix().equals(prefix))
                .findAny()
                .orElseGet(() -> new Family(prefix, false));
    }

    /** What Kafka's request for all topics leaves out. */
    public List<String> unlistedPrefixes() {
        return families().stream().filter(Family::unlisted).map(Family::prefix).toList();
    }

    /** The very same list until a token changes. */
    public List<Token> tokens() {
        return state.tokens();
    }

    public PastOrders pastOrders() {
        return state.pastOrders();
    }

    public FormerRanges formerRanges() {
        return state.formerRanges();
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

    /** Empty if the node is in none, or isn't listed. */
    public String zoneOf(int node) {
        Member member = members.get(node);
        return member == null ? "" : member.info().zone();
    }

    public List<Incarnation> evicted() {
        return state.evicted();
    }

    /** Whether no node has joined, been evicted, been buried or begun to drain between the two. */
    public boolean hasSameNodesAs(Table other) {
        return members().equals(other.members()) && evicted().equals(other.evicted());
    }

    public boolean isLive(Incarnation incarnation) {
        Member member = members.get(incarnation.node());
        return member != null && member.live() && member.incarnation().equals(incarnation);
    }

    /** False also for an incarnation that is newer than this table. */
    public boolean hasEvicted(long logId) {
        Incarnation incarnation = Incarnation.ofLog(logId);
        return incarnation.joinedAt() <= version() && !isLive(incarnation);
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
        return writer.joinedAt() > version() || !isBuried(writer) || reliesOnLogOf(writer);
    }

    /** Whether a partition or a split names this incarnation. None does before its log has taken a write. */
    public boolean reliesOnLogOf(Incarnation writer) {
        return partitions().stream().anyMatch(partition -> partition.names(writer))
                || openSplits().stream().anyMatch(split -> split.names(writer));
    }

    /** In hash order. */
    public List<Partition> partitions() {
        return state.partitions();
    }

    public Partition partitionOf(long hash) {
        return partitions().get(HashRange.floorIndex(partitions(), Partition::range, hash));
    }

    /** Whether an incarnation of the node has been evicted, and not yet buried. */
    public boolean awaitsFailoverOf(int node) {
        return evicted().stream().anyMatch(each -> each.node() == node);
    }

    /** In hash order: a node's own, and everybody's unsettled ones, among which are any that it is giving away. */
    public List<Partition> partitionsConcerning(int node) {
        List<Partition> found = new ArrayList<>();
        for (Partition partition : partitions()) {
            if (partition.owner().node() == node || !partition.isSettled()) {
                found.add(partition);
            }
        }
        return found;
    }

    public Optional<Partition> partition(long id) {
        return state.partitions().stream()
                .filter(partition -> partition.id() == id)
                .findFirst();
    }

    /** The open splits and the last few that ended, in the order in which the former began and the latter ended. */
    public List<Split> splits() {
        return state.splits();
    }

    public List<Split> openSplits() {
        return state.splits().stream().filter(split -> split.phase().isOpen()).toList();
    }

    public Optional<Split> split(long id) {
        return state.splits().stream().filter(split -> split.id() == id).findFirst();
    }

    /** Where a client on this table's ring would send a hash. Before seeding, to no node. */
    public Route routeOf(long hash) {
        return version() == 0 ? Ring.UNKNOWN.routeOf(hash) : partitionOf(hash).route();
    }

    /** Whether a client whose ring is at version {@code since} should be told of this one. See {@link RingNews}. */
    public boolean hasNewsSince(long since) {
        if (ringVersion() <= since) {
            return false;
        }
        RingNews known = news;
        if (known == null) {
            known = RingNews.of(this);
            news = known;
        }
        return known.concerns(since);
    }

    /** What a client needs whose ring is at version {@code since}. */
    public RingUpdate ringSince(long since) {
        List<Route> routes = changedSince(since).stream().map(Partition::route).toList();
        List<RingUpdate.Endpoint> endpoints = routes.stream()
                .map(Route::node)
                .distinct()
                .map(members::get)
                .filter(Objects::nonNull)
                .map(member ->
                        new RingUpdate.Endpoint(member.id(), member.info().kafka()))
                .toList();
        return new RingUpdate(since, ringVersion(), routes, endpoints, liveWithoutRoutes());
    }

    private List<Integer> liveWithoutRoutes() {
        Set<Integer> left = new LinkedHashSet<>();
        members().stream().filter(Member::live).forEach(member -> left.add(member.id()));
        for (int i = 0; i < partitions().size() && !left.isEmpty(); i++) {
            left.remove(partitions().get(i).owner().node());
        }
        return List.copyOf(left);
    }

    private List<Partition> changedSince(long since) {
        List<Partition> changed = new ArrayList<>();
        for (Partition partition : partitions()) {
            if (partition.epoch() > since) {
                changed.add(partition);
            }
        }
        return changed;
    }
}
