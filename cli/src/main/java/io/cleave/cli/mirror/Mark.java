package io.cleave.cli.mirror;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.record.TimestampType;

/** What a record is known by at the other site, where its offset differs. */
record Mark(long timestamp, boolean isAppendTime, HashCode contents) {
    static Mark of(ConsumerRecord<byte[], byte[]> record) {
        Hasher contents = Hashing.sha256().newHasher();
        for (byte[] field : new byte[][] {record.key(), record.value()}) {
            contents.putInt(field == null ? -1 : field.length).putBytes(field == null ? new byte[0] : field);
        }
        return new Mark(record.timestamp(), record.timestampType() == TimestampType.LOG_APPEND_TIME, contents.hash());
    }

    long digest() {
        return contents.asLong() + timestamp;
    }

    boolean mayBeOriginalOf(Mark copy) {
        return (copy.timestamp == timestamp || timestamp < 0 || copy.isAppendTime) && contents.equals(copy.contents);
    }
}
