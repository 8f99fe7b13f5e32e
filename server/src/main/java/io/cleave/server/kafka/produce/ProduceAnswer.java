package io.cleave.server.kafka.produce;

import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Unkeyed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.RawTaggedFieldWriter;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * A Produce response that holds two numbers for each batch, by the batch's place in the request, and writes them beside the
 * request's own names. Kafka's class needs a dozen objects for each. It still writes old versions, hints at leaders and records' errors.
 */
final class ProduceAnswer extends ProduceResponseData {
    private static final long NONE = -1;

    /** An index, an error code, an offset, a time, a log start, no records' errors and no tagged fields. */
    private static final int BATCH_BYTES = Integer.BYTES + Short.BYTES + 3 * Long.BYTES + 2;

    private final List<TopicProduceData> topics;
    private final long[] offsetsAndTimes;
    private @Nullable Refusal @Nullable [] refusals;
    private @Nullable LeaderIdAndEpoch @Nullable [] leaders;

    /** By the place of a refused batch, its first record that is to blame. */
    private Map<Integer, Integer> badRecords = Map.of();

    private boolean isLaidOut;

    ProduceAnswer(List<TopicProduceData> topics) {
        this.topics = topics;
        int batches = 0;
        for (TopicProduceData topic : topics) {
            batches += topic.partitionData().size();
        }
        offsetsAndTimes = new long[2 * batches];
    }

    int batches() {
        return offsetsAndTimes.length / 2;
    }

    void stored(int place, long offset, long appendTime) {
        offsetsAndTimes[2 * place] = offset;
        offsetsAndTimes[2 * place + 1] = appendTime;
    }

    void refused(int place, Refusal refusal) {
        if (refusals == null) {
            refusals = new Refusal[batches()];
        }
        refusals[place] = refusal;
        stored(place, NONE, NONE);
    }

    /** Its client can then tell the refused batch's other records from this one. */
    void blame(int place, int record) {
        if (badRecords.isEmpty()) {
            badRecords = new HashMap<>();
        }
        badRecords.put(place, record);
    }

    void hintAtLeader(int place, NodeEndpoint leader, int epoch) {
        if (leaders == null) {
            leaders = new LeaderIdAndEpoch[batches()];
        }
        leaders[place] = new LeaderIdAndEpoch().setLeaderId(leader.nodeId()).setLeaderEpoch(epoch);
        if (nodeEndpoints().find(leader.nodeId()) == null) {
            nodeEndpoints().add(leader);
        }
    }

    /** Only once every batch has its outcome. */
    @Override
    public TopicProduceResponseCollection responses() {
        if (!isLaidOut) {
            isLaidOut = true;
            int place = 0;
            for (TopicProduceData topic : topics) {
                TopicProduceResponse answers = Unkeyed.produced(
                                super.responses().size())
                        .setName(topic.name())
                        .setTopicId(topic.topicId());
                for (PartitionProduceData partition : topic.partitionData()) {
                    answers.partitionResponses().add(layOut(place++).setIndex(partition.index()));
                }
                super.responses().add(answers);
            }
        }
        return super.responses();
    }

    private PartitionProduceResponse layOut(int place) {
        PartitionProduceResponse answer = new PartitionProduceResponse()
                .setBaseOffset(offsetsAndTimes[2 * place])
                .setLogAppendTimeMs(offsetsAndTimes[2 * place + 1])
                .setErrorCode(errorAt(place))
                .setErrorMessage(messageAt(place));
        Integer bad = badRecords.get(place);
        if (bad != null) {
            answer.recordErrors()
                    .add(new BatchIndexAndErrorMessage()
                            .setBatchIndex(bad)
                            .setBatchIndexErrorMessage(messageAt(place)));
        }
        return leaders == null || leaders[place] == null ? answer : answer.setCurrentLeader(leaders[place]);
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        if (needsKafkasWriter(version)) {
            responses();
            super.addSize(size, cache, version);
            return;
        }
        int place = 0;
        for (TopicProduceData topic : topics) {
            int batches = topic.partitionData().size();
            size.addBytes(
                    version >= ProduceRequest.FIRST_VERSION_WITH_IDS
                            ? 2 * Long.BYTES
                            : withLength(Utils.utf8Length(topic.name())));
            size.addBytes(ByteUtils.sizeOfUnsignedVarint(batches + 1) + 1);
            for (int end = place + batches; place < end; place++) {
                String message = messageAt(place);
                size.addBytes(BATCH_BYTES + withLength(message == null ? 0 : Utils.utf8(message).length));
            }
        }
        size.addBytes(ByteUtils.sizeOfUnsignedVarint(topics.size() + 1) + Integer.BYTES);
        size.addBytes(ByteUtils.sizeOfUnsignedVarint(unknownTaggedFields().size()));
        for (RawTaggedField field : unknownTaggedFields()) {
            size.addBytes(ByteUtils.sizeOfUnsignedVarint(field.tag())
                    + ByteUtils.sizeOfUnsignedVarint(field.size())
                    + field.size());
        }
    }

    @Override
    public void write(Writable out, ObjectSerializationCache cache, short version) {
        if (needsKafkasWriter(version)) {
            super.write(out, cache, version);
            return;
        }
        out.writeUnsignedVarint(topics.size() + 1);
        int place = 0;
        for (TopicProduceData topic : topics) {
            if (version >= ProduceRequest.FIRST_VERSION_WITH_IDS) {
                out.writeUuid(topic.topicId());
            } else {
                writeText(out, topic.name());
            }
            out.writeUnsignedVarint(topic.partitionData().size() + 1);
            for (PartitionProduceData partition : topic.partitionData()) {
                writeBatch(out, partition.index(), place++);
            }
            out.writeUnsignedVarint(0); // no tagged fields
        }
        out.writeInt(throttleTimeMs());
        out.writeUnsignedVarint(unknownTaggedFields().size());
        RawTaggedFieldWriter.forFields(unknownTaggedFields()).writeRawTags(out, Integer.MAX_VALUE);
    }

    private void writeBatch(Writable out, int index, int place) {
        out.writeInt(index);
        out.writeShort(errorAt(place));
        out.writeLong(offsetsAndTimes[2 * place]);
        out.writeLong(offsetsAndTimes[2 * place + 1]);
        out.writeLong(NONE); // the log's start
        out.writeUnsignedVarint(1); // an empty list of records' errors
        writeText(out, messageAt(place));
        out.writeUnsignedVarint(0); // no tagged fields
    }

    private boolean needsKafkasWriter(short version) {
        return version < ProduceRequest.FIRST_FLEXIBLE_VERSION || leaders != null || !badRecords.isEmpty();
    }

    private short errorAt(int place) {
        Refusal refusal = refusals == null ? null : refusals[place];
        return refusal == null ? 0 : refusal.error().code();
    }

    private @Nullable String messageAt(int place) {
        Refusal refusal = refusals == null ? null : refusals[place];
        return refusal == null ? null : refusal.message();
    }

    private static int withLength(int bytes) {
        return ByteUtils.sizeOfUnsignedVarint(bytes + 1) + bytes;
    }

    private static void writeText(Writable out, @Nullable String text) {
        if (text == null) {
            out.writeUnsignedVarint(0);
        } else {
            byte[] bytes = Utils.utf8(text);
            out.writeUnsignedVarint(bytes.length + 1);
            out.writeByteArray(bytes);
        }
    }
}
