package io.cleave.lab.audit;

import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.Route;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.lab.audit.Evidence.Accepted;
import io.cleave.lab.audit.Evidence.Look;
import io.cleave.lab.audit.Evidence.Restore;
import io.cleave.lab.audit.Evidence.Routed;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiFunction;
import java.util.stream.Collectors;

/** Promises two to four, and that only an owner acknowledges, from what the admin API and the clients' rings showed. */
final class TableRules {
    /** The documented 30 s, and a few for the commit that ends it. The count stops while nobody holds the lease. */
    private static final long LONGEST_STALL_MS = 35_000;

    private final Evidence evidence;
    private final List<Look> looks = new ArrayList<>();
    private final List<String> findings = new ArrayList<>();

    private TableRules(Evidence evidence) {
        this.evidence = evidence;
    }

    static List<String> check(Evidence evidence) {
        TableRules rules = new TableRules(evidence);
        rules.versionsOnlyRise();
        rules.historyIsOneLine();
        rules.clientsAgreeOnRings();
        rules.splitsEndOnce();
        rules.splitsAreForgottenInTurn();
        rules.onlyOwnersAcknowledge();
        return rules.findings;
    }

    private void versionsOnlyRise() {
        StatusView last = null;
        for (Look look : evidence.looks) {
            StatusView now = look.status();
            if (last != null && !now.clusterId().equals(last.clusterId())) {
                findings.add("seeded again: " + now.clusterId());
            } else if (last != null && now.fence() < last.fence() && now.tableVersion() < last.tableVersion()) {
                // A deposed holder that hasn't noticed yet may describe its own term. It can't change anything.
                continue;
            } else if (last != null
                    && (now.fence() < last.fence()
                            || now.tableVersion() < last.tableVersion()
                            || now.ringVersion() < last.ringVersion())) {
                findings.add("went back: from " + last + " to " + now);
            }
            last = now;
            looks.add(look);
            long next = Long.MIN_VALUE;
            for (PartitionView partition : look.partitions()) {
                if (HashRange.parse(partition.first()) != next) {
                    findings.add("hole or overlap: before " + partition);
                }
                next = HashRange.parse(partition.last()) + 1;
            }
            if (next != Long.MIN_VALUE) {
                findings.add("hole or overlap: at the end of ring " + now.ringVersion());
            }
        }
    }

    private void historyIsOneLine() {
        List<CommitView> commits = evidence.commits.stream()
                .sorted(Comparator.comparingLong(CommitView::version))
                .toList();
        for (int i = 1; i < commits.size(); i++) {
            CommitView before = commits.get(i - 1);
            CommitView after = commits.get(i);
            if (after.version() == before.version()) {
                findings.add("forked history: " + before + " and " + after);
            } else if (after.fence() < before.fence() || after.ringVersion() < before.ringVersion()) {
                findings.add("went back: from " + before + " to " + after);
            }
        }
    }

    private void clientsAgreeOnRings() {
        Map<String, Long> versions = new HashMap<>();
        Map<Long, Map<Long, Integer>> rings = new HashMap<>();
        for (Routed routed : evidence.rings) {
            Ring ring = routed.ring();
            Long before = versions.put(routed.client(), ring.version());
            if (before != null && before > ring.version()) {
                findings.add("went back: %s from ring %d to %d".formatted(routed.client(), before, ring.version()));
            }
            if (!rings.computeIfAbsent(ring.version(), first -> owners(ring)).equals(owners(ring))) {
                findings.add("two rings: with version " + ring.version());
            }
        }
    }

    /** Where the owner changes. A client needn't hear of a boundary that has one owner on both sides. */
    private static Map<Long, Integer> owners(Ring ring) {
        NavigableMap<Long, Integer> owners = new TreeMap<>();
        for (Route route : ring.routes()) {
            if (owners.isEmpty() || owners.lastEntry().getValue() != route.node()) {
                owners.put(route.range().first(), route.node());
            }
        }
        return owners;
    }

    private void splitsEndOnce() {
        Map<Long, SplitView> latest = new TreeMap<>();
        Map<Long, SplitView> backedUp = Map.of();
        Deque<Restore> restores = new ArrayDeque<>(evidence.restores);
        for (Look look : looks) {
            if (!restores.isEmpty() && look.at() - restores.element().storeLostAt() > 0) {
                // The table is as the backup had it, which is no older than the last look before that began.
                restores.remove();
                latest = new TreeMap<>(backedUp);
            }
            for (SplitView split : look.splits()) {
                SplitView before = latest.put(split.id(), split);
                if (before != null && !mayFollow(before.phase(), split.phase())) {
                    findings.add("split undone: from " + before + " to " + split);
                }
                if (isOpen(split.phase()) && !split.held() && split.stalledMs() > LONGEST_STALL_MS) {
                    findings.add("split stuck: " + split);
                }
                if (split.cutoverAtMs() != 0 && evidence.abortsGranted.contains(split.id())) {
                    findings.add("split undone: cut over though its abort was granted: " + split);
                }
            }
            if (!restores.isEmpty() && look.at() - restores.element().backupBeganAt() < 0) {
                backedUp = Map.copyOf(latest);
            }
        }
    }

    /** Whoever waits for a split, or repeats the request, must find it for as long as any that ended before it. */
    private void splitsAreForgottenInTurn() {
        for (int i = 1; i < looks.size(); i++) {
            List<SplitView> before = looks.get(i - 1).splits();
            NavigableSet<Long> after =
                    looks.get(i).splits().stream().map(SplitView::id).collect(Collectors.toCollection(TreeSet::new));
            for (SplitView split : before) {
                // Only a later id proves that the second list is not from before the split began.
                if (isOpen(split.phase()) && !after.contains(split.id()) && after.higher(split.id()) != null) {
                    before.stream()
                            .filter(older -> !isOpen(older.phase()) && older.kind() == split.kind())
                            .filter(older -> after.contains(older.id()))
                            .findAny()
                            .ifPresent(older ->
                                    findings.add("split forgotten: %s, before %d".formatted(split, older.id())));
                }
            }
        }
    }

    static boolean isOpen(Phase phase) {
        return phase != Phase.DONE && phase != Phase.ABORTED;
    }

    private static boolean mayFollow(Phase before, Phase after) {
        return before == after || before == Phase.INTENT || (before == Phase.CUTOVER && after == Phase.DONE);
    }

    /** If a hash had one settled owner from before an attempt was sent until after its answer, that node answered. */
    private void onlyOwnersAcknowledge() {
        NavigableMap<Long, Look> byAnswer = new TreeMap<>();
        NavigableMap<Long, Look> byQuestion = new TreeMap<>();
        for (Look look : looks) {
            byAnswer.put(look.at(), look);
            byQuestion.put(look.askedAt(), look);
        }
        Map<Look, NavigableMap<Long, PartitionView>> indexes = new java.util.IdentityHashMap<>();
        BiFunction<Look, Long, PartitionView> find = (look, hash) -> Objects.requireNonNull(
                        indexes.computeIfAbsent(look, TableRules::byFirstHash).floorEntry(hash))
                .getValue();
        for (Accepted attempt : evidence.accepted) {
            Map.Entry<Long, Look> before = byAnswer.lowerEntry(attempt.sentAt());
            Map.Entry<Long, Look> after = byQuestion.higherEntry(attempt.at());
            if (before != null && after != null) {
                long hash = TopicNames.hash(attempt.topic());
                PartitionView was = find.apply(before.getValue(), hash);
                if (was.state() == PartitionView.State.SERVING
                        && was.epoch() == find.apply(after.getValue(), hash).epoch()
                        && was.owner() != attempt.node()) {
                    findings.add("not the owner: " + attempt + " in " + was);
                }
            }
        }
    }

    private static NavigableMap<Long, PartitionView> byFirstHash(Look look) {
        NavigableMap<Long, PartitionView> index = new TreeMap<>();
        look.partitions().forEach(partition -> index.put(HashRange.parse(partition.first()), partition));
        return index;
    }
}
