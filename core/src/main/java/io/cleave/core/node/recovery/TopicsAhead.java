package io.cleave.core.node.recovery;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.item.ItemMap;
import io.cleave.core.log.RecordKind;

/** Brings the topics of an entry's next few records into the CPU's cache, before a replay applies those. */
final class TopicsAhead {
    private final long[] hashes = new long[64];

    /** Returns how many records it has looked at, from that position on. */
    int prefetch(byte[] entry, int position, ItemMap topics) {
        ByteReader in = new ByteReader(entry, position, entry.length);
        int records = 0;
        int appends = 0;
        for (; records < hashes.length && in.remaining() > 0; records++) {
            ByteReader record = in.slice(in.int32());
            if (RecordKind.read(record) == RecordKind.APPEND) {
                hashes[appends++] = record.int64();
            }
        }
        topics.prefetch(hashes, appends);
        return records;
    }
}
