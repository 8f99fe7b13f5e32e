package io.cleave.gateway.api;

import io.cleave.common.Tags;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.admin.RecordDeletions;
import io.cleave.server.kafka.common.SchemaReader;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.protocol.MessageUtil;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.protocol.types.Struct;

/** Has each partition's owner delete its records. Each item names an offset, which {@link EndsCall} has seen to. */
public final class DeleteRecordsCall implements Call<RecordDeletions.Item> {
    private static final RetryPolicy POLICY = RetryPolicy.atMostOnce(Duration.ofSeconds(5));

    /** The first that has tagged fields. */
    private static final short VERSION = 2;

    private final KafkaRequest request;
    private final RecordDeletions deletions;

    private final List<RecordDeletions.Item> open;

    public DeleteRecordsCall(KafkaRequest request, RecordDeletions deletions, List<RecordDeletions.Item> open) {
        this.request = request;
        this.deletions = deletions;
        this.open = open;
    }

    @Override
    public List<RecordDeletions.Item> items() {
        return open;
    }

    @Override
    public OptionalLong hashOf(RecordDeletions.Item item) {
        return OptionalLong.of(item.partition().hash());
    }

    @Override
    public int itemsPerRequest() {
        return PARTITIONS_PER_REQUEST;
    }

    @Override
    public RetryPolicy policy() {
        return POLICY;
    }

    @Override
    public ApiMessage request(List<RecordDeletions.Item> items) {
        DeleteRecordsRequestData message = new DeleteRecordsRequestData();
        items.forEach(item -> message.topics()
                .add(new DeleteRecordsTopic().setName(item.topic()).setPartitions(List.of(partitionOf(item)))));
        return new RawMessage(
                message.apiKey(),
                VERSION,
                MessageUtil.toByteBufferAccessor(message, VERSION).buffer());
    }

    private static DeleteRecordsPartition partitionOf(RecordDeletions.Item item) {
        var partition =
                new DeleteRecordsPartition().setPartitionIndex(item.index()).setOffset(item.beforeOffset());
        if (item.isFoundEnd()) {
            partition.unknownTaggedFields().add(new RawTaggedField(Tags.FOUND_END, new byte[0]));
        }
        return partition;
    }

    /** A node answers in the order asked. Kafka's class for the response is very slow when names repeat, so it isn't used. */
    @Override
    public List<RecordDeletions.Item> answered(List<RecordDeletions.Item> items, ApiMessage response) {
        Struct answers = DeleteRecordsResponseData.SCHEMAS[VERSION].read(((RawMessage) response).body());
        List<Struct> topics = SchemaReader.structs(answers, "topics");
        List<RecordDeletions.Item> refused = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            Struct answer = SchemaReader.structs(topics.get(i), "partitions").get(0);
            Errors error = Errors.forCode((Short) answer.get("error_code"));
            items.get(i).answer(error, (Long) answer.get("low_watermark"));
            if (error == Errors.NOT_LEADER_OR_FOLLOWER) {
                refused.add(items.get(i));
            } else if (error == RecordDeletions.CLIENT_MUST_RECONNECT) {
                items.get(i).refuse(Errors.NOT_LEADER_OR_FOLLOWER);
                request.closeAfterAnswer();
            }
        }
        return refused;
    }

    @Override
    public void failed(List<RecordDeletions.Item> items, boolean inDoubt) {
        items.forEach(item -> item.refuse(inDoubt ? Errors.REQUEST_TIMED_OUT : Errors.NOT_LEADER_OR_FOLLOWER));
    }

    @Override
    public void finish() {
        request.answer(deletions.response());
    }
}
