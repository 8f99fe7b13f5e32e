package io.cleave.core.node.state;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.log.OwnLog;
import io.cleave.core.log.RecordKind;
import io.cleave.core.ring.HashRange;

/**
 * Says that a log's writer serves a partition before it has written the partition's items. Until an adoption follows, the
 * range is what an earlier tenure left of it, with this log's records applied to that.
 *
 * @param epoch the partition's, which names the writer's tenure
 * @param sourceEpoch names the tenure that it continues
 * @param sourceStamp the writer had read that tenure's log up to the entry with this stamp
 * @param entry where the writer began to serve. The same record anywhere else is a reminder, in case that entry is lost
 */
public record Continuation(
        long partition, long epoch, HashRange range, long tableEpoch, long sourceEpoch, long sourceStamp, long entry) {

    public static Continuation read(ByteReader in) {
        return new Continuation(
                in.varint(),
                in.varint(),
                new HashRange(in.int64(), in.int64()),
                in.varint(),
                in.varint(),
                in.varint(),
                in.varint());
    }

    public void writeTo(OwnLog log) {
        log.begin(RecordKind.CONTINUE)
                .varint(partition)
                .varint(epoch)
                .int64(range.first())
                .int64(range.last())
                .varint(tableEpoch)
                .varint(sourceEpoch)
                .varint(sourceStamp)
                .varint(entry);
        log.end();
    }

    public Transfer.Adoption adoption() {
        return new Transfer.Adoption(partition, sourceEpoch, sourceStamp);
    }
}
