package io.cleave.core.node.state;

import io.cleave.core.load.Delivery;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * What a node does for clients. Answers come in the order of the list asked about, always come, and are given on the
 * node's thread, so a callback must only hand them on. Requests take effect in the order that they were made.
 *
 * <p>A request for a range that is just arriving here, or that names a ring newer than the node's, is held for a moment
 * before it is refused. {@code ringVersion} is the client's {@link io.cleave.core.ring.Ring#routeVersion} for this node, or
 * {@link #NO_RING}. Names must be legal.
 */
public interface Broker {
    long NO_RING = 0;

    /** Answers once everything that it reports is durable. */
    void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer);

    /**
     * Views that include every append acknowledged, by any node, before {@code askedAtNanos}. Proving that takes a log
     * write begun after that moment, which a busy node or a long poll will already have had.
     *
     * @param askedAtNanos when the client's request arrived, by the node's monotonic clock
     */
    void readState(
            long ringVersion,
            long askedAtNanos,
            List<PartitionRef> partitions,
            Consumer<List<TopicStateResult>> answer);

    /** Whether the partition with this hash has been seen here to be a carrier's. It is only a hint, for any thread. */
    default boolean isKnownCarrier(long hash) {
        return false;
    }

    /**
     * The latest moment, by the node's monotonic clock, at which its log is known to have been unfenced, because a write begun then is
     * durable. It may be far behind.
     */
    default long provedOwnerAtNanos() {
        return Long.MIN_VALUE;
    }

    /** Counts an answer to a fetch towards its topics' load. */
    default void delivered(List<Delivery> deliveries) {}

    /** For this node's own topics. The orders must be well formed. */
    void manage(List<TopicOrder> orders, Consumer<List<TopicResult>> answer);

    /** A page of the partitions that this node serves. A deposed node may still list some. */
    void listPartitions(long firstHash, Consumer<PartitionPage> answer);

    /** Answers with each topic as it stands afterwards, once that is durable. */
    void deleteRecords(long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer);

    /** Tells waiting readers when to look again. Called on the node's thread, for every append: be quick. */
    interface Watcher {
        /**
         * The topic with this hash was appended to, created or deleted. A look made now will show it.
         *
         * @return whether somebody wants to be shown the topic once this change is {@link #durable}
         */
        boolean changed(long hash);

        /** Comes before {@link #changed}, for a batch that isn't durable yet. Both are lent for this call, and must stay as they are. */
        default void appended(Topic topic, long offset, Append stored) {}

        /**
         * How topics stood at the end of an entry that is now durable. Their records are safe to hand out. Their
         * ends are not: this node may have been deposed since, and only a look can rule that out.
         */
        void durable(Map<PartitionRef, TopicStateResult> topics);

        /** This node stopped serving the range. No more changes to it will be shown. */
        void left(HashRange range);

        /** This node has begun to serve a range that another had. */
        default void arrived() {}

        /** This incarnation has been replaced. Whoever was waiting for it may have gone elsewhere. */
        default void deposed() {}
    }
}
