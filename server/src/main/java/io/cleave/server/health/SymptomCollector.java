package io.cleave.server.health;

import io.cleave.core.Clock;
import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** Keeps, for one term, what other processes last said of themselves. Any thread may use it. */
public final class SymptomCollector {
    /** Reports are repeated every second at least. */
    private static final long EXPIRY_NANOS = Duration.ofSeconds(3).toNanos();

    /** Standbys ask for news once a second, and must learn of a new lease holder before they can write to it. */
    private static final long STANDBYS_KNOWN_AFTER_NANOS = Duration.ofSeconds(4).toNanos();

    private record Report(Control.Symptoms symptoms, long heardAtNanos) {}

    private final Clock clock;
    private final int expectedCoordinators;
    private final long beganAtNanos;
    private final Map<Address, Report> reports = new HashMap<>();
    private final Map<Address, Long> coordinatorsHeardAtNanos = new HashMap<>();

    /** @param expectedCoordinators of those without the node role. A lease holder of that kind hears its own announcements */
    public SymptomCollector(Clock clock, int expectedCoordinators) {
        this.clock = clock;
        this.expectedCoordinators = expectedCoordinators;
        beganAtNanos = clock.nanos();
    }

    /** Takes Symptoms and Standby, and ignores the rest. */
    public void receive(Address from, Control message) {
        if (message instanceof Control.Symptoms symptoms) {
            reported(from, symptoms);
        } else if (message instanceof Control.Standby) {
            announced(from);
        }
    }

    /** A coordinator whose process is known to have gone is missed at once. If that is wrong, it soon announces itself again. */
    public synchronized void vanished(Address peer) {
        coordinatorsHeardAtNanos.remove(peer);
    }

    public synchronized ClusterSymptoms summarize(Table table) {
        long now = clock.nanos();
        reports.values().removeIf(report -> now - report.heardAtNanos() > EXPIRY_NANOS);
        coordinatorsHeardAtNanos.values().removeIf(heardAt -> now - heardAt > EXPIRY_NANOS);

        SortedMap<Integer, Control.Symptoms> byNode = new TreeMap<>();
        for (Member member : table.members()) {
            Report report = reports.get(member.info().peer());
            if (report != null && member.live()) {
                byNode.put(member.id(), report.symptoms());
            }
        }
        return new ClusterSymptoms(
                byNode,
                coordinatorsHeardAtNanos.keySet().stream()
                        .filter(peer -> reports.containsKey(peer)
                                && reports.get(peer).symptoms().cutFromStore())
                        .map(Address::toString)
                        .sorted()
                        .toList(),
                coordinatorsHeardAtNanos.keySet().stream()
                        .map(Address::toString)
                        .sorted()
                        .toList(),
                now - beganAtNanos < STANDBYS_KNOWN_AFTER_NANOS
                        ? 0
                        : Math.max(0, expectedCoordinators - coordinatorsHeardAtNanos.size()));
    }

    private synchronized void reported(Address from, Control.Symptoms symptoms) {
        reports.put(from, new Report(symptoms, clock.nanos()));
    }

    private synchronized void announced(Address from) {
        coordinatorsHeardAtNanos.put(from, clock.nanos());
    }
}
