package io.cleave.server.kafka.wire;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.BaseRecords;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.record.internal.RecordsSend;

/** A partition's records for a response, as stretches of buffers that somebody else keeps until the response is encoded. */
public final class OffHeapRecords implements BaseRecords {
    private static final int LEADER_EPOCH_AT = Records.LOG_OVERHEAD;

    private static final class Stretch {
        final ByteBuf buffer;
        final int at;
        int length;

        /** What follows it in its buffer, and is kept for more of these records. */
        int room;

        Stretch(ByteBuf buffer, int at) {
            this.buffer = buffer;
            this.at = at;
        }
    }

    private final List<Stretch> stretches = new ArrayList<>(1);
    private Stretch last = new Stretch(Unpooled.EMPTY_BUFFER, 0);
    private int size;
    private int unusedBytes;

    /** Gives it a part of a buffer to {@link #fill}, in place of any room that it has left. */
    public void giveRoom(ByteBuf buffer, int at, int bytes) {
        if (!isSame(last.buffer, buffer) || last.at + last.length + last.room != at) {
            last = new Stretch(buffer, at);
            stretches.add(last);
        }
        last.room += bytes;
        unusedBytes += bytes;
    }

    public int room() {
        return last.room;
    }

    /** Takes as much of a stored batch as it has room for, which must be more than its header. The checksum leaves out what is written in. */
    public void begin(long offset, ByteBuffer batch) {
        int at = last.at + last.length;
        fill(batch);
        place(last.buffer, at, offset);
    }

    /** Makes a stored batch into one for a response. */
    public static void place(ByteBuf buffer, int at, long offset) {
        buffer.setLong(at, offset).setInt(at + LEADER_EPOCH_AT, -1);
    }

    /** For batches that are {@linkplain #place placed} already, in a buffer that other responses share and that may be on the heap. */
    public void addWhole(ByteBuf buffer, int at, int bytes) {
        last = new Stretch(buffer, at);
        last.length = bytes;
        stretches.add(last);
        size += bytes;
        unusedBytes += buffer.capacity() - bytes;
    }

    /** Takes as many of the bytes as it has room for. */
    public void fill(ByteBuffer bytes) {
        int end = bytes.limit();
        int length = Math.min(last.room, bytes.remaining());
        last.buffer.setBytes(last.at + last.length, bytes.limit(bytes.position() + length));
        bytes.limit(end);
        last.length += length;
        last.room -= length;
        unusedBytes -= length;
        size += length;
    }

    int unusedBytes() {
        return unusedBytes;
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
            each.buffer.getBytes(each.at, out.limit(out.position() + each.length));
        }
        out.limit(limit);
    }

    /** Each part is a new reference. */
    void shareWith(List<ByteBuf> parts) {
        for (Stretch each : stretches) {
            parts.add(each.buffer.slice(each.at, each.length).retain());
        }
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean isSame(ByteBuf one, ByteBuf other) {
        return one == other;
    }
}
