package io.cleave.client.internal.append;

import io.cleave.client.internal.append.Outbox.Lane;
import io.cleave.client.internal.transport.CarrierLanes;
import io.cleave.client.internal.transport.Transport;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's outboxes. A connection is answered in order, so appends that may wait for long have other connections than those that needn't. */
final class Outboxes {
    private final Transport transport;
    private final long clientSeed;
    private final Int2ObjectMap<Outbox> ordinary = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Outbox> scouting = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<Outbox> quiet = new Int2ObjectOpenHashMap<>();
    private final Int2ObjectMap<CarrierLanes<Outbox>> carriers = new Int2ObjectOpenHashMap<>();

    Outboxes(Transport transport, long clientSeed) {
        this.transport = transport;
        this.clientSeed = clientSeed;
    }

    Outbox ordinary(int node) {
        Outbox outbox = ordinary.get(node);
        return outbox != null ? outbox : open(ordinary, transport, node, Lane.ORDINARY);
    }

    @Nullable
    Outbox ordinaryIfAny(int node) {
        return ordinary.get(node);
    }

    Outbox scouting(int node) {
        Outbox outbox = scouting.get(node);
        return outbox != null ? outbox : open(scouting, transport.aside(), node, Lane.ORDINARY);
    }

    /**
     * The ordinary one, unless another partition's appends queue there. Null if the topic must change lane, and
     * first awaits the batches that it would overtake.
     */
    @Nullable
    Outbox forTopic(PartitionQueue queue) {
        Outbox usual = ordinary(queue.node);
        if (usual.wouldHoldUp(queue.hash) != queue.inQuietLane) {
            if (queue.hasAttemptUnderWay()) {
                return null;
            }
            queue.inQuietLane = !queue.inQuietLane;
        }
        Outbox outbox = queue.inQuietLane ? quiet.get(queue.node) : usual;
        return outbox != null ? outbox : open(quiet, transport.aside(), queue.node, Lane.QUIET);
    }

    Outbox forCarrier(PartitionQueue queue) {
        int node = queue.node;
        return carriers.computeIfAbsent(
                        node,
                        absent -> new CarrierLanes<>(
                                transport,
                                node,
                                lane -> new Outbox(lane, node, Lane.CARRIERS, clientSeed),
                                Outbox::isIdle))
                .outboxFor(queue.hash);
    }

    void forEachOf(int node, Consumer<Outbox> action) {
        for (Int2ObjectMap<Outbox> byNode : List.of(ordinary, scouting, quiet)) {
            if (byNode.containsKey(node)) {
                action.accept(byNode.get(node));
            }
        }
        if (carriers.containsKey(node)) {
            carriers.get(node).outboxes().forEach(action);
        }
    }

    private Outbox open(Int2ObjectMap<Outbox> byNode, Transport over, int node, Lane lane) {
        Outbox outbox = new Outbox(over, node, lane, clientSeed);
        byNode.put(node, outbox);
        return outbox;
    }
}
