package io.cleave.server.kafka.order;

import io.cleave.core.protocol.Directory;
import java.util.List;

/** Divides long news among messages. */
final class Parts {
    static final int MAX_TOLD = 4096;

    private Parts() {}

    static int messagesFor(int items) {
        return (items + MAX_TOLD - 1) / MAX_TOLD;
    }

    static Directory.Edited edited(Subjects all, long source, int index) {
        return new Directory.Edited(part(all.settings, index), part(all.edits, index), part(all.others, index), source);
    }

    static <T> List<T> part(List<T> all, int index) {
        return List.copyOf(
                all.subList(Math.min(all.size(), index * MAX_TOLD), Math.min(all.size(), (index + 1) * MAX_TOLD)));
    }
}
