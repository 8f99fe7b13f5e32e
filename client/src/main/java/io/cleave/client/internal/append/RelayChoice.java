package io.cleave.client.internal.append;

import io.cleave.client.internal.transport.Transport;
import io.cleave.core.protocol.Relayed;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Which relay, if any, carries this client's appends to one owner. The owner names relays while it is hot. */
final class RelayChoice {
    /** A relay, and the ticket to show it. */
    record Relay(int node, Relayed.Ticket ticket) {}

    /** Well within the time for which the owner honours a ticket. */
    private static final long ADVICE_LIFE_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final long AVOIDED_NANOS = TimeUnit.SECONDS.toNanos(5);
    /** After so many relays in a row have failed, the owner itself is asked. */
    private static final int MAX_FAILURES = 2;

    private static final long CONNECT_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
    static final int NONE = -1;

    private final long clientSeed;
    private final Map<Integer, Long> failedAtNanos = new HashMap<>();
    private Relayed.Advice advice = Relayed.Advice.DIRECT;
    private long advisedAtNanos;
    private int chosen = NONE;
    private int nextBest = NONE;

    /** The relay that the owner has stopped naming, which serves until the connection to the chosen one is open. */
    private int former = NONE;

    private long chosenAtNanos;
    private boolean relaying;
    private int failures;

    /** @param clientSeed the same for all of a client's owners, so that it keeps its relay when its topics move */
    RelayChoice(long clientSeed) {
        this.clientSeed = clientSeed;
    }

    /** Null if there is none, or its connection isn't open. */
    @Nullable
    Relay pick(Transport direct, long nowNanos) {
        if (chosen == NONE || nowNanos - advisedAtNanos > ADVICE_LIFE_NANOS) {
            relaying = false;
            return null;
        }
        if (direct.toRelays().isReady(chosen)) {
            chosenAtNanos = nowNanos;
            relaying = true;
            former = NONE;
            return new Relay(chosen, advice.ticket());
        }
        if (former != NONE
                && nowNanos - chosenAtNanos < CONNECT_WITHIN_NANOS
                && direct.toRelays().isReady(former)) {
            return new Relay(former, advice.ticket());
        }
        if (nowNanos - chosenAtNanos > ADVICE_LIFE_NANOS) {
            avoid(chosen, nowNanos);
        }
        return null;
    }

    /** The next request goes directly, whatever the advice. */
    @Nullable
    Relay bypass() {
        relaying = false;
        return null;
    }

    /**
     * Whether appends should wait for the next relay's connection. When relays are slow, they are slow for a thousand
     * clients at once, and the owner would drown if all of those turned to it.
     */
    boolean isChangingRelay(long nowNanos) {
        return relaying && chosen != NONE && nowNanos - chosenAtNanos < CONNECT_WITHIN_NANOS;
    }

    /**
     * @param via null if the request went directly
     * @param given what the response advised, or null
     */
    void answered(@Nullable Relay via, Relayed.@Nullable Advice given, long nowNanos) {
        if (via != null && given == null) {
            avoid(via.node(), nowNanos);
            return;
        }
        failures = 0;
        List<Integer> before = advice.relays();
        advice = Objects.requireNonNullElse(given, Relayed.Advice.DIRECT);
        advisedAtNanos = nowNanos;
        // A relay that is new in the list must get its share of the clients.
        if (chosen == NONE || !advice.relays().equals(before)) {
            former = relaying && former == NONE ? chosen : former;
            choose(nowNanos);
        }
    }

    /** Whom this client would turn to if its relay failed, or {@link #NONE}. */
    int nextBest() {
        return nextBest;
    }

    /** The advice stands. The ordinary watch on the owner's connection takes over the doubt. */
    void directRequestLost() {
        failures = 0;
        chosen = NONE;
    }

    /** Whether the owner named relays when it last answered. */
    boolean areAdvised() {
        return !advice.relays().isEmpty();
    }

    private void choose(long nowNanos) {
        chosen = NONE;
        nextBest = NONE;
        chosenAtNanos = nowNanos;
        if (!advice.relays().isEmpty()) {
            failedAtNanos.values().removeIf(at -> nowNanos - at > AVOIDED_NANOS);
            chosen = bestBesides(NONE);
            nextBest = bestBesides(chosen);
        }
    }

    private int bestBesides(int taken) {
        return advice.relays().stream()
                .filter(relay -> relay != taken && !failedAtNanos.containsKey(relay))
                .max(Comparator.comparingLong(relay -> HashCommon.murmurHash3(clientSeed + relay)))
                .orElse(NONE);
    }

    /** The advice for each node that is taking topics over from this owner, which holds until that node gives its own. */
    List<Relayed.Advice> adviceForDestinations(long nowNanos) {
        return chosen == NONE || nowNanos - advisedAtNanos > ADVICE_LIFE_NANOS
                ? List.of()
                : advice.destinations().stream()
                        .map(ticket -> new Relayed.Advice(List.of(chosen), ticket))
                        .toList();
    }

    /** Whether a relay has failed and the owner hasn't answered since, so that the fault may be the owner's. */
    boolean isOwnerInDoubt() {
        return failures > 0;
    }

    boolean isSilent(Transport direct) {
        return isOwnerInDoubt()
                || (relaying && chosen != NONE && direct.toRelays().isLate(chosen));
    }

    private void avoid(int relay, long nowNanos) {
        failedAtNanos.put(relay, nowNanos);
        former = relay == former ? NONE : former;
        if (relay == chosen) {
            choose(nowNanos);
            chosen = ++failures < MAX_FAILURES ? chosen : NONE;
        }
    }
}
