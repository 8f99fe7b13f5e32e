package io.cleave.server.kafka.common;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.BatchFormat;
import io.cleave.core.topic.FeedBatch;
import io.cleave.core.topic.StoredBatch;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/** A feed's batch. Each record has its member's name as its key, and its place there as its last header. */
public final class KafkaFeedBatch implements FeedBatch {
    /** The member's partition, the record's offset there and the member's life, in decimal and with spaces between. */
    public static final String ORIGIN = "cleave.origin";

    /** The record's own key, unless that is the member's name. */
    public static final String KEY = "cleave.key";

    /** On a notice, which has an empty value. It says what the notice stands for. */
    public static final String MISSING = "cleave.missing";

    /** So that a topic with Kafka's default limit could take it. */
    private static final int FULL_BYTES = 1_000_000;

    private final ByteBufferOutputStream bytes =
            new ByteBufferOutputStream(Batches.bare(4096).position(Batches.RECORDS));
    private final ByteBufferOutputStream contents = new ByteBufferOutputStream(1024);
    private @Nullable ByteBuffer compressed;
    private long baseTimestamp;
    private long maxTimestamp = RecordBatch.NO_TIMESTAMP;
    private int count;

    static void origins(StoredBatch batch, ObjLongConsumer<PartitionRef> each) {
        for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
            ByteBuffer in = cursor.contents();
            String member = UTF_8.decode(readField(in)).toString();
            ByteBuffer last = readField(in);
            for (long fields = 2L * ByteUtils.readVarint(in); fields > 0; fields--) {
                last = readField(in);
            }
            String[] origin = UTF_8.decode(last).toString().split(" ", -1);
            each.accept(
                    PartitionRef.named(member, Integer.parseInt(origin[0])).inLife(Long.parseLong(origin[2])),
                    Long.parseLong(origin[1]));
        }
    }

    @Override
    public long add(PartitionRef member, StoredBatch batch, long from) {
        for (RecordCursor cursor = new RecordCursor(batch); cursor.next(); ) {
            if (cursor.offset() >= from) {
                copyContents(member, cursor);
                if (!append(cursor.timestamp())) {
                    return cursor.offset();
                }
                if (bytes.position() > BatchFormat.MAX_FILTERED_BYTES) {
                    shrinkLoneRecord(member, batch, cursor);
                }
            }
        }
        return batch.offset() + batch.records();
    }

    @Override
    public boolean addGap(PartitionRef member, long from, long to, long wallMillis) {
        return addNotice(
                member, to - 1, "the offsets %d to %d had expired or were lost".formatted(from, to - 1), wallMillis);
    }

    @Override
    public int records() {
        return count;
    }

    @Override
    public long maxTimestamp() {
        return maxTimestamp;
    }

    @Override
    public byte[] build() {
        byte[] batch = Utils.toArray(
                compressed != null ? compressed : bytes.buffer().duplicate().flip());
        return Batches.sealed(ByteBuffer.wrap(batch), count, baseTimestamp, maxTimestamp)
                .array();
    }

    /** Only compression has let the member take it, and compressing it anew may not do as well. */
    private void shrinkLoneRecord(PartitionRef member, StoredBatch source, RecordCursor cursor) {
        short codec = (short) (ByteBuffer.wrap(source.batch()).getShort(Batches.ATTRIBUTES) & Batches.CODEC_BITS);
        ByteBuffer smaller = Batches.withRecords(
                Batches.bare(0).putShort(Batches.ATTRIBUTES, codec),
                ByteBuffer.wrap(Arrays.copyOfRange(bytes.buffer().array(), Batches.RECORDS, bytes.position())));
        if (smaller.limit() <= BatchFormat.MAX_FILTERED_BYTES
                && bytes.position() - Batches.RECORDS <= Batches.MAX_INFLATED_BYTES) {
            compressed = smaller;
        } else {
            bytes.position(Batches.RECORDS);
            count = 0;
            addNotice(
                    member,
                    cursor.offset(),
                    "the record is too large to copy; read it from its topic",
                    cursor.timestamp());
        }
    }

    private boolean addNotice(PartitionRef member, long offset, String text, long timestamp) {
        contents.position(0);
        writeText(member.topic());
        writeText("");
        writeVarint(2);
        writeText(MISSING);
        writeText(text);
        writeOrigin(member, offset);
        return append(timestamp);
    }

    private void copyContents(PartitionRef member, RecordCursor cursor) {
        ByteBuffer name = ByteBuffer.wrap(member.topic().getBytes(UTF_8));
        ByteBuffer in = cursor.contents();
        ByteBuffer key = readField(in);
        boolean hasOwnKey = !name.equals(key);
        contents.position(0);
        writeField(name);
        writeField(readField(in));
        writeVarint(ByteUtils.readVarint(in) + (hasOwnKey ? 2 : 1));
        contents.write(in);
        if (hasOwnKey) {
            writeText(KEY);
            writeField(key);
        }
        writeOrigin(member, cursor.offset());
    }

    private boolean append(long timestamp) {
        baseTimestamp = count == 0 ? timestamp : baseTimestamp;
        if (count > 0 && bytes.position() + contents.position() > FULL_BYTES) {
            return false;
        }
        Batches.writeRecord(
                bytes,
                count++,
                timestamp - baseTimestamp,
                contents.buffer().duplicate().flip());
        maxTimestamp = Math.max(maxTimestamp, timestamp);
        return true;
    }

    private void writeOrigin(PartitionRef member, long offset) {
        writeText(ORIGIN);
        writeText(member.index() + " " + offset + " " + member.life());
    }

    private void writeText(String text) {
        writeField(ByteBuffer.wrap(text.getBytes(UTF_8)));
    }

    private void writeField(@Nullable ByteBuffer field) {
        writeVarint(field == null ? -1 : field.remaining());
        if (field != null) {
            contents.write(field);
        }
    }

    private void writeVarint(int value) {
        contents.ensureRemaining(ByteUtils.sizeOfVarint(value));
        ByteUtils.writeVarint(value, contents.buffer());
    }

    private static @Nullable ByteBuffer readField(ByteBuffer in) {
        return Utils.readBytes(in, ByteUtils.readVarint(in));
    }
}
