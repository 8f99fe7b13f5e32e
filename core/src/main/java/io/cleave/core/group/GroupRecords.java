package io.cleave.core.group;

import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.ordering.ChangeRecord;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A group's records of changes: one for each member, which goes with it, and one for all other clients. */
final class GroupRecords {
    /** In place of a member's id. */
    static final String OTHERS = "";

    /** With these, the records of the most members take 430 KB at most. */
    private static final int ENTRIES_OF_AN_ABRIDGED_MEMBER = 2;

    /** Every member's id ends in a UUID, and so is longer. */
    private static final int MAX_ALIAS_LENGTH = 16;

    private final Map<String, ChangeRecord> byMember = new LinkedHashMap<>(2);
    private int heapBytes;

    /** Reads either form. */
    void read(ByteReader in, Set<String> memberIds) {
        Map<String, String> idsByAlias = new HashMap<>();
        for (int left = in.count(); left > 0; left--) {
            String key = in.string();
            if (!key.equals(OTHERS) && key.length() <= MAX_ALIAS_LENGTH && idsByAlias.isEmpty()) {
                memberIds.forEach(id -> idsByAlias.put(aliasOf(id), id));
            }
            put(idsByAlias.getOrDefault(key, key), ChangeRecord.read(in));
        }
    }

    void writeTo(ByteWriter out) {
        out.varint(byMember.size());
        byMember.forEach((member, record) -> record.writeTo(out.string(member)));
    }

    /** For a group that has no room for the whole records. Members are named by a hash, and the loss of details can only cause a refusal. */
    void writeAbridgedTo(ByteWriter out, Set<String> memberIds) {
        GroupRecords abridged = new GroupRecords();
        byMember.forEach((member, record) -> {
            if (member.equals(OTHERS)) {
                abridged.put(OTHERS, record.abridged(ChangeRecord.USUAL_ENTRIES));
            } else if (memberIds.contains(member)) {
                abridged.put(aliasOf(member), record.abridged(ENTRIES_OF_AN_ABRIDGED_MEMBER));
            }
        });
        abridged.writeTo(out);
    }

    private static String aliasOf(String memberId) {
        return Long.toHexString(GroupOrdering.hashOf(memberId));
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
