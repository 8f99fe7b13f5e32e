package io.cleave.server.kafka.produce;

import io.cleave.server.kafka.clients.WrongNodeDetector;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.produce.ProduceRequest.Part;
import io.cleave.server.kafka.wire.FlatAnswer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.message.ProduceResponseData;
import org.apache.kafka.common.protocol.MessageSizeAccumulator;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.Writable;
import org.jspecify.annotations.Nullable;

/**
 * A Produce response that holds two numbers for each batch, by the batch's place in the request, and writes them beside the
 * request's own names. Kafka's class needs a dozen objects for each. It still writes hints at leaders and records' errors.
 */
final class ProduceAnswer extends ProduceResponseData implements FlatAnswer, WrongNodeDetector.FirstError {
    private static final long NONE = -1;

    private static final short FIRST_VERSION_WITH_LOG_START = 5;
    private static final short FIRST_VERSION_WITH_MESSAGES = 8;

    private final List<Part> parts;
    private final long[] offsetsAndTimes;
    private @Nullable Refusal @Nullable [] refusals;
    private @Nullable LeaderIdAndEpoch @Nullable [] leaders;

    /** By the place of a refused batch, its first record that is to blame. */
    private Map<Integer, Integer> badRecords = Map.of();

    private boolean isLaidOut;

    ProduceAnswer(List<Part> parts) {
        this.parts = parts;
        offsetsAndTimes = new long[2 * parts.size()];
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
            for (int place = 0; place < parts.size(); ) {
                Part first = parts.get(place);
                TopicProduceResponse answers = Unkeyed.produced(
                                super.responses().size())
                        .setName(first.partition().topic())
                        .setTopicId(first.topicId());
                for (int end = place + first.partsOfTopic(); place < end; place++) {
                    answers.partitionResponses()
                            .add(layOut(place)
                                    .setIndex(parts.get(place).partition().index()));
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
    public short firstError() {
        return parts.isEmpty() ? 0 : errorAt(0);
    }

    @Override
    public void addSize(MessageSizeAccumulator size, ObjectSerializationCache cache, short version) {
        if (needsKafkasWriter()) {
            responses();
            super.addSize(size, cache, version);
        } else {
            size.addBytes(flatBytes(version));
        }
    }

    @Override
    public void write(Writable out, ObjectSerializationCache cache, short version) {
        if (needsKafkasWriter()) {
            super.write(out, cache, version);
        } else {
            ByteBuffer flat = ByteBuffer.allocate(flatBytes(version));
            writeFlat(flat, version);
            out.writeByteArray(flat.array());
        }
    }

    @Override
    public int flatBytes(short version) {
        if (needsKafkasWriter()) {
            return NEEDS_KAFKAS_WRITER;
        }
        FlatLayout layout = FlatLayout.of(version);
        int batchBytes = Integer.BYTES
                + Short.BYTES
                + (version >= FIRST_VERSION_WITH_LOG_START ? 3 : 2) * Long.BYTES
                + layout.bytesOf(List.of());
        int bytes = layout.bytesOfCount(topics()) + Integer.BYTES + layout.bytesOf(unknownTaggedFields());
        for (int place = 0; place < parts.size(); place++) {
            Part part = parts.get(place);
            if (part.partsOfTopic() > 0) {
                bytes += version >= ProduceRequest.FIRST_VERSION_WITH_IDS
                        ? 2 * Long.BYTES
                        : layout.bytesOf(part.partition().topic());
                bytes += layout.bytesOfCount(part.partsOfTopic()) + layout.bytesOf(List.of());
            }
            bytes += batchBytes;
            if (version >= FIRST_VERSION_WITH_MESSAGES) {
                bytes += layout.bytesOfCount(0) + layout.bytesOf(messageAt(place));
            }
        }
        return bytes;
    }

    @Override
    public void writeFlat(ByteBuffer out, short version) {
        FlatLayout layout = FlatLayout.of(version);
        layout.writeCount(out, topics());
        for (int place = 0; place < parts.size(); ) {
            Part first = parts.get(place);
            if (version >= ProduceRequest.FIRST_VERSION_WITH_IDS) {
                out.putLong(first.topicId().getMostSignificantBits())
                        .putLong(first.topicId().getLeastSignificantBits());
            } else {
                layout.write(out, first.partition().topic());
            }
            layout.writeCount(out, first.partsOfTopic());
            for (int end = place + first.partsOfTopic(); place < end; place++) {
                writeBatch(out, version, place);
            }
            layout.write(out, List.of());
        }
        out.putInt(throttleTimeMs());
        layout.write(out, unknownTaggedFields());
    }

    private void writeBatch(ByteBuffer out, short version, int place) {
        FlatLayout layout = FlatLayout.of(version);
        out.putInt(parts.get(place).partition().index())
                .putShort(errorAt(place))
                .putLong(offsetsAndTimes[2 * place])
                .putLong(offsetsAndTimes[2 * place + 1]);
        if (version >= FIRST_VERSION_WITH_LOG_START) {
            out.putLong(NONE);
        }
        if (version >= FIRST_VERSION_WITH_MESSAGES) {
            layout.writeCount(out, 0); // records' errors
            layout.write(out, messageAt(place));
        }
        layout.write(out, List.of());
    }

    private int topics() {
        int topics = 0;
        for (int place = 0; place < parts.size(); place += parts.get(place).partsOfTopic()) {
            topics++;
        }
        return topics;
    }

    private boolean needsKafkasWriter() {
        return leaders != null || !badRecords.isEmpty();
    }

    private short errorAt(int place) {
        Refusal refusal = refusals == null ? null : refusals[place];
        return refusal == null ? 0 : refusal.error().code();
    }

    private @Nullable String messageAt(int place) {
        Refusal refusal = refusals == null ? null : refusals[place];
        return refusal == null ? null : refusal.message();
    }
}
