package io.cleave.core.relay;

import io.cleave.core.metrics.LatencyTotal;
import io.cleave.core.metrics.RecentWaits;
import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Slowness;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** How long round trips to an owner's relays take, and which machines are too slow to relay. They are compared with each other, so a slow owner blames none. */
final class RelayTimes {
    private static final Duration SPELL = Duration.ofMillis(25);
    private static final Duration LASTS = Duration.ofSeconds(1);
    private static final long SHUN_NANOS = Duration.ofSeconds(5).toNanos();

    /** A round trip counts for the time since the last, since a stalled relay sends nothing while its clients wait. */
    private static final long MAX_WEIGHT_MICROS = 100_000;

    private static final class Relay {
        final Member member;
        final RecentWaits trips;
        long heardAtNanos;

        Relay(Member member, long nowNanos) {
            this.member = member;
            trips = new RecentWaits(SPELL, LASTS, nowNanos);
            heardAtNanos = nowNanos;
        }
    }

    private final LatencyTotal total;
    private final Map<String, Long> slowAtByMachine = new HashMap<>();
    private Map<Address, Relay> relays = Map.of();
    private Set<Integer> listed = Set.of();
    private long changes;

    RelayTimes(LatencyTotal total) {
        this.total = total;
    }

    /** From now on only these are timed. */
    void follow(List<Integer> chosen, Table table, long nowNanos) {
        Map<Address, Relay> next = new LinkedHashMap<>();
        for (int node : chosen) {
            Member member = Objects.requireNonNull(table.member(node));
            Relay known = relays.get(member.info().peer());
            next.put(member.info().peer(), known != null ? known : new Relay(member, nowNanos));
        }
        relays = next;
    }

    /** The nodes that the lease holder says are slow. */
    void avoid(List<Integer> slowNodes) {
        if (slowNodes.size() != listed.size() || !listed.containsAll(slowNodes)) {
            listed = new HashSet<>(slowNodes);
            changes++;
        }
    }

    void heard(Address from, long echoNanos, long nowNanos) {
        Relay relay = relays.get(from);
        if (relay == null) {
            return;
        }
        long trip = nowNanos - echoNanos;
        // An echo may be of another process's clock, if this one has been restarted.
        if (echoNanos != 0 && trip >= 0 && trip < SHUN_NANOS) {
            long weight = Math.max(1, Math.min(MAX_WEIGHT_MICROS, (nowNanos - relay.heardAtNanos) / 1000));
            total.record(trip, 1);
            relay.trips.addAll(trip * weight, weight, nowNanos);
        }
        relay.heardAtNanos = nowNanos;
    }

    /** To be called every few round trips. */
    void judge(long nowNanos) {
        changes += slowAtByMachine.values().removeIf(at -> nowNanos - at > SHUN_NANOS) ? 1 : 0;
        long usual = Slowness.usual(relays.values().stream().mapToLong(relay -> relay.trips.micros(nowNanos)));
        for (Relay relay : relays.values()) {
            if (Slowness.isSlow(relay.trips.micros(nowNanos), usual)
                    && slowAtByMachine.put(relay.member.info().machine(), nowNanos) == null) {
                changes++;
            }
        }
    }

    boolean isSlow(Member member) {
        return listed.contains(member.id())
                || slowAtByMachine.containsKey(member.info().machine());
    }

    /** It grows whenever {@link #isSlow} may have changed. */
    long changes() {
        return changes;
    }

    List<RoundTrip> roundTrips(long nowNanos) {
        List<RoundTrip> trips = new ArrayList<>();
        for (Relay relay : relays.values()) {
            long micros = relay.trips.micros(nowNanos);
            if (micros > 0) {
                trips.add(new RoundTrip(relay.member.id(), micros));
            }
        }
        return trips;
    }
}
