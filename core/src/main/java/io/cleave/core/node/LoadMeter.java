package io.cleave.core.node;

import io.cleave.core.protocol.Control;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;

/** One partition's traffic since it was last reported. */
final class LoadMeter {
    private long sinceNanos;
    private long records;
    private long bytes;
    private String busiest = "";
    private double busiestPerSecond;
    private double lastPerSecond;

    LoadMeter(long nowNanos) {
        sinceNanos = nowNanos;
    }

    void count(Append append, Topic topic, long nowNanos) {
        records += append.records();
        bytes += append.batch().remaining();
        topic.countLoad(append.records(), nowNanos);
        double perSecond = topic.appendsPerSecond(nowNanos);
        if (perSecond > busiestPerSecond) {
            busiestPerSecond = perSecond;
            busiest = topic.name();
        }
    }

    double appendsPerSecond() {
        return lastPerSecond;
    }

    Control.PartitionLoad report(long partition, long topics, long nowNanos) {
        double seconds = Math.max(1e-3, (nowNanos - sinceNanos) / 1e9);
        lastPerSecond = records / seconds;
        Control.PartitionLoad load = new Control.PartitionLoad(
                partition, topics, lastPerSecond, bytes / seconds, new Control.TopicLoad(busiest, busiestPerSecond));
        sinceNanos = nowNanos;
        records = 0;
        bytes = 0;
        busiest = "";
        busiestPerSecond = 0;
        return load;
    }
}
