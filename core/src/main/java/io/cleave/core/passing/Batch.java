package io.cleave.core.passing;

import io.cleave.core.table.RecentMoves.Move;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import org.jspecify.annotations.Nullable;

/** One batch of a request. They sort as their client sent them. */
final class Batch implements Comparable<Batch> {
    final Request request;
    private final int place;

    /** Whether its sequence number has shown that an earlier batch is missing, and whether the former owners have been asked for that. */
    boolean followsAGap;

    boolean hasAwaitedFormers;

    /** Whether it is known to be older than all that they have left. */
    boolean isAheadOfFormers;

    private @Nullable Place cameTo;

    Batch(Request request, int place) {
        this.request = request;
        this.place = place;
    }

    Append append() {
        return request.appends.get(place);
    }

    /** How things stood when it came. If its client may have heard of a cutover before this node, it is how they stood after that. */
    Place cameTo(Places now) {
        if (cameTo == null) {
            cameTo = request.places.of(append().hash());
        }
        if (!cameTo.hasBeenMine() || cameTo.isExpected()) {
            Place present = now.of(append().hash());
            Move arrival = present.arrival();
            boolean wasEarly =
                    arrival != null && arrival.atNanos() - request.arrivedAtNanos < Emptyings.GRACE.toNanos();
            cameTo = wasEarly || !cameTo.hasBeenMine() ? present : cameTo;
        }
        return cameTo;
    }

    /** Whether it came in a tenure of this node that began before that epoch. */
    boolean cameBefore(long epoch, Places now) {
        Place place = cameTo(now);
        return place.hasBeenMine()
                && (place.arrival() == null || place.arrival().epoch() < epoch);
    }

    /** By default it is when the producer was given its last record. */
    long time() {
        return append().maxTimestamp();
    }

    boolean isPlain() {
        return append().producer() == Append.NO_PRODUCER;
    }

    void finish(Appended result) {
        request.finish(place, result);
    }

    @Override
    public int compareTo(Batch other) {
        return request.number == other.request.number
                ? Integer.compare(place, other.place)
                : Long.compare(request.number, other.request.number);
    }
}
