package io.cleave.server.kafka.fetch;

import io.cleave.core.topic.StoredBatch;
import io.cleave.server.kafka.wire.OffHeapRecords;
import io.cleave.server.kafka.wire.Responses;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.nio.ByteBuffer;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.MemoryRecords;

/** Takes stored batches the way that a fetch does, and gives what its reader would parse. */
public final class ServedBatches {
    private static final short VERSION = 11;

    private ServedBatches() {}

    public static MemoryRecords of(StoredBatch batch) {
        return of(List.of(batch), ByteBufAllocator.DEFAULT);
    }

    static MemoryRecords of(List<StoredBatch> batches, ByteBufAllocator allocator) {
        ByteBuf encoded;
        try (FetchedBytes memory = new FetchedBytes(allocator)) {
            encoded = encode(response(batches, memory), allocator);
        }
        return parse(encoded);
    }

    static ByteBuf encode(FetchResponseData response, ByteBufAllocator allocator) {
        return Responses.encode(allocator::directBuffer, 1, response, VERSION);
    }

    static MemoryRecords parse(ByteBuf encoded) {
        ByteBuffer body = ByteBuffer.wrap(ByteBufUtil.getBytes(encoded.skipBytes(2 * Integer.BYTES)));
        encoded.release();
        return (MemoryRecords) new FetchResponseData(new ByteBufferAccessor(body), VERSION)
                .responses()
                .get(0)
                .partitions()
                .get(0)
                .records();
    }

    static FetchResponseData response(List<StoredBatch> batches, FetchedBytes memory) {
        OffHeapRecords records = new OffHeapRecords();
        batches.forEach(stored -> memory.add(stored.offset(), ByteBuffer.wrap(stored.batch()), records));
        return response(records);
    }

    static FetchResponseData response(OffHeapRecords records) {
        return new FetchResponseData()
                .setResponses(List.of(new FetchResponseData.FetchableTopicResponse()
                        .setPartitions(List.of(new FetchResponseData.PartitionData().setRecords(records)))));
    }
}
