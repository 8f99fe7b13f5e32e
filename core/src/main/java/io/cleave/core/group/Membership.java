package io.cleave.core.group;

import io.cleave.core.group.GroupRequest.Sender;
import java.util.Collection;
import java.util.List;

/** What the rest of a group needs from the protocol that its members speak. */
interface Membership {
    /** The fence: whether the sender is a member that may commit these offsets. */
    GroupError checkCommitter(Sender sender, Collection<OffsetKey> keys);

    /** A tool may name a static member without its member id. */
    List<GroupError> leave(List<Sender> leavers);

    void tick();

    /** Gives every member its full timeout. */
    void restartTimers();
}
