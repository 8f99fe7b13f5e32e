package io.cleave.core.group;

import io.cleave.core.group.GroupChange.Absent;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.Map;

/** For how long earlier coordinators have waited for the members that haven't been heard from since. See {@link RollCall}. */
final class Absences {
    /** They lie beyond the group's own limit. Further members are noted once these have gone. */
    private static final int MAX_BYTES = 64 << 10;

    private static final int BYTES_BESIDE_EACH = 8;
    private static final int HEAP_BYTES_BESIDE_EACH = 128;

    /** Most groups have none. */
    private Map<String, Absent> byMember = Map.of();

    private int bytes;

    int millisOf(String memberId) {
        Absent known = byMember.get(memberId);
        return known == null ? 0 : known.millis();
    }

    boolean hasRoomFor(String memberId) {
        return byMember.containsKey(memberId) || bytes + bytesOf(memberId) <= MAX_BYTES;
    }

    void put(Absent change) {
        remove(change.memberId());
        if (change.millis() > 0) {
            byMember = byMember.isEmpty() ? new LinkedHashMap<>() : byMember;
            byMember.put(change.memberId(), change);
            bytes += bytesOf(change.memberId());
        }
    }

    void remove(String memberId) {
        if (!byMember.isEmpty() && byMember.remove(memberId) != null) {
            bytes -= bytesOf(memberId);
        }
    }

    Collection<Absent> asChanges() {
        return byMember.values();
    }

    int heapBytes() {
        return bytes + byMember.size() * HEAP_BYTES_BESIDE_EACH;
    }

    private static int bytesOf(String memberId) {
        return BYTES_BESIDE_EACH + memberId.getBytes(StandardCharsets.UTF_8).length;
    }
}
