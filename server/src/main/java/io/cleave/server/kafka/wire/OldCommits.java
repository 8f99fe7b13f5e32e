package io.cleave.server.kafka.wire;

import io.cleave.core.bytes.MalformedException;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.Readable;

/**
 * Reads version 1 of OffsetCommit, which Kafka's classes no longer do. Sarama sends it by default, and hides a refusal. Its
 * response is the same as version 2's.
 */
final class OldCommits {
    static final short VERSION = 1;

    private OldCommits() {}

    static void read(Readable in, OffsetCommitRequestData request) {
        request.setGroupId(string(in))
                .setGenerationIdOrMemberEpoch(in.readInt())
                .setMemberId(string(in));
        for (int topics = count(in); topics > 0; topics--) {
            OffsetCommitRequestTopic topic = new OffsetCommitRequestTopic().setName(string(in));
            for (int partitions = count(in); partitions > 0; partitions--) {
                OffsetCommitRequestPartition partition = new OffsetCommitRequestPartition()
                        .setPartitionIndex(in.readInt())
                        .setCommittedOffset(in.readLong());
                long unusedTimestamp = in.readLong();
                topic.partitions().add(partition.setCommittedMetadata(string(in)));
            }
            request.topics().add(topic);
        }
    }

    private static int count(Readable in) {
        int count = in.readInt();
        if (count < 0 || count > in.remaining()) {
            throw new MalformedException("a commit has a list of " + count + " items");
        }
        return count;
    }

    /** Null is read as empty. */
    private static String string(Readable in) {
        return in.readString(Math.max(0, in.readShort()));
    }
}
