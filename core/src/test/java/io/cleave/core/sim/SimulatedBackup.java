package io.cleave.core.sim;

import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Table;
import java.util.List;
import java.util.Map;

/** A backup of a running cluster, taken when this is made. */
final class SimulatedBackup {
    private final Cluster cluster;
    private final FakeStore saved;
    private final Map<Long, Integer> lengths;
    private final List<Runnable> excuses;

    SimulatedBackup(Cluster cluster, List<SurvivingTopic> topics) {
        this.cluster = cluster;
        saved = cluster.store.copy();
        lengths = cluster.fakeLogs().lengths();
        excuses = topics.stream().map(SurvivingTopic::backUp).toList();
        cluster.fakeLogs().expiry.markBackup(saved.table());
    }

    /** Stops everything, and starts it again in a new epoch. Each log may lose any of its later entries. */
    void restore() {
        cluster.hosts().forEach(Host::crash);
        cluster.world.runFor(5 * World.SECOND);
        long margin = cluster.meanings.highestVersion() - saved.table().version() + 1;
        cluster.fakeLogs().loseLedgersSince(lengths);
        cluster.fakeLogs().giveUpHistory();
        excuses.forEach(Runnable::run);
        cluster.store.takeDataOf(saved);
        Table first = new Table(EpochChange.after(saved.table().snapshot(), TableMark.NONE, margin));
        cluster.meanings.epochBegan(first);
        cluster.store.beginEpoch(first);
        cluster.heal();
        cluster.audit.expectCalmFrom(Long.MAX_VALUE);
    }
}
