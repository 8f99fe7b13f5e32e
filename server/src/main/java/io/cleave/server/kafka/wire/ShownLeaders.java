package io.cleave.server.kafka.wire;

import io.cleave.core.ring.HashRange;
import io.cleave.core.table.NodeInfo;
import java.util.List;
import java.util.Optional;

/**
 * Where an answer to Metadata doesn't simply name the owners.
 *
 * @param home is shown as the leader of every partition, even of one that has no owner just now
 * @param withheld routes that touch these ranges are shown without a leader
 */
public record ShownLeaders(Optional<NodeInfo> home, List<HashRange> withheld) {
    public static final ShownLeaders OWNERS = new ShownLeaders(Optional.empty(), List.of());
}
