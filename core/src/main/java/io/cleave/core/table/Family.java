package io.cleave.core.table;

import io.cleave.core.ring.PartitionRef;
import java.util.Optional;

/**
 * The topics under a prefix that an operator has declared. No two families overlap.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out, however few the cluster's topics are
 * @param feedPartitions 0 without a feed
 */
public record Family(String prefix, boolean unlisted, long feedLife, int feedPartitions) {
    public static final String FEED_SUFFIX = "_all";

    /** The topic that gets a copy of every member's records. It needs {@link FormatLevel#FOURTH}. */
    public record Feed(long life, int partitions) {}

    public Family(String prefix, boolean unlisted) {
        this(prefix, unlisted, 0, 0);
    }

    public Family(String prefix, boolean unlisted, Optional<Feed> feed) {
        this(
                prefix,
                unlisted,
                feed.map(Feed::life).orElse(0L),
                feed.map(Feed::partitions).orElse(0));
    }

    public Optional<Feed> feed() {
        return feedLife == 0 && feedPartitions == 0
                ? Optional.empty()
                : Optional.of(new Feed(feedLife, feedPartitions));
    }

    public static String feedName(String prefix) {
        return prefix + FEED_SUFFIX;
    }

    public PartitionRef feedPartition(int index) {
        return PartitionRef.named(feedName(prefix), index).inLife(feedLife);
    }

    public boolean overlaps(Family other) {
        return prefix.startsWith(other.prefix) || other.prefix.startsWith(prefix);
    }
}
