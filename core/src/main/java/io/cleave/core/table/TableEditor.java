package io.cleave.core.table;

import io.cleave.core.Invariant;
import io.cleave.core.access.Token;
import io.cleave.core.ring.HashRange;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Applies one commit to a table, and checks the rules that no coordinator may break.
 *
 * <p>Every node does this at the same moment, in code that has seldom run. So it visits only what the commit changes,
 * and shares the rest or copies it in blocks.
 */
final class TableEditor {
    private static final int MAX_SEEDED_PARTITIONS = 1 << 16;
    private static final int ENDED_SPLITS_KEPT = 64;
    private static final int ENDED_REBALANCES_KEPT = 16;
    private static final int REVOKED_TOKENS_KEPT = 256;

    private final Table before;
    private final Commit commit;
    private final List<Change> changes;
    private final List<Member> members;
    private final Set<Incarnation> evicted;
    private final List<Partition> partitions;
    private final Map<Long, Split> splits = new LinkedHashMap<>();
    private final Map<Integer, List<HashRange>> lostByNode = new LinkedHashMap<>();
    private String clusterId;
    private EngineKind logEngine;
    private Leader leader;
    private long nextId;
    private int seededPartitions;
    private Policy policy;
    private int formatLevel;
    private Retention retention;
    private List<Family> families;
    private List<Token> tokens;
    private PastOrders pastOrders;
    private Rounds rounds;

    TableEditor(Table before, Commit commit, List<Change> changes) {
        this.changes = changes;
        this.before = before;
        this.commit = commit;
        before.splits().forEach(split -> splits.put(split.id(), split));
        evicted = new LinkedHashSet<>(before.evicted());
        boolean editsRing = has(Change.Seed.class) || has(Change.PutPartition.class);
        members = has(Change.PutMember.class) ? new ArrayList<>(before.members()) : before.members();
        partitions = editsRing ? new ArrayList<>(before.partitions()) : before.partitions();
        clusterId = before.clusterId();
        logEngine = before.logEngine();
        leader = before.leader();
        nextId = before.nextId();
        seededPartitions = before.snapshot().seededPartitions();
        policy = before.policy();
        formatLevel = before.formatLevel();
        retention = before.retention();
        families = before.familyEntries();
        tokens = before.tokens();
        pastOrders = before.pastOrders();
        rounds = before.rounds();
    }

    Snapshot edit() {
        Invariant.check(commit.version() == before.version() + 1, "a table version was skipped or repeated");
        Invariant.check(commit.fence() >= before.leader().fence(), "the fence went backwards");
        Invariant.check(commit.ringVersion() >= before.ringVersion(), "the ring version went backwards");
        changes.forEach(this::apply);
        checkCoverage();
        checkGate();
        forgetOldSplits(false, ENDED_SPLITS_KEPT);
        forgetOldSplits(true, ENDED_REBALANCES_KEPT);
        return new Snapshot(
                clusterId,
                logEngine,
                commit.version(),
                commit.ringVersion(),
                leader,
                frozen(members, before.members()),
                List.copyOf(evicted),
                frozen(partitions, before.partitions()),
                List.copyOf(splits.values()),
                nextId,
                seededPartitions,
                policy,
                formatLevel,
                retention,
                families,
                tokens,
                before.tableEpoch(),
                commit.id(),
                pastOrders,
                before.formerRanges().with(lostByNode),
                rounds);
    }

    /** A list that wasn't edited stays the very same object, which tells readers of the table to skip it. */
    private static <T> List<T> frozen(List<T> list, List<T> original) {
        return list == original ? original : Collections.unmodifiableList(list);
    }

    private boolean has(Class<? extends Change> kind) {
        return changes.stream().anyMatch(kind::isInstance);
    }

    /** A partition displaces those that it overlaps, so any gap borders on one that the commit has put. */
    private void checkCoverage() {
        Invariant.check(!partitions.isEmpty(), "the ring is empty");
        for (Change change : changes) {
            if (change instanceof Change.PutPartition put) {
                int index = indexOf(put.partition().range().first());
                HashRange.checkSeams(partitions, Partition::range, Math.max(0, index));
            }
        }
    }

    private void checkGate() {
        Invariant.check(!rounds.gated() || formatLevel >= FormatLevel.THIRD, "rounds need format level 3");
        Invariant.check(
                rounds.gated() || retention.ofLogs(rounds.earlyAgeMs()).ageMs() == retention.ageMs(),
                "logs would be reclaimed before the retention without the gate");
        Invariant.check(
                rounds.gated() || new MemberRules(families, retention.ageMs()).longestMs() <= retention.ageMs(),
                "members would have to outlive the logs without the gate");
    }

    private int indexOf(long hash) {
        return HashRange.floorIndex(partitions, Partition::range, hash);
    }

    private void apply(Change change) {
        if (change instanceof Change.Seed seed) {
            seed(seed);
        } else if (change instanceof Change.Lead lead) {
            leader = lead.leader();
        } else if (change instanceof Change.PutMember put) {
            putMember(put.member());
        } else if (change instanceof Change.Bury bury) {
            Invariant.check(evicted.remove(bury.incarnation()), "only an evicted incarnation can be buried");
        } else if (change instanceof Change.PutPolicy put) {
            policy = put.policy();
        } else if (change instanceof Change.PutRetention put) {
            retention = put.retention();
            rounds = rounds.voidedAt(commit.version());
        } else if (change instanceof Change.GateExpiry) {
            rounds = rounds.gatedAt(commit.version());
        } else if (change instanceof Change.BeginRound begin) {
            rounds = rounds.begun(commit.version(), begin);
        } else if (change instanceof Change.ReleaseRound release) {
            rounds = rounds.finished(release.number());
        } else if (change instanceof Change.ReclaimEarly early) {
            rounds = rounds.withEarlyAge(early.ageMs()).voidedAt(commit.version());
        } else if (change instanceof Change.NoteKeptRecords note) {
            Invariant.check(formatLevel >= FormatLevel.SIXTH, "the note of kept records needs format level 6");
            rounds = rounds.noting(note.had());
        } else if (change instanceof Change.PutFamily put) {
            putFamily(put.family());
        } else if (change instanceof Change.DropFamily drop) {
            dropFamily(drop.prefix());
        } else if (change instanceof Change.PutToken put) {
            putToken(put.token());
        } else if (change instanceof Change.Ordered ordered) {
            pastOrders = pastOrders.with(ordered.subjects(), commit.version(), nextId);
        } else if (change instanceof Change.PutPartition put) {
            putPartition(put.partition());
        } else if (change instanceof Change.PutSplit put) {
            putSplit(put.split());
        } else if (change instanceof Change.RaiseFormatLevel raise) {
            Invariant.check(raise.formatLevel() >= formatLevel, "the format level went backwards");
            formatLevel = raise.formatLevel();
        } else {
            throw new IllegalStateException("no rule applies " + change);
        }
    }

    private void putFamily(Family family) {
        Invariant.check(formatLevel >= FormatLevel.SECOND, "a family needs format level 2");
        Invariant.check(family.feed().isEmpty() || formatLevel >= FormatLevel.FOURTH, "a feed needs format level 4");
        Invariant.check(formatLevel >= family.formatLevel(), "a family's notes or settings need a higher format level");
        dropFamily(family.prefix());
        Invariant.check(families.stream().noneMatch(family::conflictsWith), "families overlap");
        families = Stream.concat(families.stream(), Stream.of(family))
                .sorted(Comparator.comparing(Family::prefix))
                .toList();
    }

    private void dropFamily(String prefix) {
        families = families.stream()
                .filter(family -> !family.prefix().equals(prefix))
                .toList();
    }

    private void seed(Change.Seed seed) {
        Invariant.check(partitions.isEmpty(), "the ring was seeded twice");
        Invariant.check(
                seed.partitions() > 0 && seed.partitions() <= MAX_SEEDED_PARTITIONS,
                "a ring is seeded with 1 to " + MAX_SEEDED_PARTITIONS + " partitions");
        clusterId = seed.clusterId();
        logEngine = seed.logEngine();
        nextId = seed.partitions();
        seededPartitions = seed.partitions();
        for (int i = 0; i < seed.partitions(); i++) {
            HashRange range = HashRange.evenShare(i, seed.partitions());
            partitions.add(new Partition(i, range, Incarnation.NONE, commit.ringVersion(), List.of()));
        }
    }

    private void putMember(Member member) {
        int found = Collections.binarySearch(members, member, Comparator.comparingInt(Member::id));
        Member old = found >= 0 ? members.set(found, member) : null;
        if (old == null) {
            members.add(-found - 1, member);
        }
        boolean wasLive = old != null && old.live() && old.incarnation().equals(member.incarnation());
        Invariant.check(
                !member.live() || wasLive || member.incarnation().joinedAt() == commit.version(),
                "an incarnation came back to life");
        if (old != null && old.live() && !(wasLive && member.live())) {
            evicted.add(old.incarnation());
        }
    }

    private void putPartition(Partition partition) {
        Invariant.check(before.version() > 0, "a partition was changed before the ring was seeded");
        Partition was = before.partitionOf(partition.range().first());
        if (!was.owner().equals(partition.owner())) {
            Invariant.check(
                    partition.epoch() == commit.ringVersion() && commit.ringVersion() > before.ringVersion(),
                    "a route changed without a new ring version");
        }
        Invariant.check(partition.epoch() >= was.epoch(), "an epoch went backwards");
        noteLossesTo(partition);
        int from = indexOf(partition.range().first());
        if (from < 0 || !partitions.get(from).range().overlaps(partition.range())) {
            from++;
        }
        int to = from;
        while (to < partitions.size() && partitions.get(to).range().overlaps(partition.range())) {
            to++;
        }
        if (to == from + 1) {
            partitions.set(from, partition);
        } else {
            partitions.subList(from, to).clear();
            partitions.add(from, partition);
        }
        nextId = Math.max(nextId, partition.id() + 1);
    }

    private void noteLossesTo(Partition partition) {
        List<Partition> old = before.partitions();
        int index =
                HashRange.floorIndex(old, Partition::range, partition.range().first());
        for (; index < old.size() && old.get(index).range().overlaps(partition.range()); index++) {
            Partition was = old.get(index);
            if (!was.owner().equals(Incarnation.NONE)
                    && was.owner().node() != partition.owner().node()) {
                lostByNode
                        .computeIfAbsent(was.owner().node(), node -> new ArrayList<>())
                        .add(was.range().intersection(partition.range()));
            }
        }
    }

    /** A revoked token stays for a while, so that a late request can't add it again, and for good if a file lists it. */
    private void putToken(Token token) {
        List<Token> edited = new ArrayList<>(tokens);
        edited.removeIf(old -> old.digest().equals(token.digest()) && !old.revoked());
        Invariant.check(
                edited.stream().noneMatch(old -> old.digest().equals(token.digest())), "a revoked token was changed");
        edited.add(token);
        List<Token> forgettable =
                edited.stream().filter(each -> each.revoked() && !each.inFile()).toList();
        if (forgettable.size() > REVOKED_TOKENS_KEPT) {
            edited.remove(forgettable.get(0));
        }
        tokens = List.copyOf(edited);
    }

    private void putSplit(Split split) {
        // One that ends goes to the back. Its date can't say which is the oldest, since clocks may be wrong.
        Split old = split.phase().isOpen() ? splits.get(split.id()) : splits.remove(split.id());
        splits.put(split.id(), split);
        Invariant.check(
                old == null ? split.phase() == Phase.INTENT : old.phase().canBecome(split.phase()),
                "a split changed phase out of turn");
        nextId = Math.max(nextId, split.id() + 1);
        split.children().forEach(child -> nextId = Math.max(nextId, child.partition() + 1));
    }

    /** Rebalancing moves are counted apart, so that a run of them doesn't push out what operators asked for. */
    private void forgetOldSplits(boolean rebalances, int kept) {
        List<Split> ended = splits.values().stream()
                .filter(split -> !split.phase().isOpen() && (split.kind() == Split.Kind.REBALANCE) == rebalances)
                .toList();
        for (Split split : ended.subList(0, Math.max(0, ended.size() - kept))) {
            splits.remove(split.id());
            pastOrders = pastOrders.withKeyOf(split);
        }
    }
}
