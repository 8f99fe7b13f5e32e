package io.cleave.core.node.state;

import io.cleave.core.item.ItemMap;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Partition;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;

/** One partition's traffic since it was last reported. */
public final class LoadMeter {
    private static final int ENOUGH_RECORDS = 1000;

    private long sinceNanos;
    private long records;
    private long bytes;
    private String busiest = "";
    private int busiestPartition;
    private long busiestHash;
    private double busiestPerSecond;
    /** Since it took the lead. A topic's own rate is an average, which lags a sudden rise. */
    private long recordsOfBusiest;

    private double lastPerSecond;

    LoadMeter(long nowNanos) {
        sinceNanos = nowNanos;
    }

    public void count(Append append, Topic topic, long nowNanos) {
        records += append.records();
        bytes += append.batch().remaining();
        topic.countLoad(append.records(), nowNanos);
        double perSecond = topic.appendsPerSecond(nowNanos);
        if (perSecond > busiestPerSecond) {
            busiestPerSecond = perSecond;
            recordsOfBusiest = topic.hash() == busiestHash ? recordsOfBusiest : 0;
            busiest = topic.name();
            busiestPartition = topic.partition();
            busiestHash = topic.hash();
        }
        recordsOfBusiest += topic.hash() == busiestHash ? append.records() : 0;
    }

    /** Whether the rate since the last report is above this one, on enough records for that to be no accident. */
    public boolean isSurelyAbove(double appendsPerSecond, long nowNanos) {
        return records >= ENOUGH_RECORDS && records > appendsPerSecond * (nowNanos - sinceNanos) / 1e9;
    }

    public double appendsPerSecond() {
        return lastPerSecond;
    }

    public Control.PartitionLoad report(Partition partition, ItemMap topics, long nowNanos) {
        double seconds = Math.max(1e-3, (nowNanos - sinceNanos) / 1e9);
        lastPerSecond = records / seconds;
        busiestPerSecond = Math.max(busiestPerSecond, recordsOfBusiest / seconds);
        recordsOfBusiest = 0;
        Control.PartitionLoad load = new Control.PartitionLoad(
                partition.id(),
                topics.count(partition.range()) - topics.tombstones(partition.range()),
                topics.heapBytes(partition.range()),
                lastPerSecond,
                bytes / seconds,
                new Control.TopicLoad(PartitionRef.label(busiest, busiestPartition), busiestPerSecond));
        sinceNanos = nowNanos;
        records = 0;
        bytes = 0;
        busiest = "";
        busiestPartition = 0;
        busiestPerSecond = 0;
        return load;
    }
}
