package io.cleave.core.coordinator.state;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.OwnerChanges;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** A commit being put together against one version of the table. */
public final class CommitDraft {
    /** Keeps a write far below the store's limit, however many nodes fail or return at once. */
    private static final int ENOUGH_CHANGES = 512;

    /** A change that only names incarnations takes about 20 bytes, so that a thousand nodes' fit in one write. */
    private static final int SMALL_CHANGES_FOR_ONE = 8;

    private static final int REASONS_KEPT = 4;

    private final TableIndex index;
    private final Table table;
    private final long wallMillis;
    private final List<Change> changes = new ArrayList<>();
    private final List<String> reasons = new ArrayList<>();
    private final List<Runnable> onLanding = new ArrayList<>();
    private String who;
    private boolean changesRing;
    private int smallChanges;

    public CommitDraft(TableIndex index, long wallMillis) {
        this.index = index;
        this.table = index.table();
        this.wallMillis = wallMillis;
        this.who = table.leader().name();
    }

    public long version() {
        return table.version() + 1;
    }

    public long wallMillis() {
        return wallMillis;
    }

    public boolean isEmpty() {
        return changes.isEmpty();
    }

    public boolean isFull() {
        return changes.size() - smallChanges + smallChanges / SMALL_CHANGES_FOR_ONE >= ENOUGH_CHANGES;
    }

    public void add(Change change) {
        changes.add(change);
    }

    public void put(Split split) {
        add(new Change.PutSplit(split));
    }

    /** Adds a partition whose range is new to the ring. */
    public void route(Partition partition) {
        changesRing = true;
        add(new Change.PutPartition(partition));
    }

    public void pass(Partition partition, Incarnation owner) {
        route(partition.passedTo(owner, table.ringVersion() + 1));
    }

    /** Whether {@link #passAll} and {@link #settleAll} may be written. */
    public boolean canChangeWholeOwners() {
        return table.formatLevel() >= FormatLevel.SECOND;
    }

    public void passAll(Incarnation owner, Incarnation heir) {
        changesRing = true;
        addSmall(new Change.PassAll(owner, heir));
    }

    public void settleAll(Incarnation owner) {
        addSmall(new Change.SettleAll(owner));
    }

    public void bury(Incarnation dead) {
        addSmall(new Change.Bury(dead));
    }

    public void evict(Member member, String why) {
        add(new Change.PutMember(member.evicted()));
        because("evicted " + member.incarnation() + ": " + why);
    }

    public void because(String reason) {
        reasons.add(reason);
    }

    public void onBehalfOf(String operator) {
        who = operator;
    }

    public void onLanding(Runnable effect) {
        onLanding.add(effect);
    }

    public Decision toDecision(long random) {
        long id = Commit.idAfter(table.snapshot().commitId(), random);
        String why = reasons.stream().limit(REASONS_KEPT).collect(Collectors.joining("; "))
                + (reasons.size() > REASONS_KEPT ? "; and " + (reasons.size() - REASONS_KEPT) + " more" : "");
        long ringVersion = table.ringVersion() + (changesRing ? 1 : 0);
        Commit commit = new Commit(version(), ringVersion, table.leader().fence(), id, wallMillis, who, why, changes);
        List<Change> spelledOut = OwnerChanges.spellOut(commit, index::ownedBy);
        return new Decision(commit, spelledOut, table.apply(commit, spelledOut), List.copyOf(onLanding));
    }

    private void addSmall(Change change) {
        smallChanges++;
        add(change);
    }
}
