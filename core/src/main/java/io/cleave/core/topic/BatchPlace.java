package io.cleave.core.topic;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.RecordKind;
import io.cleave.core.log.RecordPosition;
import java.nio.ByteBuffer;

/** Where a topic's index says that the batch with so many records from this offset on lies. */
public record BatchPlace(long hash, long offset, long records, RecordPosition position) {
    /** More than the kind and an {@link AppendRecord} take. */
    private static final int MAX_HEADER_BYTES = 80;

    /** Checks that the record is the one meant, and moves the buffer's position to its batch. */
    AppendRecord open(ByteBuffer record) {
        byte[] start = new byte[Math.min(MAX_HEADER_BYTES, record.remaining())];
        record.get(record.position(), start);
        ByteReader in = new ByteReader(start);
        IndexedView.expect(RecordKind.read(in) == RecordKind.APPEND);
        AppendRecord header = AppendRecord.read(in);
        IndexedView.expect(header.hash() == hash && header.offset() == offset);
        record.position(record.position() + in.position());
        return header;
    }
}
