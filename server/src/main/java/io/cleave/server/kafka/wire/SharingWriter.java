package io.cleave.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.FetchableTopicResponse;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.record.internal.BaseRecords;

/** Writes a response into a buffer, except for its large {@link OffHeapRecords}, which the socket takes from where they are. */
final class SharingWriter extends ByteBufferAccessor {
    /** Fewer bytes in a whole response are quicker to copy. */
    private static final int LEAST_SHARED_BYTES = 64 << 10;

    /** So are those of many partitions that have little each. */
    private static final int LEAST_BYTES_PER_PIECE = 2 << 10;

    private record Shared(int at, OffHeapRecords records) {}

    private final ByteBuf own;
    private final boolean shares;
    private final List<Shared> shared = new ArrayList<>(0);

    SharingWriter(ByteBuf own, int ownBytes, boolean shares) {
        super(own.nioBuffer(0, ownBytes));
        this.own = own.writerIndex(ownBytes);
        this.shares = shares;
    }

    /** How much of a response needs no room in its buffer. */
    static int sharedBytesOf(ApiMessage response) {
        int bytes = 0;
        int unusedBytes = 0;
        int pieces = 0;
        if (response instanceof FetchResponseData fetched) {
            for (FetchableTopicResponse topic : fetched.responses()) {
                for (PartitionData partition : topic.partitions()) {
                    if (partition.records() instanceof OffHeapRecords records) {
                        bytes += records.sizeInBytes();
                        unusedBytes += records.unusedBytes();
                        pieces++;
                    }
                }
            }
        }
        // A response is charged only for what it sends, so it mustn't keep much more in memory.
        return bytes < Math.max(LEAST_SHARED_BYTES, (long) pieces * LEAST_BYTES_PER_PIECE) || unusedBytes > bytes / 4
                ? 0
                : bytes;
    }

    @Override
    public void writeRecords(BaseRecords records) {
        if (!(records instanceof OffHeapRecords offHeap)) {
            super.writeRecords(records);
        } else if (shares) {
            shared.add(new Shared(buffer().position(), offHeap));
        } else {
            offHeap.copyTo(buffer());
        }
    }

    /** The whole response, which takes over the reference to its buffer. */
    ByteBuf finish() {
        if (shared.isEmpty()) {
            return own;
        }
        List<ByteBuf> parts = new ArrayList<>();
        int from = 0;
        for (Shared each : shared) {
            parts.add(own.slice(from, each.at() - from).retain());
            each.records().shareWith(parts);
            from = each.at();
        }
        parts.add(own.slice(from, own.writerIndex() - from));
        return Unpooled.wrappedBuffer(parts.toArray(ByteBuf[]::new));
    }
}
