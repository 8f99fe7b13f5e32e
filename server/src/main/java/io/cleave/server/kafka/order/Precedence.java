package io.cleave.server.kafka.order;

import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ChangeClaim;
import io.cleave.server.kafka.wire.KafkaRequest;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/**
 * Orders the changes that reach one node or gateway by the age of their connections, which is all that is known of a stock
 * client's request. A client that gives a request up goes on over a new connection, here or elsewhere. So a change is late if
 *
 * <ul>
 *   <li>the same client has since asked, over a younger connection, for a change to the same thing;
 *   <li>it is an edit that the same client has also asked of another node, and the setting has been edited again since this
 *       connection began; or
 *   <li>since its connection began, this node has been evicted, or has given away what the change is about.
 * </ul>
 *
 * <p>A gateway may open its connection long after its client's, so it also says how old that one is. That age only ever
 * adds a refusal, and is compared with no limit. Thread-safe.
 */
public final class Precedence {
    private static final int MAX_KEYS = 1 << 16;
    private static final int MAX_HAND_OVERS = 1024;
    private static final int MAX_EDITS_TOLD = 4096;
    private static final long MAX_AGE_NANOS = 1L << 61;
    private static final String OVERTAKEN = "its client has since changed the same thing over another connection";
    private static final String EVICTED =
            "this node has been evicted since the connection began, so its change may be an old one";
    private static final String MOVED = "what it changes has been at another node since the connection began";

    /** @param connections how many had begun when this node stopped serving the range */
    private record Loss(HashRange range, long connections, long ringVersion) {}

    /** The youngest connection that has asked for a change to each subject. The least recently asked for comes first. */
    private final Long2LongLinkedOpenHashMap youngest = new Long2LongLinkedOpenHashMap();

    /** The same for the connections of gateways' clients, by when they began. */
    private final Long2LongLinkedOpenHashMap youngestGuest = new Long2LongLinkedOpenHashMap();

    /** By their ids. Each is worked out once, so that it is the same on all of a gateway's connections. */
    private final Long2LongLinkedOpenHashMap guestsBeganAt = new Long2LongLinkedOpenHashMap();

    /** So long ago that every connection began at a positive time. */
    private final long originNanos = System.nanoTime() - MAX_AGE_NANOS - 1;

    /** Clients choose what is hashed, and mustn't be able to choose the keys' places in the map. */
    private final long scatter = ThreadLocalRandom.current().nextLong() | 1;

    /** For each setting of a topic, its last edit, if that was asked of another node. */
    private final Long2LongLinkedOpenHashMap editsElsewhere = new Long2LongLinkedOpenHashMap();

    private final Consumer<Directory.Edited> otherNodes;
    private final Deque<Loss> handOvers = new ArrayDeque<>();
    private Loss eviction = new Loss(HashRange.ALL, 0, 0);
    private long connections;

    /** @param otherNodes told of each edit, without waiting. A node that can't be told is soon evicted. */
    public Precedence(Consumer<Directory.Edited> otherNodes) {
        this.otherNodes = otherNodes;
    }

    /** Call it before the client has had any answer. */
    public synchronized Sender connected() {
        return new Sender(++connections);
    }

    public synchronized void evicted(long ringVersion) {
        eviction = new Loss(HashRange.ALL, connections, ringVersion);
        handOvers.clear();
    }

    public synchronized void gaveAway(HashRange range, long ringVersion) {
        handOvers.addFirst(new Loss(range, connections, ringVersion));
        if (handOvers.size() > MAX_HAND_OVERS) {
            handOvers.removeLast();
        }
    }

    /** Another node was asked for these edits. */
    public synchronized void heard(Directory.Edited edited) {
        for (int i = 0; i < Math.min(edited.settings().size(), edited.edits().size()); i++) {
            supersede(edited.settings().get(i), edited.edits().get(i));
            put(editsElsewhere, edited.settings().get(i), edited.edits().get(i));
        }
    }

    private synchronized long beginningOf(ByteBuffer guestConnection) {
        long id = guestConnection.getLong();
        long ageNanos = Math.max(0, Math.min(guestConnection.getLong(), MAX_AGE_NANOS));
        put(guestsBeganAt, id, guestsBeganAt.getOrDefault(id * scatter, System.nanoTime() - originNanos - ageNanos));
        return guestsBeganAt.get(id * scatter);
    }

    private synchronized void note(long connection, long guestBeganAt, Subjects subjects) {
        if (guestBeganAt != 0) {
            subjects.decides.forEach(
                    (long key) -> put(youngestGuest, key, Math.max(guestBeganAt, youngestGuest.get(key * scatter))));
        }
        subjects.decides.forEach((long key) -> put(youngest, key, Math.max(connection, youngest.get(key * scatter))));
        for (int i = 0; i < subjects.settings.size(); i++) {
            supersede(subjects.settings.getLong(i), subjects.edits.getLong(i));
        }
    }

    /** From now on, the edit that was last asked of another node can come only over a new connection. */
    private void supersede(long setting, long edit) {
        long earlier = editsElsewhere.get(setting * scatter);
        if (earlier != 0 && earlier != edit) {
            editsElsewhere.remove(setting * scatter);
            put(youngest, earlier, connections + 1);
            put(youngestGuest, earlier, System.nanoTime() - originNanos);
        }
    }

    private void put(Long2LongLinkedOpenHashMap map, long key, long value) {
        map.putAndMoveToLast(key * scatter, value);
        if (map.size() > MAX_KEYS) {
            map.removeFirstLong();
        }
    }

    /** One connection. For its I/O thread. */
    public final class Sender {
        private final long number;
        private OptionalLong namedKey = OptionalLong.empty();
        private String token = "";

        /** 0 unless this is a gateway's connection. */
        private long guestBeganAt;

        private long ring;

        private Sender(long number) {
            this.number = number;
        }

        /** Cleave's client and gateways say in an ApiVersions request whose changes follow, and on which ring. */
        public void hear(KafkaRequest greeting) {
            if (greeting.version() != Api.API_VERSIONS.newest()) {
                return;
            }
            for (RawTaggedField field :
                    greeting.parse(new ApiVersionsRequestData()).unknownTaggedFields()) {
                if (field.tag() == Tags.CLIENT_KEY) {
                    if (field.size() != Long.BYTES) {
                        throw new MalformedException("a client's key must be 8 bytes");
                    }
                    namedKey = OptionalLong.of(ByteBuffer.wrap(field.data()).getLong());
                    ring = greeting.ring();
                } else if (field.tag() == Tags.CLIENT_CONNECTION && field.size() == 2 * Long.BYTES) {
                    guestBeganAt = beginningOf(ByteBuffer.wrap(field.data()));
                }
            }
        }

        /** The same for each connection of one client. Clients on one host that have the same id and token count as one. */
        public long clientKey(KafkaRequest request) {
            return namedKey.isPresent()
                    ? Subjects.key(request.principalName(), namedKey.getAsLong())
                    : Subjects.key(request.principalName(), token, request.clientHost(), request.clientId());
        }

        /** For a gateway, whose principals have no names. */
        public void authenticated(String shown) {
            token = shown;
        }

        /** Gives a request that may change something its claim, on the thread that is about to be given the request. */
        public void admit(KafkaRequest request, Executor queryThread) {
            if (Ordering.of(request.api()).takesClaim()) {
                long client = clientKey(request);
                long namedRing = ring;
                long guest = guestBeganAt;
                queryThread.execute(() -> {
                    Subjects subjects = new Subjects(request, client);
                    note(number, guest, subjects);
                    if (!subjects.edits.isEmpty()) {
                        int told = Math.min(subjects.edits.size(), MAX_EDITS_TOLD);
                        otherNodes.accept(new Directory.Edited(
                                List.copyOf(subjects.settings.subList(0, told)),
                                List.copyOf(subjects.edits.subList(0, told))));
                    }
                    request.orderBy(new Claim(
                            number, guest, namedRing, subjects.yieldsOn.toLongArray(), subjects.places.toLongArray()));
                });
            }
        }
    }

    private final class Claim implements ChangeClaim {
        private final long connection;
        private final long guestBeganAt;
        private final long ring;
        private final long[] yieldsOn;
        private final long[] places;

        Claim(long connection, long guestBeganAt, long ring, long[] yieldsOn, long[] places) {
            this.connection = connection;
            this.guestBeganAt = guestBeganAt;
            this.ring = ring;
            this.yieldsOn = yieldsOn;
            this.places = places;
        }

        @Override
        public long ring() {
            return ring;
        }

        @Override
        public @Nullable String actUnlessLate(Runnable act) {
            synchronized (Precedence.this) {
                String doubt = doubt();
                if (doubt == null) {
                    act.run();
                }
                return doubt;
            }
        }

        private @Nullable String doubt() {
            for (long key : yieldsOn) {
                if (youngest.get(key * scatter) > connection
                        || (guestBeganAt != 0 && youngestGuest.get(key * scatter) > guestBeganAt)) {
                    return OVERTAKEN;
                }
            }
            // The owner compares a named ring with the range's epoch, which is exact.
            if (ring > 0 && places.length > 0) {
                return null;
            }
            if (predates(eviction)) {
                return EVICTED;
            }
            boolean hasMoved = handOvers.stream()
                    .takeWhile(this::predates)
                    .anyMatch(loss -> Arrays.stream(places).anyMatch(loss.range()::contains));
            return hasMoved ? MOVED : null;
        }

        private boolean predates(Loss loss) {
            return connection <= loss.connections() && ring <= loss.ringVersion();
        }
    }
}
