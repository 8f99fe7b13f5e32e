package io.cleave.core.node.carry;

import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.topic.KeyedParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;

/** Divides arriving batches by key, in their order. That is done off the node's thread, since it may mean inflating them. */
final class Divider {
    private static final long HEAP_BYTES_PER_TASK = 1 << 20;
    private static final int MAX_BATCHES_PER_TASK = 256;

    private final NodeEnvironment environment;
    private final Deque<Arrival> waiting = new ArrayDeque<>();
    private boolean isBusy;

    Divider(NodeEnvironment environment) {
        this.environment = environment;
    }

    void add(Arrival arrival) {
        waiting.add(arrival);
    }

    /** @param hasRoom whether the parts that the node holds already leave memory for more */
    void step(boolean hasRoom) {
        while (!isBusy && !waiting.isEmpty() && waiting.element().isDecided()) {
            waiting.remove();
        }
        if (isBusy || !hasRoom || waiting.isEmpty()) {
            return;
        }
        isBusy = true;
        List<Arrival> offered = waiting.stream().limit(MAX_BATCHES_PER_TASK).toList();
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
                divided.forEach(parts -> waiting.remove().parts = parts);
            });
        });
    }
}
