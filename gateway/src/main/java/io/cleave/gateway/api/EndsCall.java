package io.cleave.gateway.api;

import io.cleave.core.topic.RecordDeletion;
import io.cleave.gateway.forward.Call;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.server.kafka.admin.RecordDeletions.Item;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Turns each "delete to the end" into an offset, so that no late copy can delete what has been appended since. */
public final class EndsCall implements Call<Item> {
    private final List<Item> toTheEnd = new ArrayList<>();
    private final List<Item> withOffsets = new ArrayList<>();
    private final Consumer<List<Item>> then;

    /** @param then gets the items that are left to be deleted. The others have their errors. */
    public EndsCall(List<Item> items, Consumer<List<Item>> then) {
        this.then = then;
        items.forEach(item -> (item.beforeOffset() == RecordDeletion.END ? toTheEnd : withOffsets).add(item));
    }

    @Override
    public List<Item> items() {
        return toTheEnd;
    }

    @Override
    public OptionalLong hashOf(Item item) {
        return OptionalLong.of(item.partition().hash());
    }

    @Override
    public int itemsPerRequest() {
        return PARTITIONS_PER_REQUEST;
    }

    @Override
    public RetryPolicy policy() {
        return RetryPolicy.READ;
    }

    @Override
    public ApiMessage request(List<Item> items) {
        return new ListOffsetsRequestData()
                .setReplicaId(-1)
                .setTopics(items.stream()
                        .map(item -> new ListOffsetsTopic()
                                .setName(item.topic())
                                .setPartitions(List.of(new ListOffsetsPartition()
                                        .setPartitionIndex(item.index())
                                        .setTimestamp(ListOffsetsRequest.LATEST_TIMESTAMP))))
                        .toList());
    }

    /** A node answers in the order asked. */
    @Override
    public List<Item> answered(List<Item> items, ApiMessage response) {
        List<Item> refused = new ArrayList<>();
        for (int i = 0; i < items.size(); i++) {
            Item item = items.get(i);
            var found = ((ListOffsetsResponseData) response)
                    .topics()
                    .get(i)
                    .partitions()
                    .get(0);
            switch (Errors.forCode(found.errorCode())) {
                case NONE -> withOffsets.add(new Item(item.topic(), item.index(), found.offset(), true, item.answer()));
                // The owner must hear of it all the same, or an earlier attempt could hit the topic that is created
                // next.
                case UNKNOWN_TOPIC_OR_PARTITION ->
                    withOffsets.add(new Item(item.topic(), item.index(), 0, true, item.answer()));
                case NOT_LEADER_OR_FOLLOWER -> refused.add(item);
                default -> item.refuse(Errors.forCode(found.errorCode()));
            }
        }
        return refused;
    }

    @Override
    public void failed(List<Item> items, boolean inDoubt) {
        // They keep the error that makes a client ask again.
    }

    @Override
    public void finish() {
        then.accept(withOffsets);
    }
}
