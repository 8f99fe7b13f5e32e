package io.cleave.core.protocol;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import java.util.List;

/** Between a node and the coordinator. None of these is a command: nodes act only on the committed table. */
public sealed interface Control extends Message {
    /**
     * Repeated by a node without an incarnation until the table lists a member with this {@code run}.
     *
     * @param replaces the node's incarnation in the table that it saw, or {@code NONE}. A request that names another
     *     is stale, and is only told to look at the current version.
     */
    record Join(NodeInfo info, long run, Incarnation replaces) implements Control {}

    /**
     * Sent several times a second, and at once when a copy catches up or an adoption becomes durable.
     *
     * @param writable whether its log has taken a write yet, which makes it fit to be given partitions
     * @param logStalledMs for how long its log has had writes waiting and made none durable
     * @param loads the partitions that it serves; sent about once a second, and otherwise empty
     * @param adoptions durable, and not yet recorded in the table that the node has
     */
    record Heartbeat(
            Incarnation from,
            long tableVersion,
            long ringVersion,
            boolean writable,
            long logStalledMs,
            List<PartitionLoad> loads,
            List<Adoption> adoptions,
            List<CopyProgress> copies)
            implements Control {}

    /** {@code busiest} is its busiest topic in the last second, with an empty name if it was idle. */
    record PartitionLoad(
            long partition, long topics, double appendsPerSecond, double bytesPerSecond, TopicLoad busiest) {}

    record TopicLoad(String topic, double appendsPerSecond) {}

    record Adoption(long partition, long epoch, long pauseMicros) {}

    /**
     * @param copied topics whose first copy is durable in the destination's log
     * @param steps grows whenever the copy gets anything from the source, also after the first copy
     * @param caughtUp whether so little is left that cutover may be committed
     */
    record CopyProgress(long partition, long copied, long steps, boolean caughtUp) {}

    /**
     * Says that {@code version} concerns the receiver, who fetches it from the sender if it is behind. It is also the
     * answer to every heartbeat and request to join.
     *
     * @param nodeTimeoutMs how long the sender lets a node be silent, which sets the pace of heartbeats
     */
    record LookAt(long fence, long version, long nodeTimeoutMs) implements Control {}

    /** Tells a likely heir that {@code suspect} has gone quiet. Reading its log does no harm, so this needs no fence. */
    record Suspected(Incarnation suspect) implements Control {}

    /** Sent with each heartbeat by a node that is being stopped, and wants its partitions handed over first. */
    record Leaving(Incarnation from) implements Control {}

    /** Tells a leaving node not to wait, because too few would stay to take its partitions. */
    record NoTakers(Incarnation leaver) implements Control {}

    /** A node's refusal of a message whose fence was lower than {@code seen}. */
    record StaleFence(long refused, long seen) implements Control {}

    /** Asks a range's owner how its topics and load are spread. */
    record Survey(long fence, long id, HashRange range) implements Control {}

    /**
     * @param slices in order, covering the range: about a thousand, and each very busy topic has one to itself. Empty
     *     if the node doesn't serve the range.
     * @param busiest the ten busiest topics
     */
    record Surveyed(long id, List<Slice> slices, List<TopicLoad> busiest) implements Control {}

    record Slice(HashRange range, long topics, double appendsPerSecond) {}
}
