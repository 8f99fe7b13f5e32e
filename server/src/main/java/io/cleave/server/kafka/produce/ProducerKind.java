package io.cleave.server.kafka.produce;

import io.cleave.common.Tags;
import io.cleave.server.kafka.wire.KafkaRequest;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** The stock producers that need a treatment of their own. A gateway tells the owner whose each batch is. */
public enum ProducerKind {
    OTHER(0),
    /** See {@link Resumptions}. */
    RESUMING(1),
    /** It resumes too. See {@link RebatchedRetries}. */
    SARAMA(2),
    /** MirrorMaker. A compacted topic takes its records without keys, and any topic those with far timestamps, since the original may have kept such. */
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

    boolean resumes() {
        return this == RESUMING || this == SARAMA;
    }

    static ProducerKind taggedOn(PartitionProduceData batch) {
        for (RawTaggedField field : batch.unknownTaggedFields()) {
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
