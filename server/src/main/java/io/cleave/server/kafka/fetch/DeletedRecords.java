package io.cleave.server.kafka.fetch;

import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.utils.Utils;

/** A deletion may end inside a batch. Clients would skip its earlier records, but must not be sent them. */
final class DeletedRecords {
    private DeletedRecords() {}

    /** The batch's records from {@code start} on, at their own offsets. It is never empty, or its reader would be stuck. */
    static List<StoredBatch> removedFrom(long offset, int records, ByteBuffer batch, long start) {
        KafkaBatchFormat format = new KafkaBatchFormat();
        StoredBatch whole = new StoredBatch(offset, records, Utils.toArray(batch));
        List<StoredBatch> rest = format.filter(whole, record -> record.offset() >= start);
        return rest.isEmpty() ? List.of(format.empty(whole.end() - 1)) : rest;
    }
}
