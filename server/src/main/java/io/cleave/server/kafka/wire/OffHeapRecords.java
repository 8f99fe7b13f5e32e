package io.cleave.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.RecordsSend;

/** A partition's records for a response, as stretches of buffers that somebody else keeps until the response is encoded. */
public final class OffHeapRecords implements BaseRecords {
    private record Stretch(ByteBuf buffer, int at, int length) {}

    private final List<Stretch> stretches = new ArrayList<>(1);
    private int size;

    public void add(ByteBuf buffer, int at, int length) {
        size += length;
        int lastIndex = stretches.size() - 1;
        Stretch last = lastIndex < 0 ? null : stretches.get(lastIndex);
        if (last != null && isSame(last.buffer(), buffer) && last.at() + last.length() == at) {
            stretches.set(lastIndex, new Stretch(buffer, last.at(), last.length() + length));
        } else {
            stretches.add(new Stretch(buffer, at, length));
        }
    }

    @Override
    public int sizeInBytes() {
        return size;
    }

    @Override
    public RecordsSend<? extends BaseRecords> toSend() {
        throw new UnsupportedOperationException("only Responses sends these");
    }

    void copyTo(ByteBuffer out) {
        int limit = out.limit();
        for (Stretch each : stretches) {
            each.buffer().getBytes(each.at(), out.limit(out.position() + each.length()));
        }
        out.limit(limit);
    }

    /** Each part is a new reference. */
    void shareWith(List<ByteBuf> parts) {
        for (Stretch each : stretches) {
            parts.add(each.buffer().slice(each.at(), each.length()).retain());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(ByteBuf one, ByteBuf other) {
        return one == other;
    }
}
