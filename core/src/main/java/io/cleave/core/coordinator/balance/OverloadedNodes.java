package io.cleave.core.coordinator.balance;

import io.cleave.core.coordinator.state.TermClock;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.Partition;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Says which nodes are to be relieved. Just after nodes have come or gone, uneven load is their doing and will stay, so it
 * is acted on soon. At other times it is the traffic's doing and may pass, so it must last for minutes.
 */
final class OverloadedNodes {
    private static final long LOOK_EVERY_MS = 500;

    /** A node that is only being restarted is back by then, and takes its share again. */
    private static final long WAIT_AFTER_DEPARTURE_MS = 15_000;

    private static final long UPHEAVAL_MS = 60_000;
    /** Load that becomes uneven after it has been even for so long is no longer the upheaval's doing. */
    private static final long CALM_MS = 5000;

    /** Longer than the burst in which clients catch up after an outage. */
    private static final long LASTING_IN_UPHEAVAL_MS = 10_000;

    private static final long LASTING_MS = 300_000;

    private final TermClock time;
    private final Map<Incarnation, Long> overloadedSince = new HashMap<>();
    private final Set<Incarnation> due = new HashSet<>();

    /** By first hash, when each partition was last moved for its load, split or merged. It then stays for minutes, or until the next upheaval. */
    private final Map<Long, Long> placedAt = new HashMap<>();

    private long upheavalFrom;
    private long upheavalUntil;
    private long lookedAt;
    private long unevenAt;

    OverloadedNodes(TermClock time) {
        this.time = time;
    }

    void nodeArrived(long readyInMs) {
        beginUpheaval(readyInMs);
    }

    void nodeDeparted() {
        beginUpheaval(WAIT_AFTER_DEPARTURE_MS);
    }

    boolean isTimeToLook() {
        return time.since(lookedAt) >= LOOK_EVERY_MS;
    }

    /** @param settled whether every partition has reached the node that is to have it */
    void look(List<Member> nodes, Evenness evenness, boolean settled) {
        lookedAt = time.now();
        placedAt.values().removeIf(at -> !isRecent(time.since(at)));
        boolean inUpheaval = time.now() >= upheavalFrom && time.now() < upheavalUntil;
        Map<Incarnation, Long> earlier = Map.copyOf(overloadedSince);
        Set<Incarnation> begun = Set.copyOf(due);
        overloadedSince.clear();
        due.clear();
        for (Member member : nodes) {
            Incarnation node = member.incarnation();
            boolean overloaded = evenness.isOverloaded(member);
            if (overloaded) {
                overloadedSince.put(node, earlier.getOrDefault(node, time.now()));
            }
            if ((overloaded && overloadedForMs(node) >= (inUpheaval ? LASTING_IN_UPHEAVAL_MS : LASTING_MS))
                    || (begun.contains(node) && evenness.isAboveItsShare(member, Evenness.LEAST_EXCESS))) {
                due.add(node);
            }
        }
        if (!settled || !overloadedSince.isEmpty() || time.now() < upheavalFrom) {
            unevenAt = time.now();
        } else if (time.since(unevenAt) >= CALM_MS) {
            upheavalUntil = 0;
        }
    }

    long overloadedForMs(Incarnation node) {
        return time.since(overloadedSince.getOrDefault(node, time.now()));
    }

    void relieveNow(Incarnation node) {
        due.add(node);
    }

    /** No move helps it, so it must qualify again. */
    void giveUpOn(Incarnation node) {
        due.remove(node);
    }

    boolean anyDue() {
        return !due.isEmpty();
    }

    boolean isDue(Member member) {
        return due.contains(member.incarnation());
    }

    static boolean isRecent(long ageMs) {
        return ageMs < LASTING_MS;
    }

    void placed(HashRange range) {
        placedAt.put(range.first(), time.now());
    }

    boolean mayMove(Partition partition) {
        return !placedAt.containsKey(partition.range().first());
    }

    private void beginUpheaval(long afterMs) {
        upheavalFrom = time.now() + afterMs;
        due.clear();
        upheavalUntil = time.now() + UPHEAVAL_MS;
        placedAt.clear();
    }
}
