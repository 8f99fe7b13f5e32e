package io.cleave.core.group;

import io.cleave.core.group.GroupChange.Absent;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Stores how long a new coordinator has waited for each member that it hasn't heard from, so that the next one waits only for the
 * rest of that member's session. Otherwise a group that keeps moving would never lose a dead member.
 */
final class RollCall {
    /** Longer than clients' usual time between heartbeats, so a move of a healthy group stores nothing. */
    private static final int FIRST_NOTE_MS = 4000;

    private static final int BETWEEN_NOTES_MS = 1000;

    private final GroupEditor editor;

    /** By member: when its silence would have begun, had the group been served without a break. */
    private final Map<String, Long> silentSinceNanos = new LinkedHashMap<>();

    RollCall(GroupEditor editor) {
        this.editor = editor;
    }

    /** Nobody could be heard until now. */
    void begin() {
        for (GroupMember member : editor.group.members()) {
            silentSinceNanos.put(member.id(), editor.nanosIn(-absences().millisOf(member.id())));
        }
    }

    /** For a member whose timer starts again without a word from it. */
    long expiryOf(GroupMember member) {
        return editor.nanosIn(
                (long) member.client().sessionTimeoutMs() - absences().millisOf(member.id()));
    }

    /** Returns when its session ends now. */
    long heardFrom(GroupMember member) {
        if (silentSinceNanos.remove(member.id()) != null && absences().millisOf(member.id()) > 0) {
            editor.apply(new Absent(member.id(), 0));
        }
        return expiryOf(member);
    }

    void tick() {
        silentSinceNanos.keySet().removeIf(id -> editor.group.member(id) == null);
        silentSinceNanos.forEach((id, since) -> {
            int millis = (int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(editor.nowNanos - since));
            boolean isDue = millis >= FIRST_NOTE_MS && millis - absences().millisOf(id) >= BETWEEN_NOTES_MS;
            if (isDue && editor.room.onDisk() && absences().hasRoomFor(id)) {
                editor.apply(new Absent(id, millis));
            }
        });
    }

    private Absences absences() {
        return editor.group.absences();
    }
}
