package io.cleave.server.log;

import io.cleave.core.log.Logs;
import io.cleave.core.metrics.StageMeter;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.table.Incarnation;
import io.cleave.server.metrics.Samples;
import io.cleave.server.peer.Peers;
import io.cleave.server.peer.TableFeed;

/** The logs as a node's process needs them: what the node itself uses, and the work that goes on behind it. */
public interface NodeLogs extends AutoCloseable {
    Logs logs();

    /** Starts the background work, such as expiry, which goes on until {@link #close}. */
    void start(Peers peers, TableFeed tables);

    /** Called once, on the node's thread, when the table first admits this process. */
    default void joined(Incarnation first) {}

    /** Called often, on the node's thread. Throws if the node must not go on. */
    default void checkHealth() {}

    /** Whether a write to this node's own disk has gone unanswered for seconds. Any thread may call it. */
    default boolean diskHangs() {
        return false;
    }

    /** Has the meter watch this node's own disk, if it has one. */
    default void showDiskTo(StageMeter meter) {}

    /** Any thread may call it. */
    ExpiryTrouble expiryTrouble();

    /** Adds the metrics that only this engine has, such as those of a disk. Any thread may call it. */
    default void collect(Samples samples) {}

    /** Loads the code and opens the connections that a failover needs. That log must have taken a write. */
    void warmUp(long logId);

    @Override
    void close();
}
