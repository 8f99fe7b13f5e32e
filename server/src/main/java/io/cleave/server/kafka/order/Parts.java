package io.cleave.server.kafka.order;

import java.util.List;

/** Divides long news among messages. */
final class Parts {
    static final int MAX_TOLD = 4096;

    private Parts() {}

    static int messagesFor(int items) {
        return (items + MAX_TOLD - 1) / MAX_TOLD;
    }

    static <T> List<T> part(List<T> all, int index) {
        return List.copyOf(
                all.subList(Math.min(all.size(), index * MAX_TOLD), Math.min(all.size(), (index + 1) * MAX_TOLD)));
    }
}
