package io.cleave.core.coordinator;

import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import java.util.List;

/** What a scripted node has been told. */
class Orders {
    List<Integer> toldSlow = List.of();
    long toldVersion;
    long toldTimeoutMs;
    List<HashRange> warnedOf = List.of();
    int warnings;
    Incarnation following = Incarnation.NONE;

    void note(Message message) {
        if (message instanceof Control.LookAt lookAt) {
            toldSlow = lookAt.slowNodes();
            toldVersion = lookAt.version();
            toldTimeoutMs = lookAt.nodeTimeoutMs();
        } else if (message instanceof Gossip.Commits sent) {
            sent.commits().forEach(commit -> toldVersion = commit.version());
        } else if (message instanceof Control.Suspected warning) {
            warnedOf = warning.ranges();
            warnings++;
        } else if (message instanceof Control.Follow follow) {
            following = follow.writer();
        }
    }
}
