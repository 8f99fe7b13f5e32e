package io.cleave.core.node.state;

import io.cleave.core.ring.PartitionRef;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** The members here that may have records for one partition of a feed, in the order of their turns. */
public final class UnfedQueue {
    /** A place counts as so many bytes of records, which bounds the queue's memory too. */
    private static final int BYTES_PER_PLACE = 512;

    /** One member's. */
    public static final class Place {
        public final long hash;
        public final long sinceNanos;

        /** It has been unreadable, and sits out until then. */
        public long restsUntilNanos = Long.MIN_VALUE;

        private long bytes;

        private Place(long hash, long sinceNanos) {
            this.hash = hash;
            this.sinceNanos = sinceNanos;
        }
    }

    public final PartitionRef feed;

    private final Map<Long, Place> places = new LinkedHashMap<>();
    private final LongConsumer backlogGrows;
    private boolean feedIsMissing;

    UnfedQueue(PartitionRef feed, LongConsumer backlogGrows) {
        this.feed = feed;
        this.backlogGrows = backlogGrows;
    }

    public Collection<Place> places() {
        return places.values();
    }

    boolean has(long hash) {
        return places.containsKey(hash);
    }

    /** A member that has a place keeps it. */
    public Place add(long hash, long appendedBytes, long nowNanos) {
        Place place = places.get(hash);
        if (place == null) {
            place = new Place(hash, nowNanos);
            places.put(hash, place);
            backlogGrows.accept(BYTES_PER_PLACE);
        }
        place.bytes += appendedBytes;
        backlogGrows.accept(appendedBytes);
        return place;
    }

    /** Returns how many appended bytes it stood for. */
    public long remove(Place place) {
        places.remove(place.hash);
        backlogGrows.accept(-BYTES_PER_PLACE - place.bytes);
        return place.bytes;
    }

    public boolean feedIsMissing() {
        return feedIsMissing;
    }

    /** Nothing is queued or waits for a feed that is missing. */
    public void setFeedIsMissing(boolean isMissing) {
        feedIsMissing = isMissing;
        if (isMissing) {
            List.copyOf(places()).forEach(this::remove);
        }
    }
}
