package io.cleave.core.passing;

import io.cleave.core.Clock;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Network;
import io.cleave.core.protocol.Passed;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.RecentMoves;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.time.Duration;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.random.RandomGenerator;

/** What the {@link Lane}s of one node share: its view of recent moves, and its peers. Thread-safe. */
public final class Passing {
    /** Moves are forgotten at most so much later than they could be. */
    private static final long PLACES_KEPT_NANOS = Duration.ofSeconds(10).toNanos();

    /** As {@link Broker#append}. */
    interface Owner {
        void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer);
    }

    final Owner broker;
    final Network network;
    final Clock clock;
    final ToLongFunction<Append> firstTimestamp;
    private final Supplier<Table> tables;
    private final RandomGenerator random;
    private final RecentMoves moves = new RecentMoves();
    private final Reception reception;
    private final Map<Long, Lane> lanes = new HashMap<>();
    private final Map<Long, Set<Lane>> lanesByClient = new HashMap<>();
    private volatile Incarnation self = Incarnation.NONE;
    private volatile Places places;

    /**
     * @param tables never gives an older one than the node has
     * @param firstTimestamp that of a batch's first record
     */
    public Passing(
            Broker broker,
            Network network,
            Supplier<Table> tables,
            ToLongFunction<Append> firstTimestamp,
            Clock clock,
            RandomGenerator random) {
        this((Owner) broker::append, network, tables, firstTimestamp, clock, random);
    }

    Passing(
            Owner broker,
            Network network,
            Supplier<Table> tables,
            ToLongFunction<Append> firstTimestamp,
            Clock clock,
            RandomGenerator random) {
        this.firstTimestamp = firstTimestamp;
        this.broker = broker;
        this.network = network;
        this.tables = tables;
        this.clock = clock;
        this.random = random;
        reception = new Reception(this);
        places = new Places(Table.UNSEEDED, self, List.of(), clock.nanos());
    }

    /** Whether a planned move costs no refusals. */
    public static boolean isOn(Table table) {
        return Places.allNodesPassOn(table);
    }

    /** Says which incarnation the node runs, or {@link Incarnation#NONE}. The table's may be that of an earlier process. */
    public void runsAs(Incarnation incarnation) {
        if (!incarnation.equals(self)) {
            self = incarnation;
        }
    }

    /** So that no owner is missed between two appends. */
    public void tableChanged(Table table) {
        moves.note(table, clock.nanos());
    }

    /**
     * Call it at a connection's first request, and {@link Lane#end} at its end.
     *
     * @param client the same at every node for all of a client's connections. Clients that share it only wait for each other.
     */
    public synchronized Lane connected(long client, ClientConnection connection) {
        Lane lane = new Lane(this, random.nextLong(), client, connection);
        lanes.put(lane.id, lane);
        lanesByClient.computeIfAbsent(client, first -> new LinkedHashSet<>()).add(lane);
        return lane;
    }

    public void receive(Address from, Passed message) {
        if (message instanceof Passed.Batches batches) {
            reception.receive(from, batches);
        } else if (message instanceof Passed.AskEmptied question) {
            answer(from, question);
        } else if (message instanceof Passed.Results answer) {
            onLane(answer.lane(), lane -> lane.receive(answer));
        } else if (message instanceof Passed.Emptied answer) {
            onLane(answer.lane(), lane -> lane.receive(answer));
        }
    }

    private void answer(Address asker, Passed.AskEmptied question) {
        List<Lane> own = lanesOf(question.client());
        AtomicInteger left = new AtomicInteger(own.size() + 1);
        AtomicLong earliest = new AtomicLong(Passed.Emptied.NOTHING_LATER);
        LongConsumer oneDone = laterFrom -> {
            earliest.accumulateAndGet(laterFrom, Math::min);
            if (left.decrementAndGet() == 0) {
                network.send(
                        asker,
                        new Passed.Emptied(
                                question.lane(), question.id(), self.node(), !own.isEmpty(), earliest.get()));
            }
        };
        own.forEach(lane -> lane.connection.execute(() -> lane.whenEmptied(question, oneDone)));
        oneDone.accept(Passed.Emptied.NOTHING_LATER);
    }

    Places places() {
        Places known = places;
        return isCurrent(known) ? known : renewPlaces();
    }

    private boolean isCurrent(Places known) {
        return known.table.version() == tables.get().version()
                && known.self.equals(self)
                && clock.nanos() - known.madeAtNanos < PLACES_KEPT_NANOS;
    }

    private synchronized Places renewPlaces() {
        if (!isCurrent(places)) {
            long now = clock.nanos();
            synchronized (moves) {
                Table table = tables.get();
                moves.note(table, now);
                places = new Places(table, self, moves.at(now), now);
            }
        }
        return places;
    }

    void send(Incarnation node, Passed message) {
        Member member = tables.get().member(node.node());
        if (member != null) {
            network.send(member.info().peer(), message);
        }
    }

    /** Each on its own thread. */
    void forEachLaneOf(long client, Consumer<Lane> task) {
        lanesOf(client).forEach(lane -> lane.connection.execute(() -> task.accept(lane)));
    }

    synchronized void ended(Lane lane) {
        if (lanes.remove(lane.id) != null) {
            lanesByClient.computeIfPresent(
                    lane.client, (client, own) -> own.remove(lane) && own.isEmpty() ? null : own);
        }
    }

    private synchronized List<Lane> lanesOf(long client) {
        return List.copyOf(lanesByClient.getOrDefault(client, Set.of()));
    }

    private synchronized void onLane(long id, Consumer<Lane> task) {
        Lane lane = lanes.get(id);
        if (lane != null) {
            lane.connection.execute(() -> task.accept(lane));
        }
    }
}
