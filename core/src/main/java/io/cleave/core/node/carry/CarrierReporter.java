package io.cleave.core.node.carry;

import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.node.state.OwnerState;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Family;
import io.cleave.core.topic.Topic;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;

/** Keeps the table's {@link ReservedNames} up with the carriers whose partitions 0 are served here. */
final class CarrierReporter {
    private static final long INTERVAL_NANOS = Duration.ofMillis(500).toNanos();

    private final OwnerState state;
    private final Network network;

    /** Since the last interval began. */
    private final Set<String> seen = new HashSet<>();

    private long dueAtNanos = Long.MIN_VALUE;

    CarrierReporter(OwnerState state, Network network) {
        this.state = state;
        this.network = network;
    }

    /** For a carrier's partition that is served here. */
    void lookAt(Topic topic) {
        if (topic.partition() == 0 && seen.add(topic.name())) {
            tell(topic.name(), true);
        }
    }

    /** A name that has neither a topic nor a tombstone may have been lost, and stays reserved. */
    void step(long nowNanos) {
        if (nowNanos < dueAtNanos) {
            return;
        }
        dueAtNanos = nowNanos + INTERVAL_NANOS;
        seen.clear();
        for (Family entry : state.table().familyEntries()) {
            long hash = TopicNames.hash(entry.prefix());
            Topic topic = entry.notes().hasCarrier() && state.serves(hash) ? state.topics.get(hash) : null;
            if (topic != null
                    && (topic.isDeleted()
                            ? ReservedNames.areScarce(state.table())
                            : !topic.settings().isCarrier())) {
                tell(entry.prefix(), false);
            }
        }
    }

    private void tell(String carrier, boolean exists) {
        if (ReservedNames.isNews(carrier, exists, state.table())) {
            network.send(state.table().leader().peer(), new Control.CarrierNews(carrier, exists));
        }
    }
}
