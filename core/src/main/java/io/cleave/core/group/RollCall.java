package io.cleave.core.group;

import io.cleave.core.group.GroupChange.Absent;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Stores how long a new coordinator has waited for each member that it hasn't heard from, so that the next one waits only for the
 * rest of that member's session. Otherwise a group that keeps moving would never lose a dead member.
 *
 * <p>After one move that is noted only for members that are overdue. A coordinator that finds its predecessor's roll call unfinished
 * may have as little time itself, and notes every silence from the start.
 */
final class RollCall {
    /** Longer than clients' usual time between heartbeats, so one move of a healthy group stores nothing for its members. */
    private static final int FIRST_NOTE_MS = 4000;

    private static final int BETWEEN_NOTES_MS = 1000;
    private static final int BETWEEN_EARLY_NOTES_MS = 100;

    /** No member has this id. It is absent while a roll call is unfinished. */
    private static final String ANYBODY = "";

    private final GroupEditor editor;

    /** By member: when its silence would have begun, had the group been served without a break. */
    private final Map<String, Long> silentSinceNanos = new LinkedHashMap<>();

    private final boolean followsUnfinished;
    private long beganAtNanos;

    RollCall(GroupEditor editor) {
        this.editor = editor;
        followsUnfinished = isUnfinished();
    }

    /** Nobody could be heard until now. */
    void begin() {
        beganAtNanos = editor.nowNanos;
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
        if (silentSinceNanos.isEmpty() == isUnfinished() && editor.room.onDisk()) {
            editor.apply(new Absent(ANYBODY, silentSinceNanos.isEmpty() ? 0 : 1));
        }
        boolean isEarly = followsUnfinished && editor.nanosIn(-FIRST_NOTE_MS) - beganAtNanos < 0;
        silentSinceNanos.forEach((id, since) -> {
            int millis = (int) Math.min(Integer.MAX_VALUE, TimeUnit.NANOSECONDS.toMillis(editor.nowNanos - since));
            int unnoted = millis - absences().millisOf(id);
            boolean isDue = isEarly
                    ? unnoted >= BETWEEN_EARLY_NOTES_MS
                    : millis >= FIRST_NOTE_MS && unnoted >= BETWEEN_NOTES_MS;
            if (isDue && editor.room.onDisk() && absences().hasRoomFor(id)) {
                editor.apply(new Absent(id, millis));
            }
        });
    }

    private boolean isUnfinished() {
        return absences().millisOf(ANYBODY) > 0;
    }

    private Absences absences() {
        return editor.group.absences();
    }
}
