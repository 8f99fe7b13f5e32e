package io.cleave.core.coordinator.admin;

import io.cleave.core.coordinator.request.RefusedException;
import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.MemberRules;
import io.cleave.core.table.Table;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Fences a change of the cluster's or a family's retention against owners that would hear of it late. The owners of the whole ring are
 * asked about one version of the table. Each pledges to do nothing that depends on the retention for as long as its table has
 * that version, and the change is committed as the very next one. Any other commit ends the pledges, and the poll begins again.
 */
final class OwnerPoll {
    private static final long ASK_EVERY_MS = 100;

    /** No owner counts as absent before it has had this long to answer about one version. */
    private static final long TIME_TO_ANSWER_MS = 500;

    private final TermClock time;
    private final Network network;
    private final Set<Incarnation> awaited = new LinkedHashSet<>();

    private long version = -1;
    private long longestOwnMs;
    private long openedAt;
    private long askedAt;

    OwnerPoll(TermClock time, Network network) {
        this.time = time;
        this.network = network;
    }

    void heard(Control.RetentionPledge pledge) {
        if (pledge.tableVersion() == version && awaited.remove(pledge.from())) {
            longestOwnMs = Math.max(longestOwnMs, pledge.longestOwnMs());
        }
    }

    /** Whether some owner may be waiting for the next commit. */
    boolean isOpen(Table table) {
        return version == table.version();
    }

    /** Whether it is open, and so young that healthy owners' answers may be on their way. */
    boolean isFresh(Table table) {
        return isOpen(table) && time.since(openedAt) < TIME_TO_ANSWER_MS;
    }

    /**
     * Call this before anything else is added to a draft after which the cluster has that retention and level. It throws until
     * the owners have pledged, and turns the gate on if one of their topics must then outlive the logs.
     *
     * @param waived whether to go ahead without the owners that have had time to answer, and haven't
     */
    void fence(long ageMs, int formatLevel, boolean waived, CommitDraft draft, TableIndex index) {
        Table table = index.table();
        if (formatLevel < FormatLevel.THIRD || !couldSurpriseOwners(ageMs, table)) {
            return;
        }
        awaitPledges(waived, index);
        // The operator has given up only what isn't served. A live owner that is silent may have any topic.
        boolean mayOutliveLogs = Math.max(longestOwnMs, MemberRules.of(table).longestMs()) > ageMs
                || awaited.stream().anyMatch(table::isLive);
        if (mayOutliveLogs && !table.rounds().gated()) {
            draft.add(new Change.GateExpiry());
        }
    }

    /** Throws until the owners have pledged. The draft that follows must be the next commit. */
    void awaitPledges(boolean waived, TableIndex index) {
        Table table = index.table();
        if (!isOpen(table)) {
            open(table);
        }
        if (!awaited.isEmpty() && (!waived || isFresh(table))) {
            ask(index);
            throw stillAwaited(index);
        }
    }

    /** For a poll whose request has been refused. */
    void releaseOwners(CommitDraft draft) {
        draft.add(new Change.Ordered(List.of()));
        draft.because(Commit.NOTED + "that the retention stays as it is");
    }

    /**
     * Only under the gate do owners trim by the cluster's retention, and there a round protects their topics from a shorter
     * one. Below level 3 the cluster's retention limits each topic's, so leaving it is like shortening.
     */
    private static boolean couldSurpriseOwners(long ageMs, Table table) {
        long presentMs = table.retention().ageMs();
        return table.rounds().gated()
                ? ageMs > presentMs
                : (ageMs < presentMs || table.formatLevel() < FormatLevel.THIRD);
    }

    private void open(Table table) {
        version = table.version();
        longestOwnMs = 0;
        openedAt = time.now();
        askedAt = time.now() - ASK_EVERY_MS;
        awaited.clear();
        table.partitions().forEach(partition -> awaited.add(partition.owner()));
        // What has never had an owner has no topics.
        awaited.remove(Incarnation.NONE);
    }

    private void ask(TableIndex index) {
        if (time.since(askedAt) >= ASK_EVERY_MS) {
            askedAt = time.now();
            awaited.stream()
                    .filter(index.table()::isLive)
                    .forEach(owner ->
                            network.send(index.memberOf(owner).info().peer(), new Control.RetentionPoll(version)));
        }
    }

    private RefusedException stillAwaited(TableIndex index) {
        Incarnation owner = awaited.iterator().next();
        return RefusedException.notYet(
                ("nothing was changed, because node %d hasn't answered for the topics of partition %d, which could lose records;"
                                + " try again once 'cleave status' shows it served, or see 'cleave retention set --help'")
                        .formatted(owner.node(), index.ownedBy(owner).get(0).id()));
    }
}
