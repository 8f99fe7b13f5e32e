package io.cleave.server.kafka.admin;

import io.cleave.common.Tags;
import io.cleave.core.access.Permission;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.Unkeyed;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsPartition;
import org.apache.kafka.common.message.DeleteRecordsRequestData.DeleteRecordsTopic;
import org.apache.kafka.common.message.DeleteRecordsResponseData;
import org.apache.kafka.common.message.DeleteRecordsResponseData.DeleteRecordsPartitionResult;
import org.apache.kafka.common.protocol.Errors;

/** A DeleteRecords request, partition by partition, and the response that is being filled in for it. */
public final class RecordDeletions {
    /** Only a gateway gets it: the owner takes its client's connection for one that was given up. */
    public static final Errors CLIENT_MUST_RECONNECT = Errors.FENCED_LEADER_EPOCH;

    /**
     * One partition. Until it is answered, it has the error that sends a client to another node.
     *
     * @param isFoundEnd whether a gateway has looked the offset up for a deletion to the end
     */
    public record Item(
            String topic, int index, long beforeOffset, boolean isFoundEnd, DeleteRecordsPartitionResult answer) {
        public PartitionRef partition() {
            return PartitionRef.named(topic, index);
        }

        RecordDeletion deletion(Attempt attempt) {
            return new RecordDeletion(
                    partition(), beforeOffset, isFoundEnd || beforeOffset == RecordDeletion.END, attempt);
        }

        public void answer(Errors error, long lowWatermark) {
            answer.setErrorCode(error.code()).setLowWatermark(lowWatermark);
        }

        public void refuse(Errors error) {
            answer(error, -1);
        }
    }

    private final DeleteRecordsResponseData response = new DeleteRecordsResponseData();
    private final List<Item> items = new ArrayList<>();

    public RecordDeletions(KafkaRequest request) {
        List<DeleteRecordsTopic> topics =
                request.parse(new DeleteRecordsRequestData()).topics();
        Entries.hold(request, topics, DeleteRecordsTopic::partitions);
        for (DeleteRecordsTopic topic : topics) {
            var answers = Unkeyed.trimmedTopic(response.topics().size()).setName(topic.name());
            response.topics().add(answers);
            for (DeleteRecordsPartition partition : topic.partitions()) {
                var answer = Unkeyed.trimmedPartition(answers.partitions().size())
                        .setPartitionIndex(partition.partitionIndex());
                answers.partitions().add(answer);
                boolean isFoundEnd =
                        partition.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.FOUND_END);
                Item item = new Item(topic.name(), partition.partitionIndex(), partition.offset(), isFoundEnd, answer);
                Refusal refusal = Refusal.ofAccess(request, Permission.MANAGE, item.topic(), item.index());
                if (refusal != null) {
                    item.refuse(refusal.error());
                } else if (!RecordDeletion.isValid(item.beforeOffset())) {
                    item.refuse(Errors.OFFSET_OUT_OF_RANGE);
                } else {
                    item.refuse(Errors.NOT_LEADER_OR_FOLLOWER);
                    items.add(item);
                }
            }
        }
    }

    /** Those that are for an owner to answer. */
    public List<Item> items() {
        return items;
    }

    public DeleteRecordsResponseData response() {
        return response;
    }
}
