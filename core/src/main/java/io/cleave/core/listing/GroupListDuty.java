package io.cleave.core.listing;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Directory.ListPromised.Promise;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/**
 * Says who gives a stock client its list of groups. The client asks every node that it knows, each at another moment, and joins the
 * answers. So the <em>lister</em>, which is the live node with the lowest id, gives all groups and the others none, and no move matters.
 * A lister that fails fails the client's call, and one that comes back is the lister again. Thread-safe.
 */
public final class GroupListDuty {
    /** How old a client's list of nodes may be. Sarama, which is the slowest, renews its own every 10 minutes. */
    public static final Duration OLDEST_METADATA = Duration.ofMinutes(15);

    /** How long a client's request to the lister counts as part of the same call. */
    public static final Duration ONE_CALL = Duration.ofSeconds(10);

    private static final int MAX_CLIENTS = 4096;

    private record Visit(long atNanos, boolean gotNothing, long askedIncarnation, ListCalls calls) {}

    private final int self;
    private final Clock clock;

    /** Oldest first. */
    private final Map<Long, Visit> visits = new LinkedHashMap<>();

    private Table seen = Table.UNSEEDED;
    private Optional<Long> wasLowestAtNanos = Optional.empty();
    private Optional<Long> stoodInAtNanos = Optional.empty();

    public GroupListDuty(int self, Clock clock) {
        this.self = self;
        this.clock = clock;
    }

    public static Optional<Member> listerIn(Table table) {
        return table.members().stream().filter(Member::live).min(Comparator.comparingInt(Member::id));
    }

    public boolean isLister(Table table) {
        return listerIn(table).filter(lister -> lister.id() == self).isPresent();
    }

    /** Versions may be skipped. A node that has restarted can't know what it was before. */
    public synchronized void follow(Table table) {
        Table before = seen;
        seen = table;
        if (table.member(self) != null
                && table.members() != before.members()
                && table.members().stream()
                        .noneMatch(lower -> lower.id() < self && lower.live() && before.isLive(lower.incarnation()))) {
            wasLowestAtNanos = Optional.of(clock.nanos());
            if (before.members().stream().anyMatch(lower -> lower.id() < self)) {
                stoodInAtNanos = wasLowestAtNanos;
            }
        }
    }

    /** Whether this node may give no groups. A client that heard of the nodes while this one was the lister may not ask the present one. */
    public synchronized boolean isExcusedBy(Promise promise) {
        boolean mayBeLowestKnown =
                wasLowestAtNanos.filter(then -> isWithin(OLDEST_METADATA, then)).isPresent();
        return promise == Promise.WAS_ASKED || (promise == Promise.IF_ASKED && !mayBeLowestKnown);
    }

    /** Whether it has lately seen every lower node away, so that it is the lowest that some client may know. */
    public synchronized boolean hasStoodInForLister() {
        return stoodInAtNanos.filter(then -> isWithin(OLDEST_METADATA, then)).isPresent();
    }

    /**
     * For when a client's request ends, and for when the lister takes one.
     *
     * @param whenAsked the table that this node had when the request came
     */
    public synchronized void note(long client, boolean gotNothing, Table whenAsked) {
        Member asked = whenAsked.member(self);
        Visit earlier = visits.remove(client);
        visits.put(
                client,
                new Visit(
                        clock.nanos(),
                        gotNothing,
                        asked == null ? 0 : asked.incarnation().joinedAt(),
                        earlier == null ? new ListCalls() : earlier.calls()));
        if (visits.size() > MAX_CLIENTS) {
            visits.remove(visits.keySet().iterator().next());
        }
    }

    /** For the lister, once for each request and after it has been {@linkplain #note noted}. */
    public synchronized void countCall(long client) {
        Objects.requireNonNull(visits.get(client)).calls().add(clock.nanos());
    }

    /**
     * A client that has just had nothing here won't ask again, and librdkafka forgets a failure if another answer comes later.
     *
     * @param joinedAt of the incarnation that the asker takes for the lister. If it is an earlier one, the asker has missed a time
     *     in which clients weren't told of this node.
     */
    public synchronized Promise promiseTo(Address asker, long client, long joinedAt, Table table) {
        Visit last = visits.get(client);
        boolean isRecent = last != null && isWithin(ONE_CALL, last.atNanos());
        if (!isLister(table) || (last != null && isRecent && last.gotNothing())) {
            return Promise.NONE;
        }
        Promise unasked = table.isLive(new Incarnation(self, joinedAt)) ? Promise.IF_ASKED : Promise.NONE;
        // Since an eviction, the client may have been told of the nodes without this one.
        return last != null
                        && isRecent
                        && table.isLive(new Incarnation(self, last.askedIncarnation()))
                        && last.calls().spend(asker, clock.nanos())
                ? Promise.WAS_ASKED
                : unasked;
    }

    private boolean isWithin(Duration time, long thenNanos) {
        return clock.nanos() - thenNanos <= time.toNanos();
    }
}
