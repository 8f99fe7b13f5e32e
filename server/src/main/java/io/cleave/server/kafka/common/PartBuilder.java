package io.cleave.server.kafka.common;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.KeyedParts;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;

/** Gathers the records of a carrier's batch that have one key, as a batch without a producer or compression. */
final class PartBuilder {
    private final PartitionRef member;
    private final long baseTimestamp;
    private final ByteBufferOutputStream bytes;
    private long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    private int count;

    private PartBuilder(String member, RecordCursor first) {
        this.member = PartitionRef.named(member);
        baseTimestamp = first.timestamp();
        bytes = new ByteBufferOutputStream(
                Batches.bare(first.bytes().remaining()).position(Batches.RECORDS));
    }

    static KeyedParts divide(ByteBuffer batch, String carrier) {
        Map<String, PartBuilder> byKey = new LinkedHashMap<>();
        for (RecordCursor cursor = new RecordCursor(0, batch); cursor.next(); ) {
            ByteBuffer key = cursor.keyed().key();
            String name = key == null
                    ? ""
                    : new String(key.array(), key.arrayOffset(), key.limit(), StandardCharsets.ISO_8859_1);
            PartBuilder part = byKey.get(name);
            if (part == null) {
                if (!KeyedParts.isMember(name, carrier) || InternalTopics.include(name)) {
                    return new KeyedParts(
                            Appended.becauseOfKey(
                                    Outcome.NO_MEMBER, key == null ? "null" : printable(name), (int) cursor.offset()),
                            List.of());
                }
                part = new PartBuilder(name, cursor);
                byKey.put(name, part);
            }
            part.add(cursor);
            if (part.bytes.position() > Append.MAX_BATCH_BYTES || byKey.size() > KeyedParts.MAX_PARTS) {
                return KeyedParts.refused(Outcome.TOO_LARGE);
            }
        }
        return new KeyedParts(
                Outcome.OK, byKey.values().stream().map(PartBuilder::build).toList());
    }

    /** A key can hold any bytes, and be of any length. */
    private static String printable(String key) {
        return Ascii.truncate(
                CharMatcher.inRange(' ', '~').negate().replaceFrom(key, '?'), TopicNames.MAX_LENGTH, "...");
    }

    private void add(RecordCursor record) {
        Batches.writeRecord(bytes, count++, record.timestamp() - baseTimestamp, record.contents());
        maxTimestamp = Math.max(maxTimestamp, record.timestamp());
    }

    private KeyedParts.Part build() {
        byte[] batch = Arrays.copyOf(bytes.buffer().array(), bytes.position());
        Batches.sealed(ByteBuffer.wrap(batch), count, baseTimestamp, maxTimestamp);
        return new KeyedParts.Part(member, count, maxTimestamp, batch);
    }
}
