package io.cleave.core.table;

import io.cleave.core.Units;
import io.cleave.core.ring.PartitionRef;
import java.time.Duration;
import java.util.Optional;

/**
 * The topics under a prefix that an operator has declared. No two families overlap.
 *
 * @param unlisted whether Kafka's request for all topics leaves its members out, however few the cluster's topics are
 * @param feedPartitions 0 without a feed
 * @param members what its members go by
 * @param notes an entry that has only these is no declared family, and may overlap others
 */
public record Family(String prefix, boolean unlisted, long feedLife, int feedPartitions, Members members, Notes notes) {
    public static final String FEED_SUFFIX = "_all";

    /** Of the entries that aren't declared. Any tenant can make one, by creating a carrier. */
    public static final int MAX_NOTED_CARRIERS = 256;

    /**
     * The settings of its members, from {@link FormatLevel#SEVENTH} on. {@link MemberRules} applies them.
     *
     * @param retentionMs in place of the cluster's, or {@link #FOR_EVER}, or {@link #UNSET}
     * @param deleteEmptyAfterMs for how long a member stays without records, or {@link #UNSET}. It needs a retention
     */
    public record Members(long retentionMs, long deleteEmptyAfterMs) {
        public static final long UNSET = 0;
        public static final long FOR_EVER = Long.MAX_VALUE;
        public static final Members NONE = new Members(UNSET, UNSET);

        public boolean hasRetention() {
            return retentionMs != UNSET;
        }

        public static String describe(long timeMs) {
            return timeMs == FOR_EVER ? "for ever" : "for " + Units.duration(Duration.ofMillis(timeMs));
        }
    }

    /**
     * What the table remembers of a prefix from {@link FormatLevel#FIFTH} on.
     *
     * @param carrierPartitions of the carrier that has the prefix as its name, even if that is lost. Otherwise 0 or {@link #DELETED}
     * @param removedFeedLife of the feed that the family had when it was removed, or 0
     * @param isRemovedFeedSpent whether another feed has covered any of its members since, which then forget how far it had got
     * @param carrierRetentionMs the longest that the carrier has had of its own, or 0. It needs {@link FormatLevel#SEVENTH}
     */
    public record Notes(
            int carrierPartitions, long removedFeedLife, boolean isRemovedFeedSpent, long carrierRetentionMs) {
        public static final Notes NONE = new Notes(0, 0, false, 0);
        public static final int DELETED = -1;

        public Notes withCarrier(int partitions) {
            return new Notes(partitions, removedFeedLife, isRemovedFeedSpent, carrierRetentionMs);
        }

        public Notes withRemovedFeed(long life, boolean isSpent) {
            return new Notes(carrierPartitions, life, isSpent, carrierRetentionMs);
        }

        public Notes withCarrierRetention(long retentionMs) {
            return new Notes(carrierPartitions, removedFeedLife, isRemovedFeedSpent, retentionMs);
        }
    }

    /** The topic that gets a copy of every member's records. It needs {@link FormatLevel#FOURTH}. */
    public record Feed(long life, int partitions) {}

    public Family(String prefix, boolean unlisted) {
        this(prefix, unlisted, 0, 0);
    }

    public Family(String prefix, boolean unlisted, long feedLife, int feedPartitions) {
        this(prefix, unlisted, feedLife, feedPartitions, Members.NONE, Notes.NONE);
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

    public boolean isDeclared() {
        return unlisted || feedLife != 0 || feedPartitions != 0 || members.hasRetention();
    }

    /** Whether an operator should see it. */
    public boolean concernsMembers(Retention ofCluster) {
        return isDeclared() || notes.carrierRetentionMs() > ofCluster.ageMs();
    }

    public Family with(Notes changed) {
        return new Family(prefix, unlisted, feedLife, feedPartitions, members, changed);
    }

    public Family with(Members changed) {
        return new Family(prefix, unlisted, feedLife, feedPartitions, changed, notes);
    }

    /** For when nobody knows whether its settings have been changed since. */
    public Family keepingEverything() {
        return members.hasRetention() ? with(new Members(Members.FOR_EVER, Members.UNSET)) : this;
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

    public boolean conflictsWith(Family other) {
        return isDeclared() && other.isDeclared() && overlaps(other);
    }

    /** The lowest that can store this entry. */
    public int formatLevel() {
        if (!members.equals(Members.NONE) || notes.carrierRetentionMs() != 0) {
            return FormatLevel.SEVENTH;
        }
        if (!notes.equals(Notes.NONE)) {
            return FormatLevel.FIFTH;
        }
        return feed().isPresent() ? FormatLevel.FOURTH : FormatLevel.SECOND;
    }
}
