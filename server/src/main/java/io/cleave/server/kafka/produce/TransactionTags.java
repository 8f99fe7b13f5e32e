package io.cleave.server.kafka.produce;

import io.cleave.common.Tags;
import io.cleave.core.ring.ProducerTransaction;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A gateway merges its clients' requests, so it tells the owner each batch's transaction. */
public final class TransactionTags {
    private TransactionTags() {}

    /** Returns the batch. */
    public static PartitionProduceData tag(PartitionProduceData batch, @Nullable ProducerTransaction transaction) {
        if (transaction != null) {
            byte[] id = Utils.utf8(transaction.id());
            batch.unknownTaggedFields()
                    .add(new RawTaggedField(
                            Tags.TRANSACTION,
                            ByteBuffer.allocate(1 + id.length)
                                    .put((byte) (transaction.adds() ? 1 : 0))
                                    .put(id)
                                    .array()));
        }
        return batch;
    }

    static @Nullable ProducerTransaction on(ProduceRequest.Part batch) {
        for (RawTaggedField field : batch.tags()) {
            if (field.tag() == Tags.TRANSACTION && field.size() > 0) {
                return ProduceRequest.transactionOf(
                        new String(field.data(), 1, field.size() - 1, StandardCharsets.UTF_8), field.data()[0] == 1);
            }
        }
        return null;
    }
}
