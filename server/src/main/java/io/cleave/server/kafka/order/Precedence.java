package io.cleave.server.kafka.order;

import com.google.common.collect.Lists;
import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ChangeClaim;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.Retirable;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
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
 *   <li>the same client has since asked for the same change over another connection, to any node, and the setting has been
 *       edited again or the topic deleted; or
 *   <li>since its connection began, this node has been evicted, or has given away what the change is about.
 * </ul>
 *
 * <p>A gateway may open its connection long after its client's, so it also says how old that one is. That age only ever
 * adds a refusal, and is compared with no limit. Thread-safe.
 */
public final class Precedence {
    private static final int MAX_KEYS = 1 << 16;
    private static final int MAX_HAND_OVERS = 1024;
    private static final int MAX_TOLD = 4096;
    private static final long MAX_AGE_NANOS = 1L << 61;
    private static final String OVERTAKEN = "its client has since changed the same thing over another connection";
    private static final String REPEATED =
            "its client has asked for the same over another connection, and the topic has changed since";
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

    private final Repeats repeats = new Repeats();
    private final IdleAdmins admins = new IdleAdmins();
    private final Consumer<Directory> otherNodes;
    private final Deque<Loss> handOvers = new ArrayDeque<>();
    private Loss eviction = new Loss(HashRange.ALL, 0, 0);
    private long connections;

    /** @param otherNodes told of each change to a topic, without waiting. A node that can't be told is soon evicted. */
    public Precedence(Consumer<Directory> otherNodes) {
        this.otherNodes = otherNodes;
    }

    /** Call it before the client has had any answer. */
    public synchronized Sender connected() {
        return new Sender(++connections);
    }

    public synchronized void evicted(long ringVersion) {
        eviction = new Loss(HashRange.ALL, connections, ringVersion);
        handOvers.clear();
        admins.retireAll();
    }

    public synchronized void gaveAway(HashRange range, long ringVersion) {
        handOvers.addFirst(new Loss(range, connections, ringVersion));
        if (handOvers.size() > MAX_HAND_OVERS) {
            handOvers.removeLast();
        }
    }

    /** Takes what another node's {@code otherNodes} was told, and ignores any other message. */
    public synchronized void heard(Directory news) {
        if (news instanceof Directory.Edited edited) {
            note(edited, true);
        } else if (news instanceof Directory.Deleted deleted) {
            Repeats.Moment now = now();
            deleted.topics().forEach(topic -> repeats.deleted(topic, now));
        }
    }

    /** For the controller, as it orders these topics' deletion and before it confirms that. */
    public void deleting(List<String> topics) {
        for (List<String> some : Lists.partition(topics, MAX_TOLD)) {
            Directory news =
                    new Directory.Deleted(some.stream().map(Subjects::topic).toList());
            heard(news);
            otherNodes.accept(news);
        }
    }

    private Repeats.Moment now() {
        return new Repeats.Moment(connections, System.nanoTime() - originNanos);
    }

    private synchronized long beginningOf(ByteBuffer guestConnection) {
        long id = guestConnection.getLong();
        long ageNanos = Math.max(0, Math.min(guestConnection.getLong(), MAX_AGE_NANOS));
        put(guestsBeganAt, id, guestsBeganAt.getOrDefault(id * scatter, System.nanoTime() - originNanos - ageNanos));
        return guestsBeganAt.get(id * scatter);
    }

    private synchronized void note(Repeats.Origin origin, Subjects subjects) {
        if (origin.guestBeganAt() != 0) {
            subjects.decides.forEach((long key) ->
                    put(youngestGuest, key, Math.max(origin.guestBeganAt(), youngestGuest.get(key * scatter))));
        }
        subjects.decides.forEach(
                (long key) -> put(youngest, key, Math.max(origin.connection(), youngest.get(key * scatter))));
        note(new Directory.Edited(subjects.settings, subjects.edits, subjects.others, origin.source()), false);
    }

    private void note(Directory.Edited edited, boolean isElsewhere) {
        Repeats.Moment now = now();
        for (int i = 0; i < Math.min(edited.settings().size(), edited.edits().size()); i++) {
            repeats.edited(edited.settings().get(i), edited.edits().get(i), isElsewhere);
            repeats.asked(edited.edits().get(i), edited.source(), now);
        }
        edited.others().forEach(change -> repeats.asked(change, edited.source(), now));
    }

    private static List<Long> told(LongList keys) {
        return List.copyOf(keys.subList(0, Math.min(keys.size(), MAX_TOLD)));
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

        private long source = ThreadLocalRandom.current().nextLong();
        private long ring;
        private boolean isListed;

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
                    source = ByteBuffer.wrap(field.data()).getLong();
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

        /** The connection has closed. */
        public void end() {
            if (isListed) {
                admins.remove(number);
            }
        }

        /** Gives a request that may change something its claim, on the thread that is about to be given the request. */
        public void admit(KafkaRequest request, Executor queryThread) {
            Retirable retirable = isListed ? null : request.retirable();
            if (retirable != null) {
                isListed = true;
                admins.add(number, clientKey(request), retirable);
            }
            if (Ordering.of(request.api()).takesClaim()) {
                long client = clientKey(request);
                long namedRing = ring;
                Repeats.Origin origin = new Repeats.Origin(number, source, guestBeganAt);
                queryThread.execute(() -> {
                    Subjects subjects = new Subjects(request, client);
                    note(origin, subjects);
                    if (!subjects.touched.isEmpty()) {
                        admins.changed(number, subjects.touched);
                        if (!subjects.decides.isEmpty() && request.api() != Api.DELETE_RECORDS) {
                            admins.overtake(number, client, subjects.touched);
                        }
                    }
                    if (!subjects.changes.isEmpty()) {
                        otherNodes.accept(new Directory.Edited(
                                told(subjects.settings), told(subjects.edits), told(subjects.others), origin.source()));
                    }
                    request.orderBy(new Claim(origin, namedRing, subjects));
                });
            }
        }
    }

    private final class Claim implements ChangeClaim {
        private final Repeats.Origin origin;
        private final long ring;
        private final long[] yieldsOn;
        private final long[] places;
        private final long[] changes;
        private final long[] topics;

        Claim(Repeats.Origin origin, long ring, Subjects subjects) {
            this.origin = origin;
            this.ring = ring;
            yieldsOn = subjects.yieldsOn.toLongArray();
            places = subjects.places.toLongArray();
            changes = subjects.changes.toLongArray();
            topics = subjects.topics.toLongArray();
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
            if (Arrays.stream(yieldsOn).anyMatch(this::isOvertakenOn)) {
                return origin.guestBeganAt() == 0 ? OVERTAKEN : GUEST_OVERTAKEN;
            }
            for (int i = 0; i < changes.length; i++) {
                // A gateway that repeats a change does so for the same connection of its client, but over a new one of
                // its own.
                boolean wasRepeated = repeats.wasRepeated(changes[i], origin) || isOvertakenOn(changes[i]);
                if ((wasRepeated && repeats.wasDeleted(topics[i], origin))
                        || repeats.wasRepeatedAndSuperseded(changes[i], origin)) {
                    return origin.guestBeganAt() == 0 ? REPEATED : GUEST_OVERTAKEN;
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

        private boolean isOvertakenOn(long key) {
            return youngest.get(key * scatter) > origin.connection()
                    || (origin.guestBeganAt() != 0 && youngestGuest.get(key * scatter) > origin.guestBeganAt());
        }

        private boolean predates(Loss loss) {
            return origin.connection() <= loss.connections() && ring <= loss.ringVersion();
        }
    }
}
