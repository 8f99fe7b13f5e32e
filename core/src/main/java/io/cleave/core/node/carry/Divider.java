package io.cleave.core.node.carry;

import io.cleave.core.topic.KeyedParts;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Function;

/**
 * Divides arriving batches by key, each carrier's in their order. That is done off the node's thread, since it may mean inflating them.
 * Carriers take turns and share the memory, so one whose members are out of reach holds up no other.
 */
final class Divider {
    /** Beyond it, arriving batches stay as they came, in their requests' share of the memory. */
    static final long MAX_HEAP_BYTES = 32 << 20;

    private static final long HEAP_BYTES_PER_TASK = 1 << 20;
    private static final int MAX_BATCHES_PER_TASK = 256;

    private final Executor background;
    private final Executor mailbox;
    private final Function<Arrival, KeyedParts> divide;

    /** By carrier, in the order of their turns. */
    private final Map<String, Deque<Arrival>> waiting = new LinkedHashMap<>();

    private boolean isBusy;

    Divider(Executor background, Executor mailbox, Function<Arrival, KeyedParts> divide) {
        this.background = background;
        this.mailbox = mailbox;
        this.divide = divide;
    }

    void add(Arrival arrival) {
        waiting.computeIfAbsent(arrival.carrier, first -> new ArrayDeque<>()).add(arrival);
    }

    /** @param heldBytes by carrier, the memory of the parts that the node holds already */
    void step(Map<String, Long> heldBytes) {
        if (isBusy || waiting.isEmpty()) {
            return;
        }
        long leftBytes = MAX_HEAP_BYTES
                - heldBytes.values().stream().mapToLong(Long::longValue).sum();
        List<Arrival> offered = new ArrayList<>();
        waiting.forEach((carrier, arrivals) -> {
            while (!arrivals.isEmpty() && arrivals.element().isDecided()) {
                arrivals.remove();
            }
            if (hasRoom(heldBytes.getOrDefault(carrier, 0L), leftBytes)) {
                arrivals.stream().limit(MAX_BATCHES_PER_TASK - offered.size()).forEach(offered::add);
            }
        });
        waiting.values().removeIf(Deque::isEmpty);
        if (!offered.isEmpty()) {
            isBusy = true;
            background.execute(() -> divideSome(offered));
        }
    }

    /** A carrier may take three quarters of what the others have left. One that holds nothing may overdraw the memory, up to its size. */
    private static boolean hasRoom(long ownBytes, long leftBytes) {
        return ownBytes < 3 * leftBytes || (ownBytes == 0 && leftBytes > -MAX_HEAP_BYTES);
    }

    private void divideSome(List<Arrival> offered) {
        List<KeyedParts> divided = new ArrayList<>();
        for (long bytes = 0; bytes < HEAP_BYTES_PER_TASK && divided.size() < offered.size(); ) {
            KeyedParts parts = divide.apply(offered.get(divided.size()));
            divided.add(parts);
            bytes += parts.heapBytes();
        }
        mailbox.execute(() -> {
            isBusy = false;
            for (int i = 0; i < divided.size(); i++) {
                String carrier = offered.get(i).carrier;
                Deque<Arrival> arrivals = Objects.requireNonNull(waiting.remove(carrier));
                arrivals.remove().parts = divided.get(i);
                waiting.put(carrier, arrivals);
            }
        });
    }
}
