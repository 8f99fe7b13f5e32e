package io.cleave.core.group;

import io.cleave.core.group.GroupRequest.Sender;
import java.util.Collection;
import java.util.List;

/** What the rest of a group needs from the protocol that its members speak. */
interface Membership {
    /** The fence: whether the sender is a member that may commit these offsets. */
    GroupError checkCommitter(Sender sender, Collection<OffsetKey> keys);

    /** Whether members have been given another life of the topic than the one that its name was found to have. */
    default boolean readsAnotherLife(OffsetKey key, CommittedOffset offset) {
        return false;
    }

    /** A tool may name a static member without its member id. */
    List<GroupError> leave(List<Sender> leavers);

    void tick();

    /** Gives every member what is left of its timeout. */
    void restartTimers();
}
