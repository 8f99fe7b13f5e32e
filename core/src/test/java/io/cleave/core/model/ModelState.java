package io.cleave.core.model;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One state of the {@link HandOverModel}. A step changes a {@link #copy}. */
final class ModelState {
    /** @param destination of an intent, or {@link ModelNode#NONE} */
    record Table(int epoch, int owner, List<Integer> lineage, int destination) {
        Table passedTo(int heir) {
            List<Integer> longer = new ArrayList<>(lineage);
            longer.add(owner);
            return new Table(epoch, heir, longer, ModelNode.NONE);
        }

        Table intending(int to) {
            return new Table(epoch, owner, lineage, to);
        }
    }

    /** @param pins by log, where a restore would replay it from */
    record Backup(Table table, List<Integer> lengths, List<Integer> pins, List<String> acknowledged) {}

    /** How often each may still happen. */
    record Budget(int appends, int checkpoints, int intents, int failures, int backups, int losses) {
        Budget minus(Budget spent) {
            return new Budget(
                    appends - spent.appends,
                    checkpoints - spent.checkpoints,
                    intents - spent.intents,
                    failures - spent.failures,
                    backups - spent.backups,
                    losses - spent.losses);
        }
    }

    List<ModelNode> nodes = new ArrayList<>();
    Table table;
    Budget budget;

    /** Each item's history up to its last acknowledgement. After a loss, only the changes that were acknowledged since. */
    List<String> acknowledged;

    boolean hasLoss;

    @Nullable
    Backup backup;

    String violation = "";

    ModelState(Table table, Budget budget, List<String> acknowledged) {
        this.table = table;
        this.budget = budget;
        this.acknowledged = acknowledged;
    }

    ModelState copy() {
        ModelState copy = new ModelState(table, budget, acknowledged);
        nodes.forEach(node -> copy.nodes.add(node.copy()));
        copy.hasLoss = hasLoss;
        copy.backup = backup;
        return copy;
    }

    ModelNode node(int number) {
        return nodes.get(number);
    }

    /** Returns its number. */
    int join() {
        nodes.add(new ModelNode());
        return nodes.size() - 1;
    }

    long fingerprint() {
        long sum = violation.hashCode() * 2L + (hasLoss ? 1 : 0);
        for (ModelNode node : nodes) {
            sum = mix(sum, node.fingerprint());
        }
        sum = mix(mix(sum, fingerprintOf(table)), acknowledged.hashCode());
        if (backup != null) {
            sum = mix(
                    mix(sum, fingerprintOf(backup.table())),
                    backup.acknowledged().hashCode());
            sum = mix(mix(sum, backup.lengths().hashCode()), backup.pins().hashCode());
        }
        return mix(sum, budget.hashCode());
    }

    private static long fingerprintOf(Table table) {
        return mix(table.lineage().hashCode(), (table.epoch() * 32L + table.owner()) * 32 + table.destination() + 1);
    }

    static long mix(long sum, long value) {
        long mixed = (sum ^ (sum >>> 29)) * 0x9e3779b97f4a7c15L + value;
        return (mixed ^ (mixed >>> 32)) * 0xbf58476d1ce4e5b9L;
    }
}
