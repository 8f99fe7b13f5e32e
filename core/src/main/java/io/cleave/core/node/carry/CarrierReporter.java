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
import org.jspecify.annotations.Nullable;

/** Keeps the table's {@link ReservedNames} up with the carriers whose partitions 0 are served here. */
final class CarrierReporter {
    private static final long INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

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
            tell(topic.name(), partitionsOf(topic), topic);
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
            int noted = entry.notes().carrierPartitions();
            if (noted != 0 && state.serves(hash)) {
                Topic topic = state.topics.get(hash);
                int partitions = topic == null ? noted : partitionsOf(topic);
                tell(
                        entry.prefix(),
                        partitions == Family.Notes.DELETED && ReservedNames.areScarce(state.table()) ? 0 : partitions,
                        topic);
            }
        }
    }

    private static int partitionsOf(Topic first) {
        if (first.isDeleted() || first.partitioning().deleting()) {
            return Family.Notes.DELETED;
        }
        return first.settings().isCarrier() ? first.partitioning().target() : 0;
    }

    private void tell(String carrier, int partitions, @Nullable Topic first) {
        var news = new Control.CarrierNews(
                carrier, partitions, first == null ? 0 : first.settings().retentionMsForMembers());
        if (ReservedNames.isNews(news, state.table())) {
            network.send(state.table().leader().peer(), news);
        }
    }
}
