package io.cleave.core.coordinator;

import io.cleave.core.coordinator.state.Decision;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.gossip.RecentCommits;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.LookAt;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;

/**
 * Tells nodes of the commits that concern them. The rest reaches them by gossip. Those that a hand-over waits for are sent the
 * commits themselves, which saves the round trip of asking.
 */
final class CommitNotifier {
    /** For each commit, to all nodes together. The others ask, and may be sent on to a neighbour. */
    private static final int MOST_CHANGES_SENT = 8192;

    private final ToLongFunction<Incarnation> timeoutMsOf;
    private final LongSupplier meanAppends;
    private final Function<Incarnation, List<Integer>> slowNodes;
    private final Network network;
    private final Map<Integer, Long> concerning = new HashMap<>();
    private final Map<Integer, Long> reportedVersions = new HashMap<>();
    private final RecentCommits recent = new RecentCommits();
    private long concerningAll;

    CommitNotifier(
            ToLongFunction<Incarnation> timeoutMsOf,
            LongSupplier meanAppends,
            Function<Incarnation, List<Integer>> slowNodes,
            Network network,
            Table table) {
        this.slowNodes = slowNodes;
        this.meanAppends = meanAppends;
        this.timeoutMsOf = timeoutMsOf;
        this.network = network;
        concerningAll = table.version();
    }

    /** The answer to a heartbeat, which makes up for a lost notice. */
    void remind(Address to, Incarnation incarnation, Table table) {
        long version = table.isLive(incarnation)
                ? Math.max(concerningAll, concerning.getOrDefault(incarnation.node(), 0L))
                : table.version();
        network.send(
                to,
                new LookAt(
                        table.leader().fence(),
                        version,
                        timeoutMsOf.applyAsLong(incarnation),
                        meanAppends.getAsLong(),
                        slowNodes.apply(incarnation)));
    }

    void heard(Heartbeat heartbeat) {
        reportedVersions.put(heartbeat.from().node(), heartbeat.tableVersion());
    }

    void tell(Member member, Table table) {
        remind(member.info().peer(), member.incarnation(), table);
    }

    void landed(Decision decision, Table before, TableIndex index) {
        Commit commit = decision.commit();
        Table after = index.table();
        Set<Integer> parties = new LinkedHashSet<>();
        boolean everybody = false;
        for (Change change : decision.spelledOut()) {
            if (change instanceof Change.PutMember put) {
                parties.add(put.member().id());
                // Everybody's log wants to know of a new bookie, but the next heartbeat is soon enough for that.
                concerningAll = commit.version();
            } else if (change instanceof Change.RaiseFormatLevel
                    || change instanceof Change.GateExpiry
                    || change instanceof Change.PutRetention) {
                concerningAll = commit.version();
            } else if (change instanceof Change.PutPartition put) {
                Partition was = before.partitionOf(put.partition().range().first());
                addParties(put.partition(), parties);
                addParties(was, parties);
                // Clients of a dead owner will ask any node for the way.
                everybody |= !before.isLive(was.owner());
            } else if (change instanceof Change.PutSplit put) {
                addParties(put.split(), parties);
                before.split(put.split().id()).ifPresent(was -> addParties(was, parties));
            }
        }
        parties.forEach(node -> concerning.put(node, commit.version()));
        if (everybody || (!after.evicted().equals(before.evicted()) && !isFailoverAhead(index))) {
            concerningAll = commit.version();
            after.members().stream().filter(Member::live).forEach(member -> parties.add(member.id()));
        }
        recent.add(commit, 0);
        boolean isAwaited = after.ringVersion() > before.ringVersion()
                || commit.changes().stream().anyMatch(Change.PutSplit.class::isInstance);
        tellAll(parties.stream().map(after::member).filter(Objects::nonNull).toList(), after, isAwaited);
    }

    private void tellAll(List<Member> members, Table table, boolean isAwaited) {
        Map<Long, List<Commit>> byVersion = new HashMap<>();
        int room = isAwaited ? MOST_CHANGES_SENT : -1;
        for (Member member : members) {
            Long reported = reportedVersions.get(member.id());
            List<Commit> missing = reported == null || room < 0 || !member.live()
                    ? List.of()
                    : byVersion.computeIfAbsent(reported, recent::after);
            room -= missing.stream().mapToInt(each -> each.changes().size()).sum();
            if (missing.isEmpty() || room < 0) {
                tell(member, table);
            } else {
                network.send(member.info().peer(), new Gossip.Commits(missing));
            }
        }
    }

    /**
     * Everybody will be told when its heirs are named. Hundreds of nodes that fetched the eviction first would keep this
     * process from closing the log, so they hear of that with their next heartbeats.
     */
    private static boolean isFailoverAhead(TableIndex index) {
        return index.table().evicted().stream()
                .anyMatch(dead -> !index.ownedBy(dead).isEmpty());
    }

    private static void addParties(Partition partition, Set<Integer> parties) {
        parties.add(partition.owner().node());
        partition.lineage().forEach(tenure -> parties.add(tenure.holder().node()));
    }

    private static void addParties(Split split, Set<Integer> parties) {
        parties.add(split.source().node());
        split.moving().forEach(child -> parties.add(child.destination().node()));
    }
}
