package io.cleave.server.kafka.order;

import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * What one node knows of the changes that clients have asked of any node. A client that gives a change up repeats it over
 * another connection. The first attempt is harmless after that, until the setting is edited again or the topic is deleted.
 * Not thread-safe.
 */
final class Repeats {
    private static final int MAX_KEYS = 1 << 16;

    /** A point in this node's life: how many connections had begun by then, and the time, which is for gateways' clients. */
    record Moment(long connections, long nanos) {}

    /**
     * The connection that a request came on.
     *
     * @param source an id of the client's own connection, which may be to a gateway
     * @param guestBeganAt when that began if it is to a gateway, and otherwise 0
     */
    record Origin(long connection, long source, long guestBeganAt) {
        boolean predates(@Nullable Moment moment) {
            return moment != null
                    && (connection <= moment.connections() || (guestBeganAt != 0 && guestBeganAt < moment.nanos()));
        }
    }

    /** When a change was last asked for, and when it last was over any other connection than that. */
    private record Asked(long source, Moment last, @Nullable Moment lastByOthers) {
        @Nullable
        Moment lastApartFrom(long connection) {
            return connection == source ? lastByOthers : last;
        }
    }

    private final Recent<Asked> asked = new Recent<>();

    /** For an edit, what was known of it when another one last followed it. */
    private final Recent<Asked> superseded = new Recent<>();

    /** For each setting of a topic, its last edit, if that was asked of another node. */
    private final Recent<Long> editsElsewhere = new Recent<>();

    private final Recent<Moment> deletions = new Recent<>();

    void asked(long change, long source, Moment now) {
        Asked earlier = asked.get(change);
        asked.put(change, new Asked(source, now, earlier == null ? null : earlier.lastApartFrom(source)));
    }

    void edited(long setting, long edit, boolean isElsewhere) {
        Long earlier = editsElsewhere.get(setting);
        if (earlier != null && earlier != edit) {
            editsElsewhere.remove(setting);
            Asked known = asked.get(earlier);
            if (known != null) {
                superseded.put(earlier, known);
            }
        }
        if (isElsewhere) {
            editsElsewhere.put(setting, edit);
        }
    }

    void deleted(long topic, Moment now) {
        deletions.put(topic, now);
    }

    boolean wasRepeated(long change, Origin origin) {
        return isRepeat(asked.get(change), origin);
    }

    boolean wasRepeatedAndSuperseded(long change, Origin origin) {
        return isRepeat(superseded.get(change), origin);
    }

    boolean wasDeleted(long topic, Origin origin) {
        return origin.predates(deletions.get(topic));
    }

    private static boolean isRepeat(@Nullable Asked known, Origin origin) {
        return known != null && origin.predates(known.lastApartFrom(origin.source()));
    }

    /** Forgets what was least recently put. */
    private static final class Recent<V> {
        private final Long2ObjectLinkedOpenHashMap<V> map = new Long2ObjectLinkedOpenHashMap<>();

        /** Clients choose what is hashed, and mustn't be able to choose the keys' places in the map. */
        private final long scatter = ThreadLocalRandom.current().nextLong() | 1;

        @Nullable
        V get(long key) {
            return map.get(key * scatter);
        }

        void put(long key, V value) {
            map.putAndMoveToLast(key * scatter, value);
            if (map.size() > MAX_KEYS) {
                map.removeFirst();
            }
        }

        void remove(long key) {
            map.remove(key * scatter);
        }
    }
}
