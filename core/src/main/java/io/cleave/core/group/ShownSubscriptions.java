package io.cleave.core.group;

import io.cleave.core.group.GroupChange.Subscribe;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The subscriptions that a group's description shows after a change of owner. No rebalance depends on them, so they take only the room that the
 * group's members and offsets leave.
 */
public final class ShownSubscriptions {
    /** A group may have a hundred subscriptions of a megabyte, and those aren't shown. */
    public static final int MAX_BYTES_EACH = 4096;

    private static final int BYTES_BESIDE_EACH = 8;
    private static final int HEAP_BYTES_BESIDE_EACH = 160;

    /** Most groups have no members. */
    private Map<String, Subscribe> byMember = Map.of();

    private int bytes;

    /** For a member of a group whose protocol has been chosen. */
    static void update(GroupEditor editor, String memberId, Bytes subscription) {
        ShownSubscriptions shown = editor.group.shown();
        Bytes before = shown.of(memberId);
        boolean fits = subscription.size() <= MAX_BYTES_EACH
                && editor.room.forDetails()
                && editor.group.storedBytes() + shown.bytes + subscription.size() - before.size()
                        <= Group.FULL_BYTES / 2;
        Bytes after = fits ? subscription : Bytes.EMPTY;
        if (!subscription.equals(before) && !after.equals(before)) {
            editor.apply(new Subscribe(memberId, after));
        }
    }

    Bytes of(String memberId) {
        Subscribe known = byMember.get(memberId);
        return known == null ? Bytes.EMPTY : known.subscription();
    }

    void put(Subscribe change) {
        remove(change.memberId());
        if (change.subscription().size() > 0) {
            byMember = byMember.isEmpty() ? new LinkedHashMap<>() : byMember;
            byMember.put(change.memberId(), change);
            bytes += bytesOf(change);
        }
    }

    void remove(String memberId) {
        Subscribe removed = byMember.isEmpty() ? null : byMember.remove(memberId);
        bytes -= removed == null ? 0 : bytesOf(removed);
    }

    /** All of them, or none if the group has since grown into their room. */
    Collection<Subscribe> within(int roomBytes) {
        return bytes <= roomBytes ? byMember.values() : List.of();
    }

    int heapBytes() {
        return bytes + byMember.size() * HEAP_BYTES_BESIDE_EACH;
    }

    private static int bytesOf(Subscribe change) {
        return BYTES_BESIDE_EACH
                + change.memberId().getBytes(StandardCharsets.UTF_8).length
                + change.subscription().size();
    }
}
