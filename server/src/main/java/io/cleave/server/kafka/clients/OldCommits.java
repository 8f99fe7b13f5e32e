package io.cleave.server.kafka.clients;

import io.cleave.core.bytes.MalformedException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.Readable;

/**
 * Turns version 1 of OffsetCommit, which Kafka's classes no longer read, into version 2, which has the same header and
 * response. Sarama sends it by default, and hides a refusal.
 */
public final class OldCommits {
    public static final short VERSION = 1;
    public static final short SERVED_AS = 2;

    private OldCommits() {}

    public static ByteBuffer translate(Readable in) {
        OffsetCommitRequestData request = new OffsetCommitRequestData();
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
        return MessageUtil.toByteBufferAccessor(request, SERVED_AS).buffer();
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
