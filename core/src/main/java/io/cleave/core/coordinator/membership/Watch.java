package io.cleave.core.coordinator.membership;

import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import org.jspecify.annotations.Nullable;

/** What the {@link FailureDetector} knows of one live incarnation. */
final class Watch {
    static final long NEVER = Long.MIN_VALUE / 2;

    final Incarnation incarnation;
    final String machine;
    final Address peer;

    /** Its zone if the cluster could do without that, and otherwise its machine. */
    String domain = "";

    long heardAt;
    long logWorkedAt;
    long writableAt = NEVER;
    long restartedAt = NEVER;
    long vanishedAt = NEVER;
    long cutFromStoreAt = NEVER;
    boolean leaving;

    @Nullable
    Heartbeat last;

    Watch(Member member, long now) {
        incarnation = member.incarnation();
        machine = member.info().machine();
        peer = member.info().peer();
        heardAt = now;
        logWorkedAt = now;
    }
}
