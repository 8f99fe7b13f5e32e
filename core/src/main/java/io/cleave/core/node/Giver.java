package io.cleave.core.node;

import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.protocol.Gossip;
import io.cleave.core.protocol.Handover;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Child;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Split;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** Answers pulls. It keeps nothing about a copy, so its heir can answer the next pull just as well. */
final class Giver {
    /** Its buffers then stay below 256 KB, from where on an allocation can stall the node's thread under ZGC. */
    private static final int USUAL_CHUNK_BYTES = 160 << 10;

    /** A taker whose round trips are slow asks for more topics, and then such a stall hardly matters. */
    private static final int BYTES_PER_TOPIC_ASKED = 80;

    private static final int MAX_CHUNK_BYTES = 1 << 20;

    private record Asked(Address from, Handover.Pull pull) {}

    private final Estate estate;
    private final Surroundings world;

    /** By partition: pulls made on a table that we haven't seen yet. */
    private final Map<Long, Asked> early = new TreeMap<>();

    /** Pulls whose answers wait for the log. Their resends are ignored, so a stalled log piles up no chunks. */
    private final Set<Long> answering = new HashSet<>();

    Giver(Estate estate, Surroundings world) {
        this.estate = estate;
        this.world = world;
    }

    void receive(Address from, Handover.Pull pull) {
        if (pull.tableVersion() > estate.table().version()) {
            early.put(pull.partition(), new Asked(from, pull));
            world.network().send(from, new Gossip.Behind(estate.table().version()));
            return;
        }
        Holding holding = estate.holdingOf(pull.range().first());
        if (holding == null || !isAuthorised(pull, holding) || !answering.add(pull.id())) {
            return;
        }
        if (pull.seal()) {
            holding.seal();
            // Live readers get the last records first, so the taker needn't fetch those from our log.
            HashRange range = holding.partition().range();
            estate.log.afterDurable(() -> world.watcher().left(range));
        }
        Handover.Chunk chunk = gather(pull);
        // Only durable metadata may leave: an heir would never hear of the rest, and would reuse its offsets.
        estate.log.afterDurable(() -> answer(from, pull, chunk));
    }

    void tableChanged() {
        for (Asked asked : List.copyOf(early.values())) {
            if (asked.pull().tableVersion() <= estate.table().version()) {
                early.remove(asked.pull().partition());
                receive(asked.from(), asked.pull());
            }
        }
    }

    private boolean isAuthorised(Handover.Pull pull, Holding holding) {
        Partition partition = holding.partition();
        if (partition.id() == pull.partition()) {
            return partition.isGivenBy(estate.self) && partition.owner().equals(pull.taker());
        }
        for (Split split : estate.table().splits()) {
            for (Child child : split.children()) {
                if (child.partition() == pull.partition() && split.phase() == Phase.INTENT) {
                    return split.parent() == partition.id() && holding.isServing() && !pull.seal();
                }
            }
        }
        return false;
    }

    private Handover.Chunk gather(Handover.Pull pull) {
        ByteWriter out = new ByteWriter(16 << 10);
        int[] count = {0};
        long room = Math.max(USUAL_CHUNK_BYTES, Math.min(MAX_CHUNK_BYTES, (long) pull.limit() * BYTES_PER_TOPIC_ASKED));
        long through = estate.topics.scanWhole(pull.range(), pull.since(), (topic, stamp) -> {
            topic.writeTo(out, stamp);
            return ++count[0] < pull.limit() && out.size() < room;
        });
        return new Handover.Chunk(pull.id(), through, estate.log.stamp(), count[0], out.toBytes());
    }

    private void answer(Address to, Handover.Pull pull, Handover.Chunk chunk) {
        answering.remove(pull.id());
        world.network().send(to, chunk);
        if (pull.since() == 0) {
            world.events()
                    .accept("first-copy partition=" + pull.partition() + " range="
                            + new HashRange(pull.range().first(), chunk.through()) + " topics=" + chunk.count());
        }
    }
}
