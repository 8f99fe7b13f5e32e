package io.cleave.server.kafka.produce;

import io.cleave.common.Tags;
import io.cleave.core.topic.Append;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The stock producers that need a treatment of their own. A gateway tells the owner whose each batch is. */
public enum ProducerKind {
    OTHER(0),
    /** See {@link Resumptions}. */
    RESUMING(1),
    /** It resumes too. See {@link RebatchedRetries}. */
    SARAMA(2),
    /** MirrorMaker. A compacted topic takes its records without keys, and any topic those with far timestamps or over its own limit of size, since the original may have kept such. */
    MIRROR(3);

    private static final ProducerKind[] ALL = values();

    private final byte code;

    ProducerKind(int code) {
        this.code = (byte) code;
    }

    /** Of a Produce request, on its I/O thread. */
    public static ProducerKind of(KafkaRequest request) {
        if (request.tags().ringVersion().isPresent()) {
            return OTHER;
        }
        if (request.client().rebatchesRetries()) {
            return SARAMA;
        }
        if (request.clientId().contains("MirrorSourceConnector")) {
            return MIRROR;
        }
        return request.client().mustResumeAfterBeingForgotten() ? RESUMING : OTHER;
    }

    /** The size of the largest batch that it may send. MirrorMaker can't divide one record, which its owner {@link Repacking repacks}. */
    public int mostBytesOf(ByteBuffer batch) {
        boolean isLoneCopy = this == MIRROR
                && batch.remaining() >= Batches.RECORDS
                && batch.getInt(batch.position() + Batches.RECORD_COUNT) == 1;
        return Append.MAX_BATCH_BYTES + (isLoneCopy ? Batches.MAX_INFLATED_BYTES : 0);
    }

    boolean resumes() {
        return this == RESUMING || this == SARAMA;
    }

    static ProducerKind taggedOn(ProduceRequest.Part batch) {
        for (RawTaggedField field : batch.tags()) {
            if (field.tag() == Tags.PRODUCER_KIND && field.size() == 1) {
                for (ProducerKind kind : ALL) {
                    if (kind.code == field.data()[0]) {
                        return kind;
                    }
                }
            }
        }
        return OTHER;
    }

    /** Returns the batch. */
    public PartitionProduceData tag(PartitionProduceData batch) {
        if (this != OTHER) {
            batch.unknownTaggedFields().add(new RawTaggedField(Tags.PRODUCER_KIND, new byte[] {code}));
        }
        return batch;
    }
}
