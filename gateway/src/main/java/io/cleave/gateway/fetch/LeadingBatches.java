package io.cleave.gateway.fetch;

import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Records that were read for an earlier fetch can be more than the present one allows. */
final class LeadingBatches {
    private LeadingBatches() {}

    /** Drops the batches that don't fit. As in Kafka, the first stays however large it is. */
    static void keepWithin(PartitionData result, int maxBytes) {
        if (result.records() instanceof MemoryRecords records && records.sizeInBytes() > maxBytes) {
            int kept = 0;
            for (var batch : records.batches()) {
                if (kept > 0 && kept + batch.sizeInBytes() > maxBytes) {
                    break;
                }
                kept += batch.sizeInBytes();
            }
            result.setRecords(
                    MemoryRecords.readableRecords(records.buffer().slice().limit(kept)));
        }
    }
}
