package io.cleave.core.rollback;

import io.cleave.core.ring.Address;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Split;
import java.util.List;

/**
 * Makes the first table of a new epoch, for a cluster that goes on from an older table than it once had. Logs and
 * ledgers are named after table versions, and clients ignore a ring older than theirs, so the numbers that the lost
 * history used must not come round again.
 */
public final class EpochChange {
    /** For each epoch, since a lost one skipped as many. A commit can use hundreds, and skipping them costs nothing. */
    private static final long IDS_SKIPPED = 1_000_000;

    private EpochChange() {}

    /**
     * @param newestKnown of the lost history, or {@link TableMark#NONE}
     * @param margin how many versions beyond that the lost history may have gone
     */
    public static Snapshot after(Snapshot table, TableMark newestKnown, long margin) {
        long skipped = Math.max(0, newestKnown.version() - table.version()) + margin;
        long epoch = Math.max(table.tableEpoch(), newestKnown.tableEpoch()) + 1;
        return edited(
                table,
                table.clusterId(),
                table.leader(),
                table.members(),
                table.retention(),
                table.families(),
                skipped,
                epoch);
    }

    /** Nothing may expire until the epoch's first commit has brought the {@link LostSettings}. */
    public static Snapshot keepingEverything(Snapshot first) {
        List<Family> families =
                first.families().stream().map(Family::keepingEverything).toList();
        return edited(
                first,
                first.clusterId(),
                first.leader(),
                first.members(),
                Retention.LONGEST,
                families,
                0,
                first.tableEpoch());
    }

    /** For a copy that becomes a cluster of its own. It forgets every address, since those are the original's. */
    public static Snapshot forked(Snapshot table, String clusterId, long margin) {
        Leader old = table.leader();
        Leader leader = new Leader(old.fence(), old.name(), nowhere(old.peer()), nowhere(old.admin()));
        List<Member> members =
                table.members().stream().map(EpochChange::withoutAddresses).toList();
        return edited(
                table, clusterId, leader, members, table.retention(), table.families(), margin, table.tableEpoch() + 1);
    }

    /** One of the original's tables, as a process of the fork remembers it for the {@link LostSettings}. */
    public static Snapshot inheritedBy(String clusterId, Snapshot table) {
        return edited(
                table,
                clusterId,
                table.leader(),
                table.members(),
                table.retention(),
                table.families(),
                0,
                table.tableEpoch());
    }

    private static Member withoutAddresses(Member member) {
        NodeInfo old = member.info();
        NodeInfo info = new NodeInfo(
                old.id(),
                old.machine(),
                old.zone(),
                nowhere(old.kafka()),
                nowhere(old.peer()),
                nowhere(old.bookie()),
                old.newestFormatLevel(),
                old.version());
        return new Member(
                info, member.run(), member.incarnation(), member.live(), member.draining(), member.lossAcceptedAt());
    }

    /** A connection to it is refused at once, as it is for a process that is down. */
    private static Address nowhere(Address old) {
        return new Address("127.0.0.1", 1, old.disk());
    }

    /**
     * The lost history may have gone on with a split's copy, from a source that this one never had. The copy's cursor
     * would be beyond the next source's stamps, so whoever resumed it would miss what is written from now on.
     */
    private static Split abortedIfCopying(Split split) {
        if (split.phase() != Phase.INTENT) {
            return split;
        }
        long intentAtMs = split.timeline().intentAtMs();
        return new Split(
                split.id(),
                split.parent(),
                split.source(),
                Phase.ABORTED,
                split.children(),
                split.terms(),
                split.stalledMs(),
                new Split.Timeline(intentAtMs, 0, intentAtMs, 0, "the table began a new epoch"));
    }

    private static Snapshot edited(
            Snapshot table,
            String clusterId,
            Leader leader,
            List<Member> members,
            Retention retention,
            List<Family> families,
            long skipped,
            long epoch) {
        return new Snapshot(
                clusterId,
                table.logEngine(),
                table.version() + skipped,
                table.ringVersion() + skipped,
                leader,
                members,
                table.evicted(),
                table.partitions(),
                table.splits().stream().map(EpochChange::abortedIfCopying).toList(),
                table.nextId() + Math.max(skipped, IDS_SKIPPED * (epoch - table.tableEpoch())),
                table.seededPartitions(),
                table.policy(),
                table.formatLevel(),
                retention,
                families,
                table.tokens(),
                epoch,
                table.commitId(),
                table.pastOrders().forgettingUpTo(table.version() + skipped),
                table.formerRanges().incomplete(),
                epoch > table.tableEpoch() && table.formatLevel() >= FormatLevel.THIRD
                        ? table.rounds().afterLoss(table.version() + skipped)
                        : table.rounds());
    }
}
