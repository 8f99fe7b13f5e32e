package io.cleave.server.kafka.order;

import io.cleave.core.protocol.Directory;
import java.util.List;

/**
 * Since when this node knows all that gateways' clients have changed in topics. That is its admission, unless an elder has
 * since told it everything from further back. A client's connection to a gateway can be older than that, as after a restart
 * of all nodes, and nothing then shows whether its change has been overtaken. Not thread-safe.
 */
final class Horizon {
    /** In place of a {@link Subjects.Kind}, in the last news of a welcome. The age is that of the sender's horizon. */
    static final int KIND = 100;

    private Repeats.Moment admission = new Repeats.Moment(0, 0);
    private long ofElder = Long.MAX_VALUE;

    void admitted(Repeats.Moment now) {
        admission = now;
    }

    /** Its next welcome may come before it knows of its admission, so the last one is forgotten now. */
    void evicted() {
        ofElder = Long.MAX_VALUE;
    }

    void toldBackTo(long date) {
        ofElder = Math.min(ofElder, date);
    }

    long date() {
        return Math.min(admission.nanos(), ofElder);
    }

    /** A direct client's repeats are never passed on to a newcomer. */
    boolean isAfterConnectionOf(Repeats.Origin origin) {
        return origin.connection() <= admission.connections();
    }

    boolean isAfterGuestOf(Repeats.Origin origin) {
        return origin.guestBeganAt() != 0 && origin.guestBeganAt() < date();
    }

    static Directory.News news(long date, Dates dates) {
        long asOf = System.nanoTime();
        return new Directory.Guests(List.of(new Directory.Guests.Change(KIND, 0, 0, 0, dates.of(asOf) - date)), asOf);
    }
}
