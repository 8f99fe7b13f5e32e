package io.cleave.core.relay;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Decides whether an owner's writers should go through relays, and through which. */
public final class RelayAdvisor {
    private static final int MANY_NODES = 32;

    /** Each sends the owner up to 500 messages a second. */
    private static final int MAX_RELAYS = 12;
    /** A single relay would only drown in the owner's place. */
    private static final int MIN_RELAYS = 2;
    /** Writers that each send more than this batch well enough by themselves, and relays would only add a hop. */
    private static final int MAX_REQUESTS_PER_WRITER_SECOND = 150;

    /** Nodes with fewer appends a second than this have packets to spare for anybody. */
    private static final int QUIET_APPENDS = 5000;

    /** Among busier ones, an owner needs so many times their mean. Equals that relayed for each other would only add a hop. */
    private static final double TIMES_THE_MEAN = 1.5;

    /** Only the last requests of each period are looked at. The first may be from before the heat came. */
    private static final int MAX_SAMPLES = 128;

    /** A request with more appends than this is well enough gathered already. */
    private static final int MAX_COUNTED_APPENDS = 8;

    private static final int MAX_DESTINATIONS = 8;

    private static final long QUEUED_MICROS = 15_000;

    private static final long PERIOD_NANOS = Duration.ofMillis(50).toNanos();
    private static final long COOLDOWN_NANOS = Duration.ofSeconds(2).toNanos();

    private record Destination(Relayed.Ticket ticket, long heardAtNanos) {}

    private final int relayAbove;
    private final RateThreshold ofRequests = new RateThreshold();
    private final RateThreshold ofRecords = new RateThreshold();
    private final Map<Incarnation, Destination> destinations = new LinkedHashMap<>();
    private final RelayTimes times;
    private final long[] writers = new long[MAX_SAMPLES];
    private final long[] hashes = new long[MAX_SAMPLES];
    private int sampled;
    private long meanAppends;
    private long requests;
    private long records;
    private int hotRange;
    private long periodStartNanos;
    private long busyUntilNanos;
    private boolean busy;
    private long relaysOfVersion = -1;
    private long relaysOfChanges;
    private List<Integer> relays = List.of();
    private List<HashRange> hot = List.of();
    private Relayed.Advice direct = Relayed.Advice.DIRECT;
    private Relayed.Advice advice = Relayed.Advice.DIRECT;

    public RelayAdvisor(int relayAbove, long nowNanos) {
        this(relayAbove, nowNanos, new LatencyTotal());
    }

    /**
     * @param relayAbove clients' requests a second; 0 is never
     * @param roundTrips is told how long those to the relays take
     */
    public RelayAdvisor(int relayAbove, long nowNanos, LatencyTotal roundTrips) {
        times = new RelayTimes(roundTrips);
        this.relayAbove = relayAbove;
        periodStartNanos = nowNanos;
        busyUntilNanos = nowNanos - 2 * COOLDOWN_NANOS;
    }

    /** @param perSecond of all the cluster's nodes */
    public void setMeanAppends(long perSecond) {
        meanAppends = perSecond;
    }

    /** The nodes that the lease holder says are slow. */
    public void avoid(List<Integer> slowNodes) {
        times.avoid(slowNodes);
    }

    /**
     * Without relays the hot partitions are named only while appends queue, which spares every other answer the bytes.
     *
     * @param queueMicros how long appends have lately waited for their log entry
     */
    public void setHot(Supplier<List<HashRange>> ranges, long queueMicros) {
        hot = busy || queueMicros > QUEUED_MICROS ? ranges.get() : List.of();
        direct = new Relayed.Advice(List.of(), Relayed.Advice.DIRECT.ticket(), List.of(), hot);
    }

    public List<RoundTrip> roundTrips(long nowNanos) {
        return times.roundTrips(nowNanos);
    }

    public Relayed.Advice advice() {
        return advice;
    }

    /**
     * Counts a client's request, whether it came directly or through a relay. Clients send a swamped node fewer and fuller
     * requests, so counting those alone would hide the very load that relays are for.
     */
    public void count(List<Append> request) {
        requests += Math.min(request.size(), MAX_COUNTED_APPENDS);
        for (Append append : request) {
            records += append.records();
        }
        sample(request);
    }

    private void sample(List<Append> request) {
        if (!request.isEmpty()) {
            writers[sampled % MAX_SAMPLES] = request.get(0).producer();
            hashes[sampled++ % MAX_SAMPLES] = request.get(0).hash();
        }
    }

    public void destinationHeard(Incarnation destination, long destinationNanos, long nowNanos) {
        if (busy && (destinations.size() < MAX_DESTINATIONS || destinations.containsKey(destination))) {
            destinations.put(
                    destination, new Destination(new Relayed.Ticket(destination.logId(), destinationNanos), nowNanos));
        }
    }

    /** Relayed appends that this node never asked for have followed their topics from a hot source. */
    public void relayHeard(Address from, Relayed.Requests message, long nowNanos, Table table, Incarnation self) {
        times.heard(from, message.echoNanos(), nowNanos);
        if (!busy && relayAbove > 0 && nowNanos - busyUntilNanos > COOLDOWN_NANOS) {
            // This node's own few appends lie in other ranges, and would outvote the first message's.
            sampled = 0;
            message.requests().forEach(request -> sample(request.appends()));
            markBusy(nowNanos, table);
            advise(nowNanos, table, self);
        }
    }

    /** An owner that is behind takes few requests, however many are waiting, and needs its relays most. */
    public void keepRelays(long nowNanos) {
        if (busy) {
            busyUntilNanos = nowNanos + COOLDOWN_NANOS;
        }
    }

    public void tick(long nowNanos, Table table, Incarnation self) {
        if (nowNanos - periodStartNanos < PERIOD_NANOS) {
            return;
        }
        boolean tooMany = ofRequests.isExceededBy(relayAbove, requests, nowNanos - periodStartNanos, busy);
        boolean standsOut = meanAppends < QUIET_APPENDS
                || ofRecords.isExceededBy(TIMES_THE_MEAN * meanAppends, records, nowNanos - periodStartNanos, busy);
        if (relayAbove > 0 && tooMany && standsOut && hasManyWriters()) {
            markBusy(nowNanos, table);
        }
        busy &= nowNanos - busyUntilNanos < 0;
        destinations.values().removeIf(destination -> nowNanos - destination.heardAtNanos() > COOLDOWN_NANOS);
        if (busy) {
            times.judge(nowNanos);
        }
        advise(nowNanos, table, self);
        periodStartNanos = nowNanos;
        requests = 0;
        records = 0;
        sampled = 0;
    }

    private void markBusy(long nowNanos, Table table) {
        if (!busy && sampled > 0) {
            hotRange = commonestSeededRange(table);
            relays = List.of();
            relaysOfVersion = -1;
        }
        busy = true;
        busyUntilNanos = nowNanos + COOLDOWN_NANOS;
    }

    private void advise(long nowNanos, Table table, Incarnation self) {
        boolean hasNews = relaysOfVersion != table.version() || relaysOfChanges != times.changes();
        if (busy && hasNews) {
            relaysOfVersion = table.version();
            relaysOfChanges = times.changes();
            if (relays.size() < MAX_RELAYS || !areSound(table)) {
                relays = choose(table, self);
                times.follow(relays, table, nowNanos);
            }
        }
        advice = busy && relays.size() >= MIN_RELAYS
                ? new Relayed.Advice(
                        relays,
                        new Relayed.Ticket(self.logId(), nowNanos),
                        destinations.values().stream().map(Destination::ticket).toList(),
                        hot)
                : direct;
    }

    private boolean areSound(Table table) {
        return relays.stream()
                .map(table::member)
                .allMatch(member -> member != null && isUsable(member) && !times.isSlow(member));
    }

    private boolean hasManyWriters() {
        return samples(writers).distinct().count()
                >= Math.min(MAX_SAMPLES / 2, relayAbove / MAX_REQUESTS_PER_WRITER_SECOND);
    }

    private LongStream samples(long[] values) {
        return Arrays.stream(values, 0, Math.min(sampled, MAX_SAMPLES));
    }

    private int commonestSeededRange(Table table) {
        Map<Integer, Integer> counts = new TreeMap<>();
        samples(hashes)
                .forEach(hash -> counts.merge(
                        HashRange.evenShareOf(hash, table.snapshot().seededPartitions()), 1, Integer::sum));
        return Collections.max(counts.entrySet(), Map.Entry.comparingByValue()).getKey();
    }

    /**
     * Nodes on other machines, and on as many of those as there are. Their order depends on the seeded range that the heat
     * is in. So a split's children and an heir name the relays that are already connected and warm, while unrelated hot
     * owners seldom share any. Slow ones are left out, unless the rest are so few that they would become slow too.
     */
    private List<Integer> choose(Table table, Incarnation self) {
        String ownMachine =
                Objects.requireNonNull(table.member(self.node())).info().machine();
        Map<Long, Member> ranked = new TreeMap<>();
        for (Member member : table.members()) {
            if (isUsable(member) && !member.info().machine().equals(ownMachine)) {
                ranked.put(new SplittableRandom((long) hotRange << 32 | member.id()).nextLong(), member);
            }
        }
        // Writers have no connection to a large cluster's spares.
        Set<Incarnation> owners = table.members().size() <= MANY_NODES
                ? Set.of()
                : table.partitions().stream().map(Partition::owner).collect(Collectors.toSet());
        List<Member> quick = ranked.values().stream()
                .filter(member -> !times.isSlow(member))
                .sorted(Comparator.comparing(member -> !owners.contains(member.incarnation())))
                .toList();
        boolean areEnough = quick.size() >= Math.max(MIN_RELAYS, Math.min(MAX_RELAYS, ranked.size()) / 2);
        Set<String> machines = new HashSet<>();
        Set<Integer> chosen = new LinkedHashSet<>();
        for (boolean onNewMachine : List.of(true, false)) {
            for (Member member : areEnough ? quick : ranked.values()) {
                if (chosen.size() < MAX_RELAYS && (machines.add(member.info().machine()) || !onNewMachine)) {
                    chosen.add(member.id());
                }
            }
        }
        return List.copyOf(chosen);
    }

    private static boolean isUsable(Member member) {
        return member.live() && !member.draining();
    }
}
