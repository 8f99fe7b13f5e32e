package io.cleave.server.kafka.order;

import static io.cleave.server.kafka.order.Parts.messagesFor;
import static io.cleave.server.kafka.order.Parts.part;

import com.google.common.collect.Lists;
import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.server.kafka.order.Moves.Loss;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ChangeClaim;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.Retirable;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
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
 *   <li>since its connection began, this node has been evicted, or has given away or got back what the change is about.
 * </ul>
 *
 * <p>A commit needs no such sign. It is refused whenever one of its topics has been deleted since its connection began,
 * unless {@link RoundTrips} show that it was sent after that.
 *
 * <p>A gateway may open its connection long after its client's, so it also says how old that one is. That age only ever
 * adds a refusal, and is compared with no limit. Thread-safe.
 */
public final class Precedence implements Announcer.Listener {
    private static final int MAX_LOOKED_UP_EACH_TIME = 64;

    /** So that one token can't fill the memory of askers by making up clients' ids. */
    private static final int ASKERS_PER_TOKEN = 1024;

    private static final CompletableFuture<Void> AT_ONCE = CompletableFuture.completedFuture(null);
    private static final String OVERTAKEN = "its client has since changed the same thing over another connection";
    private static final String REPEATED =
            "its client has asked for the same over another connection, and the topic has changed since";
    private static final String SUSPECT =
            "its topic may have changed since the connection began, so its client must ask again";
    private static final String EVICTED =
            "this node has been evicted since the connection began, so its change may be an old one";
    private static final String UNTOLD = "another node can't be told of its change, and hasn't been evicted";
    private static final String MOVED = "what it changes has been at another node since the connection began";

    private final List<Youngest> byKind =
            Stream.of(Subjects.Kind.values()).map(kind -> new Youngest()).toList();

    private final Dates dates = new Dates();

    /** Clients choose what is hashed, and mustn't be able to choose the keys' places in a set. */
    private final long scatter = ThreadLocalRandom.current().nextLong() | 1;

    private final Repeats repeats = new Repeats();
    private final Touches touches = new Touches();
    private final IdleAdmins admins = new IdleAdmins();
    private final OtherNodes otherNodes;
    private final Moves moves = new Moves();
    private final Horizon horizon = new Horizon();
    private Loss eviction = new Loss(HashRange.ALL, 0, 0, 0);
    private long connections;

    public Precedence(OtherNodes otherNodes) {
        this.otherNodes = otherNodes;
    }

    /** Call it before the client has had any answer. */
    public synchronized Sender connected() {
        return new Sender(++connections);
    }

    public synchronized void evicted(long ringVersion) {
        eviction = new Loss(HashRange.ALL, connections, ringVersion, dates.now());
        moves.forget();
        horizon.evicted();
        admins.retireAll();
    }

    @Override
    public synchronized void admitted() {
        horizon.admitted(now());
        repeats.missedDeletionsUpTo(now());
        admins.retireAll();
    }

    /** Deletions are now refused on every open connection. */
    public void controllerChanged() {
        admins.retireThoseThatChangeTopics();
    }

    @Override
    public void welcome(OtherNodes newcomers) {
        for (Subjects.Kind kind : Subjects.Kind.values()) {
            List<Youngest.Guest> guests;
            long since;
            synchronized (this) {
                guests = byKind.get(kind.ordinal()).guests();
                since = horizon.date();
            }
            var unused = tellOfGuests(newcomers, kind, guests).thenAccept(told -> {
                if (told && kind == Subjects.Kind.TOPICS) {
                    var unusedToo = newcomers.tell(Horizon.news(since, dates));
                }
            });
        }
    }

    /** Call it when the range leaves this node, and again if it comes back. */
    public synchronized void moved(HashRange range, long ringVersion) {
        moves.add(new Loss(range, connections, ringVersion, dates.now()));
    }

    /** Clients are sent to these ranges' next owners, who couldn't tell that a change had been repeated here since. */
    public synchronized void leaving(List<HashRange> ranges) {
        moves.leaving(ranges);
    }

    /** Takes what another node's {@code otherNodes} was told. */
    @Override
    public synchronized void heard(Directory.News news) {
        if (news instanceof Directory.Edited edited) {
            note(edited, true);
        } else if (news instanceof Directory.Deleted deleted) {
            Repeats.Moment now = now();
            for (long topic : deleted.topics()) {
                repeats.deleted(topic, now);
                touch(topic);
            }
        } else if (news instanceof Directory.Guests guests) {
            for (Directory.Guests.Change each : guests.changes()) {
                if (each.kind() >= 0 && each.kind() < byKind.size()) {
                    long beganBy = dates.settle(each.connection(), dates.before(guests.asOfNanos(), each.ageNanos()));
                    var origin = new Repeats.Origin(0, each.connection(), beganBy, beganBy);
                    byKind.get(each.kind()).note(each.subject(), each.asker(), origin);
                    touch(each.subject());
                } else if (each.kind() == Horizon.KIND) {
                    horizon.toldBackTo(dates.before(guests.asOfNanos(), each.ageNanos()));
                }
            }
        }
    }

    /** For the controller, before it orders these topics' deletion and before it confirms that. Says whether all nodes know. */
    public CompletableFuture<Boolean> deleting(List<String> topics) {
        return tellOfDeletions(topics.stream().map(Subjects::topic).toList());
    }

    private CompletableFuture<Boolean> tellOfDeletions(List<Long> topics) {
        heard(new Directory.Deleted(topics));
        return otherNodes.tellInTurn(messagesFor(topics.size()), index -> new Directory.Deleted(part(topics, index)));
    }

    private CompletableFuture<Boolean> tellOfChanges(Subjects subjects, long source) {
        int messages = messagesFor(Math.max(subjects.edits.size(), subjects.others.size()));
        return otherNodes.tellInTurn(messages, index -> Parts.edited(subjects, source, index));
    }

    private CompletableFuture<Boolean> tellOfGuests(OtherNodes nodes, Subjects.Kind kind, List<Youngest.Guest> guests) {
        long asOf = System.nanoTime();
        return nodes.tellInTurn(
                messagesFor(guests.size()),
                index -> new Directory.Guests(
                        part(guests, index).stream()
                                .map(each -> new Directory.Guests.Change(
                                        kind.ordinal(),
                                        each.subject(),
                                        each.asker(),
                                        each.id(),
                                        dates.of(asOf) - each.beganAt()))
                                .toList(),
                        asOf));
    }

    private Repeats.Moment now() {
        return new Repeats.Moment(connections, dates.now());
    }

    /** Returns what a gateway's client has thereby taken over. The lock is held briefly, since the peers' thread takes it too. */
    private List<Youngest.Guest> note(Repeats.Origin origin, long asker, Subjects subjects) {
        Youngest youngest = byKind.get(subjects.kind.ordinal());
        List<Youngest.Guest> takenOver = new ArrayList<>();
        for (int index = 0; index < messagesFor(subjects.size()); index++) {
            List<Long> keys = part(subjects.decides, index);
            Directory.Edited edited = Parts.edited(subjects, origin.source(), index);
            synchronized (this) {
                for (long key : keys) {
                    if (youngest.note(key, asker, origin)) {
                        takenOver.add(new Youngest.Guest(key, asker, origin.source(), origin.guestBeganBy()));
                    }
                    touch(key);
                }
                // A gateway's client may repeat an edit over an older connection, whichever node that leads to.
                note(edited, origin.guestBeganAt() != 0);
            }
        }
        return takenOver;
    }

    private void note(Directory.Edited edited, boolean isElsewhere) {
        Repeats.Moment now = now();
        for (int i = 0; i < Math.min(edited.settings().size(), edited.edits().size()); i++) {
            repeats.edited(edited.settings().get(i), edited.edits().get(i), edited.source(), now, isElsewhere);
            touch(edited.settings().get(i));
        }
        for (long change : edited.others()) {
            repeats.asked(change, edited.source(), now);
            touch(change);
        }
    }

    private void touch(long key) {
        touches.add(key * scatter);
    }

    /** Long news is told a part at a time, and may outlast its request. A key takes half of what a named partition does. */
    private static Runnable borrowForNews(KafkaRequest request, Subjects subjects, Claim claim) {
        boolean hasNews = claim.origin.guestBeganAt() != 0 || !subjects.changes.isEmpty();
        try {
            return request.memory()
                    .borrowEntries(hasNews && subjects.size() > Parts.MAX_TOLD ? subjects.size() / 2 : 0);
        } catch (MalformedException noRoom) {
            claim.fail(UNTOLD);
            throw noRoom;
        }
    }

    /** One connection. For its I/O thread. */
    public final class Sender {
        private final long number;
        private OptionalLong namedKey = OptionalLong.empty();
        private String token = "";

        /** 0 unless this is a gateway's connection. */
        private long guestBeganAt;

        /** The gateway gives the age in its greeting too, and awaits the answer. One pause or cut can't delay both. */
        private long guestBeganBy = Long.MAX_VALUE;

        private long guestsBacklogNanos;
        private long source = ThreadLocalRandom.current().nextLong();
        private long ring;
        private boolean isListed;
        private final RoundTrips roundTrips = new RoundTrips(dates::now);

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
                    ring = greeting.tags().ring();
                } else if (field.tag() == Tags.CLIENT_CONNECTION && field.size() == 2 * Long.BYTES) {
                    ByteBuffer guest = ByteBuffer.wrap(field.data());
                    source = guest.getLong();
                    guestBeganBy = Math.min(guestBeganBy, dates.before(System.nanoTime(), guest.getLong()));
                } else if (field.tag() == Tags.CLIENT_BACKLOG && field.size() == Long.BYTES) {
                    guestsBacklogNanos = ByteBuffer.wrap(field.data()).getLong();
                }
            }
            if (namedKey.isPresent() && guestBeganBy != Long.MAX_VALUE) {
                guestBeganAt = dates.settle(source, guestBeganBy);
            }
        }

        /** The same for each connection of one client. Clients on one host that have the same id and token count as one. */
        public long clientKey(KafkaRequest request) {
            return namedKey.isPresent()
                    ? Subjects.key(request.access().principalName(), namedKey.getAsLong())
                    : Subjects.key(request.access().principalName(), token, request.clientHost(), request.clientId());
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

        /**
         * Gives a request that may change something its claim, on the thread that is about to be given the request.
         *
         * @return when a change to topics may begin, since the other nodes have heard of it, or else its claim has failed
         */
        public CompletableFuture<Void> admit(KafkaRequest request, Executor queryThread) {
            Retirable retirable = isListed ? null : request.lateness().retirable();
            if (retirable != null) {
                isListed = true;
                admins.add(number, clientKey(request), retirable);
            }
            roundTrips.note(request, queryThread);
            if (!request.api().ordering().takesClaim()) {
                return AT_ONCE;
            }
            long client = clientKey(request);
            long asker = Subjects.key(request.access().principalName(), token, Math.floorMod(client, ASKERS_PER_TOKEN));
            long namedRing = ring;
            // Cleave's client repeats a change at its owner, and that one checks its ring.
            boolean isOwnClient = namedKey.isPresent() && guestBeganAt == 0;
            Repeats.Origin origin =
                    new Repeats.Origin(number, source, Dates.back(guestBeganAt, guestsBacklogNanos), guestBeganAt);
            CompletableFuture<Void> mayBegin = new CompletableFuture<>();
            queryThread.execute(() -> {
                Subjects subjects = new Subjects(request, client);
                Claim claim = new Claim(origin, asker, namedRing, roundTrips.sentAfter(), subjects);
                request.lateness().orderBy(claim);
                Runnable giveBack = borrowForNews(request, subjects, claim);
                List<Youngest.Guest> takenOver = note(origin, asker, subjects);
                if (!subjects.touched.isEmpty()) {
                    admins.changed(number, subjects.touched);
                    if (!subjects.decides.isEmpty() && request.api() != Api.DELETE_RECORDS) {
                        admins.overtake(number, client, subjects.touched);
                    }
                }
                var unused = tellOfChanges(subjects, origin.source())
                        .thenCombine(tellOfGuests(otherNodes, subjects.kind, takenOver), Boolean::logicalAnd)
                        .whenComplete((told, failure) -> giveBack.run())
                        .thenAccept(told -> {
                            if (!told && !isOwnClient && !subjects.changes.isEmpty()) {
                                claim.fail(UNTOLD);
                            }
                            mayBegin.complete(null);
                        })
                        .exceptionally(request::fail);
                if (isOwnClient) {
                    mayBegin.complete(null);
                }
            });
            return mayBegin;
        }
    }

    private final class Claim implements ChangeClaim {
        private final Repeats.Origin origin;
        private final long asker;
        private final RoundTrips.SentAfter sent;
        private final long ring;
        private final boolean mayDeleteRecords;
        private final boolean yieldsToMoves;
        private final Youngest youngest;
        private final long[] yieldsOn;
        private final long[] places;
        private final long[] changes;
        private final long[] topics;
        private final long[] settings;
        private final long[] edits;
        private final long[] committed;

        /** Every key that can change the verdict, if there are many. */
        private final @Nullable LongSet watched;

        private long touchesAtLastPass = -1;
        private @Nullable String verdict;

        Claim(Repeats.Origin origin, long asker, long ring, RoundTrips.SentAfter sent, Subjects subjects) {
            this.asker = asker;
            this.sent = sent;
            this.origin = origin;
            this.ring = ring;
            mayDeleteRecords = subjects.mayDeleteRecords();
            yieldsToMoves = subjects.yieldsToMoves;
            youngest = byKind.get(subjects.kind.ordinal());
            yieldsOn = subjects.yieldsOn.toLongArray();
            places = subjects.places.longStream().sorted().toArray();
            changes = subjects.changes.toLongArray();
            topics = subjects.topics.toLongArray();
            settings = subjects.settings.toLongArray();
            edits = subjects.edits.toLongArray();
            committed = subjects.committed.toLongArray();
            // Only requests about topics and DeleteGroups take many steps, and each of those yields on something.
            watched = yieldsOn.length <= MAX_LOOKED_UP_EACH_TIME
                    ? null
                    : LongOpenHashSet.toSet(Stream.of(yieldsOn, changes, topics, settings, committed)
                            .flatMapToLong(Arrays::stream)
                            .flatMap(key -> LongStream.of(key * scatter, Subjects.absence(key) * scatter)));
        }

        @Override
        public long ring() {
            return ring;
        }

        @Override
        public CompletableFuture<Void> foundMissing(List<String> names, Runnable ifUntold) {
            List<Long> keys = Lists.transform(names, name -> Subjects.absence(Subjects.topic(name)));
            return tellOfDeletions(List.copyOf(keys)).thenAccept(told -> {
                if (!told) {
                    ifUntold.run();
                }
            });
        }

        @Override
        public @Nullable String actUnlessLate(Runnable act) {
            synchronized (Precedence.this) {
                verdict = verdict == null ? doubt() : verdict;
                if (verdict == null) {
                    touchesAtLastPass = touches.count();
                    act.run();
                }
                return verdict;
            }
        }

        void fail(String reason) {
            synchronized (Precedence.this) {
                verdict = reason;
            }
        }

        private @Nullable String doubt() {
            boolean isFirstStep = touchesAtLastPass < 0;
            // Once a part has been carried out, a mere suspicion mustn't make the client send that part again.
            String doubt = isFirstStep && isSuspect() ? SUSPECT : null;
            if (doubt == null
                    && (isFirstStep || watched == null || touches.mayIncludeAnyOf(watched, touchesAtLastPass))) {
                doubt = signThatItsClientWentOn();
            }
            if (doubt != null) {
                return origin.guestBeganAt() == 0 ? doubt : GUEST_OVERTAKEN;
            }
            // The owner compares a named ring with the range's epoch, which is exact.
            if (ring > 0 && places.length > 0) {
                return null;
            }
            if (predates(eviction) || (mayDeleteRecords && horizon.isAfterConnectionOf(origin))) {
                return EVICTED;
            }
            boolean hasMoved =
                    yieldsToMoves && moves.concernAnyOf(places, move -> predates(move) && move.date() >= sent.join());
            return hasMoved ? MOVED : null;
        }

        /** Whether it would undo something if it were late, though nothing shows that it is. */
        private boolean isSuspect() {
            return (mayDeleteRecords && horizon.isAfterGuestOf(origin))
                    || Arrays.stream(committed)
                            .anyMatch(topic ->
                                    repeats.wasDeleted(topic, origin) && repeats.wasDeletedAfter(topic, sent.pair()));
        }

        private @Nullable String signThatItsClientWentOn() {
            if (Arrays.stream(yieldsOn).anyMatch(key -> youngest.hasOvertaken(key, asker, origin))) {
                return OVERTAKEN;
            }
            for (int i = 0; i < changes.length; i++) {
                // A gateway that repeats a change does so for the same connection of its client, but over a new one of
                // its own.
                if ((repeats.wasRepeated(changes[i], origin) || youngest.hasOvertaken(changes[i], asker, origin))
                        && (repeats.mayHaveBeenDeleted(topics[i], origin)
                                || repeats.wasDeleted(Subjects.absence(topics[i]), origin))) {
                    return REPEATED;
                }
            }
            return IntStream.range(0, edits.length)
                            .anyMatch(i -> repeats.wasRepeatedAndSuperseded(settings[i], edits[i], origin))
                    ? REPEATED
                    : null;
        }

        private boolean predates(Loss loss) {
            return origin.connection() <= loss.connections() && ring <= loss.ringVersion();
        }
    }
}
