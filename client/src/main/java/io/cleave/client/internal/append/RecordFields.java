package io.cleave.client.internal.append;

import io.cleave.client.Header;
import io.cleave.client.NewRecord;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** What a record has besides its value. The key and the headers are encoded once, by the thread that appends. */
public final class RecordFields {
    private static final long WHEN_SENT = -1;
    private static final int MAX_VARINT_BYTES = 5;
    private static final int MAX_VARLONG_BYTES = 10;

    /** Shared by all records that have only a value. */
    public static final RecordFields NONE = new RecordFields(encode(null), new byte[] {0}, WHEN_SENT, 0, false);

    /** With its length, as in a batch. */
    final byte[] key;

    /** With their count, as in a batch. */
    final byte[] headers;

    final boolean isTombstone;

    private final long timestamp;
    private final int size;

    private RecordFields(byte[] key, byte[] headers, long timestamp, int size, boolean isTombstone) {
        this.isTombstone = isTombstone;
        this.key = key;
        this.headers = headers;
        this.timestamp = timestamp;
        this.size = size;
    }

    public static RecordFields of(NewRecord record) {
        byte[] key = encode(record.key());
        byte[] headers = encodeHeaders(record.headers());
        return new RecordFields(
                key,
                headers,
                record.timestamp().orElse(WHEN_SENT),
                key.length + headers.length + MAX_VARLONG_BYTES,
                record.value() == null);
    }

    /** No bytes for a tombstone, whose fields say that it has no value. */
    public static byte[] valueOf(NewRecord record) {
        return record.value() == null ? new byte[0] : record.value();
    }

    /** The most that these add to a record in a batch. */
    public int size() {
        return size;
    }

    /** What counts against the limit on a record: all but what a record without a key or headers has too. */
    public int countedSize() {
        return key.length + headers.length - NONE.key.length - NONE.headers.length;
    }

    long timestampOr(long whenSent) {
        return timestamp == WHEN_SENT ? whenSent : timestamp;
    }

    private static byte[] encodeHeaders(List<Header> headers) {
        List<byte[]> parts = new ArrayList<>();
        for (Header header : headers) {
            parts.add(encode(header.name().getBytes(StandardCharsets.UTF_8)));
            parts.add(encode(header.value()));
        }
        ByteBuffer out = ByteBuffer.allocate(
                MAX_VARINT_BYTES + parts.stream().mapToInt(part -> part.length).sum());
        ByteUtils.writeVarint(headers.size(), out);
        parts.forEach(out::put);
        return Arrays.copyOf(out.array(), out.position());
    }

    private static byte[] encode(byte @Nullable [] bytes) {
        int length = bytes == null ? -1 : bytes.length;
        ByteBuffer out = ByteBuffer.allocate(ByteUtils.sizeOfVarint(length) + Math.max(0, length));
        ByteUtils.writeVarint(length, out);
        return bytes == null ? out.array() : out.put(bytes).array();
    }
}
