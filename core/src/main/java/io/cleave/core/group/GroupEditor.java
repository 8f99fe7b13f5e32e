package io.cleave.core.group;

import io.cleave.core.group.roster.RosterChange;
import io.cleave.core.ordering.Tenure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** One group while a request or a timer is dealt with: what may be done to it now, and what has been. */
final class GroupEditor {
    final Group group;
    final List<GroupChange> changes = new ArrayList<>();
    final NewLives lives = new NewLives();
    final LastCommitters committers = new LastCommitters();
    final RollCall rollCall;

    /** False until a new group's first change. */
    boolean exists;

    boolean deleted;
    long nowNanos;

    /** When the present generation began, if that was under this coordinator. No member can have named it earlier. */
    long generationBeganAtNanos = Tenure.NEVER;

    GroupCoordinator.Room room = new GroupCoordinator.Room(false, false, 0);

    GroupEditor(Group group, boolean exists, long nowNanos) {
        this.group = group;
        this.exists = exists;
        this.nowNanos = nowNanos;
        rollCall = new RollCall(this);
    }

    void apply(GroupChange change) {
        int generation = group.phase().generation();
        if (change instanceof GroupChange.PutOffset put) {
            GroupChange.PutOffset earlier = group.offsets().get(put.key());
            if (earlier == null
                    || earlier.committed().topicLife() != put.committed().topicLife()) {
                lives.note(put.committed().topicLife(), nowNanos);
            }
        } else if (change instanceof GroupChange.RemoveOffset removal) {
            committers.forget(removal.key());
        }
        change.applyTo(group);
        changes.add(change);
        exists |= !(change instanceof GroupChange.Note);
        generationBeganAtNanos = group.phase().generation() == generation ? generationBeganAtNanos : nowNanos;
    }

    void apply(RosterChange change) {
        apply(new GroupChange.OfRoster(change));
    }

    boolean hasRoomFor(long moreBytes) {
        return moreBytes <= 0 || (room.inMemory() && group.storedBytes() + moreBytes <= Group.FULL_BYTES);
    }

    long nanosIn(long millis) {
        return nowNanos + TimeUnit.MILLISECONDS.toNanos(millis);
    }
}
