package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ring.TopicNames;

/**
 * A topic's partitions, as its partition 0 records them. A change is recorded here before any other partition is
 * touched, and is never taken back, so whoever owns partition 0 can finish it.
 *
 * @param count how many clients are told of. All of these exist. It is 0 while the topic is being created.
 * @param target how many there will be. No partition from this index on exists.
 * @param deleting whether all are being deleted, partition 0 last. Any partition has it while its deletion waits for a feed.
 * @param settingsToCopy the version of the settings that the other partitions are still to be given, or 0
 */
public record Partitioning(int count, int target, boolean deleting, long settingsToCopy) {
    /** Also what the partitions above 0 hold, since they know nothing of each other. */
    public static final Partitioning SINGLE = new Partitioning(1, 1, false, 0);

    private static final int DELETING = 1;
    private static final int COPYING_SETTINGS = 2;

    /** Stands for version 0, which is that of a topic without settings. */
    private static final long ONLY_THE_COUNT = Long.MAX_VALUE;

    public static Partitioning ofNewTopic(int partitions) {
        return partitions == 1 ? SINGLE : new Partitioning(0, partitions, false, 0);
    }

    static Partitioning read(ByteReader in) {
        long count = in.varint();
        long target = in.varint();
        if (count < 0 || count > target || target > TopicNames.MAX_PARTITIONS) {
            throw new MalformedException("a topic can't have " + count + " of " + target + " partitions");
        }
        int flags = in.int8();
        return new Partitioning(
                (int) count, (int) target, (flags & DELETING) != 0, (flags & COPYING_SETTINGS) != 0 ? in.varint() : 0);
    }

    void writeTo(ByteWriter out) {
        out.varint(count).varint(target).int8((deleting ? DELETING : 0) | (isCopyingSettings() ? COPYING_SETTINGS : 0));
        if (isCopyingSettings()) {
            out.varint(settingsToCopy);
        }
    }

    public boolean isChanging() {
        return deleting || count < target || isCopyingSettings();
    }

    public boolean isCopyingSettings() {
        return settingsToCopy != 0;
    }

    /** Whether clients are told that the topic exists. */
    public boolean isPublished() {
        return count > 0 && !deleting;
    }

    /** Whether a creation or a growth to so many is over, so that the other partitions know the count too. */
    public boolean hasReached(int wanted) {
        boolean isTellingOthers = wanted > 1 && count == target && isCopyingSettings();
        return isPublished() && count >= Math.min(wanted, target) && !isTellingOthers;
    }

    public Partitioning growingTo(int newTarget) {
        return new Partitioning(count, newTarget, deleting, settingsToCopy);
    }

    public Partitioning copyingSettings(long version) {
        return target == 1 ? this : new Partitioning(count, target, deleting, version == 0 ? ONLY_THE_COUNT : version);
    }

    /** Every partition exists, and has the topic's settings. */
    public Partitioning finished() {
        return new Partitioning(target, target, deleting, 0);
    }

    public Partitioning beingDeleted() {
        return new Partitioning(count, target, true, 0);
    }
}
