package io.cleave.core.table;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/** Spells out {@link Change.PassAll} and {@link Change.SettleAll} as the partitions that they put. */
public final class OwnerChanges {
    private OwnerChanges() {}

    /** @param ownedBy each owner's partitions just before the commit, in hash order */
    public static List<Change> spellOut(Commit commit, Function<Incarnation, List<Partition>> ownedBy) {
        List<Change> changes = new ArrayList<>();
        for (Change change : commit.changes()) {
            if (change instanceof Change.PassAll pass) {
                for (Partition partition : ownedBy.apply(pass.owner())) {
                    changes.add(new Change.PutPartition(partition.passedTo(pass.heir(), commit.ringVersion())));
                }
            } else if (change instanceof Change.SettleAll settle) {
                for (Partition partition : ownedBy.apply(settle.owner())) {
                    if (!partition.isSettled()) {
                        changes.add(new Change.PutPartition(partition.settled()));
                    }
                }
            } else {
                changes.add(change);
            }
        }
        return changes;
    }

    /** Without an index, this takes one pass over the ring, however many owners the commit names. */
    static List<Change> spellOut(Commit commit, Table before) {
        Map<Incarnation, List<Partition>> named = new HashMap<>();
        for (Change change : commit.changes()) {
            if (change instanceof Change.PassAll pass) {
                named.put(pass.owner(), new ArrayList<>());
            } else if (change instanceof Change.SettleAll settle) {
                named.put(settle.owner(), new ArrayList<>());
            }
        }
        if (named.isEmpty()) {
            return commit.changes();
        }
        for (Partition partition : before.partitions()) {
            List<Partition> owned = named.get(partition.owner());
            if (owned != null) {
                owned.add(partition);
            }
        }
        return spellOut(commit, owner -> named.getOrDefault(owner, List.of()));
    }
}
