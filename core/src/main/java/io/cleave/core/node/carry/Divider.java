package io.cleave.core.node.carry;

import io.cleave.core.node.courier.HeapShares;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.topic.KeyedParts;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Divides each carrier's arriving batches by key, in their order. Large and compressed ones are divided off the node's thread. */
final class Divider {
    private static final long HEAP_BYTES_PER_TASK = 1 << 20;
    private static final int MAX_BATCHES_PER_TASK = 256;

    /** A full batch of Java's producer. Dividing it here takes less time than the carrier's other batches would wait for another thread. */
    private static final int SMALL_BYTES = 16 << 10;

    private final NodeEnvironment environment;

    /** By carrier, in the order of their turns. */
    private final Map<String, Deque<Arrival>> waiting = new LinkedHashMap<>();

    private boolean isBusy;

    Divider(NodeEnvironment environment) {
        this.environment = environment;
    }

    /** @param heap counts the parts that the node held at its last step */
    void add(Arrival arrival, HeapShares heap) {
        ByteBuffer batch = arrival.append.batch();
        if (arrival.bytes <= SMALL_BYTES
                && !waiting.containsKey(arrival.carrier)
                && !arrival.isDecided()
                && !environment.batches().isCompressed(batch)
                && heap.hasRoomFor(arrival.carrier)) {
            arrival.parts = environment.batches().divide(batch, arrival.carrier);
            heap.add(arrival.carrier, arrival.parts.heapBytes());
            return;
        }
        waiting.computeIfAbsent(arrival.carrier, absent -> new ArrayDeque<>()).add(arrival);
    }

    /** @param heap counts the parts that the node holds already */
    void step(HeapShares heap) {
        if (isBusy || waiting.isEmpty()) {
            return;
        }
        List<Arrival> offered = new ArrayList<>();
        waiting.forEach((carrier, arrivals) -> {
            while (!arrivals.isEmpty() && arrivals.element().isDecided()) {
                arrivals.remove();
            }
            if (heap.hasRoomFor(carrier)) {
                arrivals.stream()
                        .takeWhile(arrival -> !arrival.isDecided())
                        .limit(MAX_BATCHES_PER_TASK - offered.size())
                        .forEach(offered::add);
            }
        });
        waiting.values().removeIf(Deque::isEmpty);
        if (!offered.isEmpty()) {
            divideFirstOf(offered);
        }
    }

    private void divideFirstOf(List<Arrival> offered) {
        isBusy = true;
        environment.background().execute(() -> {
            List<KeyedParts> divided = new ArrayList<>();
            for (long bytes = 0; bytes < HEAP_BYTES_PER_TASK && divided.size() < offered.size(); ) {
                Arrival next = offered.get(divided.size());
                KeyedParts parts = environment.batches().divide(next.append.batch(), next.carrier);
                divided.add(parts);
                bytes += parts.heapBytes();
            }
            environment.mailbox().execute(() -> {
                isBusy = false;
                for (int i = 0; i < divided.size(); i++) {
                    endTurn(offered.get(i).carrier, divided.get(i));
                }
            });
        });
    }

    private void endTurn(String carrier, KeyedParts partsOfOldest) {
        Deque<Arrival> arrivals = Objects.requireNonNull(waiting.remove(carrier));
        arrivals.remove().parts = partsOfOldest;
        if (!arrivals.isEmpty()) {
            waiting.put(carrier, arrivals);
        }
    }
}
