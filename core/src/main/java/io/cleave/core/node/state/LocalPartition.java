package io.cleave.core.node.state;

import io.cleave.core.load.LoadSample;
import io.cleave.core.metrics.LatencyRecorder;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Partition;

/** A partition that the table says this incarnation owns or is giving away, and what it has done about that. */
public final class LocalPartition {
    public enum Standing {
        SERVING,
        /** Ours by the table, but not adopted yet: worth a short wait. */
        ARRIVING,
        ELSEWHERE
    }

    private final Incarnation self;
    public final LoadMeter meter;
    public final LatencyRecorder latency = new LatencyRecorder();
    private Partition partition;
    private boolean sealed;
    private long takenAtEpoch = -1;
    private long writtenAtEpoch = -1;
    private long epochBeganAtNanos;

    LocalPartition(Incarnation self, Partition partition, LoadSample sample, long nowNanos) {
        this.self = self;
        this.partition = partition;
        meter = new LoadMeter(sample, nowNanos);
        epochBeganAtNanos = nowNanos;
    }

    public Partition partition() {
        return partition;
    }

    /** When this incarnation heard of the partition's present epoch. */
    long epochBeganAtNanos() {
        return epochBeganAtNanos;
    }

    void update(Partition newer, long nowNanos) {
        epochBeganAtNanos = newer.epoch() == partition.epoch() ? epochBeganAtNanos : nowNanos;
        partition = newer;
    }

    /** The first promise: who may take an append, and on which ring. */
    public Standing standing(long ringVersion) {
        boolean owned = partition.owner().equals(self);
        if (owned && isTaken()) {
            return knows(ringVersion, partition.epoch()) ? Standing.SERVING : Standing.ELSEWHERE;
        }
        if (partition.isGivenBy(self) && !sealed) {
            return knows(ringVersion, partition.lineage().get(0).epoch()) ? Standing.SERVING : Standing.ELSEWHERE;
        }
        return owned && knows(ringVersion, partition.epoch()) ? Standing.ARRIVING : Standing.ELSEWHERE;
    }

    public boolean isServing() {
        return standing(Broker.NO_RING) == Standing.SERVING;
    }

    /** While it is served here: the epoch of this tenure, which for a source is older than the table's. */
    public long servingEpoch() {
        return partition.owner().equals(self) && isTaken()
                ? partition.epoch()
                : partition.lineage().get(0).epoch();
    }

    public boolean needsAdopting() {
        return partition.owner().equals(self) && !isTaken();
    }

    public boolean hasUnsettledAdoption() {
        return !partition.isSettled() && writtenAtEpoch == partition.epoch();
    }

    /**
     * Needs no log record. This incarnation never forgets it, and no heir of this incarnation is given the range except
     * through a lineage that lists the destination later.
     */
    public void seal() {
        sealed = true;
    }

    /** It is served from now on. */
    public void taken() {
        takenAtEpoch = partition.epoch();
    }

    /** The log holds all of it, so an heir needs no earlier one. */
    public void written() {
        writtenAtEpoch = partition.epoch();
    }

    private boolean isTaken() {
        return partition.isSettled() || takenAtEpoch == partition.epoch();
    }

    private static boolean knows(long ringVersion, long epoch) {
        return ringVersion == Broker.NO_RING || ringVersion >= epoch;
    }
}
