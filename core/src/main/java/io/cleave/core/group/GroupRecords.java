package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.ChangeRecord;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** A group's records of changes: one for each member, which goes with it, and one for all other clients. */
final class GroupRecords {
    /** In place of a member's id. */
    static final String OTHERS = "";

    private final Map<String, ChangeRecord> byMember = new LinkedHashMap<>(2);
    private int heapBytes;

    void read(ByteReader in) {
        for (int left = in.count(); left > 0; left--) {
            put(in.string(), ChangeRecord.read(in));
        }
    }

    void writeTo(ByteWriter out) {
        out.varint(byMember.size());
        byMember.forEach((member, record) -> record.writeTo(out.string(member)));
    }

    boolean isEmpty() {
        return byMember.isEmpty();
    }

    int heapBytes() {
        return heapBytes;
    }

    @Nullable
    ChangeRecord of(String memberId) {
        return byMember.get(memberId);
    }

    /** Brought up to now. A new one isn't kept until it is {@link #put}. */
    ChangeRecord advanced(String memberId, long adoptedAtNanos, long nowNanos) {
        ChangeRecord kept = byMember.get(memberId);
        ChangeRecord record = kept == null ? new ChangeRecord() : kept;
        int before = record.heapBytes();
        record.advance(adoptedAtNanos, nowNanos);
        heapBytes += record.heapBytes() - before;
        return record;
    }

    void advance(long adoptedAtNanos, long nowNanos) {
        byMember.values().forEach(record -> record.advance(adoptedAtNanos, nowNanos));
        byMember.values().removeIf(ChangeRecord::isEmpty);
        heapBytes = byMember.values().stream().mapToInt(ChangeRecord::heapBytes).sum();
    }

    void put(String memberId, ChangeRecord record) {
        ChangeRecord earlier = byMember.put(memberId, record);
        heapBytes += record.heapBytes() - (earlier == null ? 0 : earlier.heapBytes());
    }

    void add(GroupChange.Note note) {
        ChangeRecord kept = byMember.get(note.memberId());
        ChangeRecord record = kept == null ? new ChangeRecord() : kept;
        put(note.memberId(), record);
        int before = record.heapBytes();
        record.add(note.entry(), Math.max(ChangeRecord.FEW_ENTRIES, note.maxEntries()));
        heapBytes += record.heapBytes() - before;
    }

    /** A static member's record stays with its instance. */
    void rename(String earlierId, String newId) {
        ChangeRecord record = byMember.remove(earlierId);
        if (record != null) {
            byMember.put(newId, record);
        }
    }

    void remove(String memberId) {
        ChangeRecord record = byMember.remove(memberId);
        heapBytes -= record == null ? 0 : record.heapBytes();
    }
}
