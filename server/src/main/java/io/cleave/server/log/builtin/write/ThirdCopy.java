package io.cleave.server.log.builtin.write;

import io.cleave.core.table.Member;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.Placement;
import io.cleave.server.util.Alarm;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Lets one bookie take several small entries with one sync, while the two others answer promptly and so make each entry
 * durable by themselves. That saves nearly a third of the syncs and messages.
 *
 * <p>The copy that waits is the one nearest to the writer, whose {@link Tail} has the entries meanwhile. So they are on three
 * machines all the time, and in as many zones as the ledger is.
 */
final class ThirdCopy {
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(40);
    static final int MAX_BYTES = 48 << 10;

    /** Beyond their usual time, after which the third bookie stands in for a late one. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** If one of the others usually takes this much longer, as in a further zone, no entry should wait for it. */
    static final long MAX_SPREAD_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final int GAPS_AVERAGED = 64;

    /** A log that writes more often than this is paying for short waits, which the quickest two of three give best. */
    static final long MIN_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(3);

    private final ReplicaWriter third;
    private final List<ReplicaWriter> others;
    private boolean allowed;
    private boolean holding;
    private long heldSinceNanos;
    private long heldBytes;
    private long newestAtNanos;
    private long usualGapNanos = MAX_NANOS;
    private long end;

    ThirdCopy(WriteQuorum quorum, Table table, long now) {
        List<Integer> nodes = quorum.ledger().nodes();
        int writer = Ledger.writer(quorum.ledger().id());
        int nearest = Collections.min(nodes, Comparator.comparingInt(node -> distance(table, writer, node)));
        others = new ArrayList<>(quorum.replicas());
        third = others.remove(nodes.indexOf(nearest));
        allowed = quorum.ledger().countedNodes().size() == Ledger.COPIES && Placement.hasMachineForEachCopy(table);
        newestAtNanos = now;
    }

    /** A ledger that is about to end should be whole on all its bookies. */
    void forbid() {
        allowed = false;
    }

    boolean holdsBack(ReplicaWriter replica) {
        return holding && replica.equals(third);
    }

    /** Call it before an entry is first sent. */
    void newEntry(long entry, int bytes, long now) {
        usualGapNanos = Math.min(MAX_NANOS, usualGapNanos + (now - newestAtNanos - usualGapNanos) / GAPS_AVERAGED);
        newestAtNanos = now;
        end = entry + 1;
        if (!holding) {
            heldSinceNanos = now;
            heldBytes = 0;
        }
        heldBytes += bytes;
        // What is held leaves with an entry if it can, since an alarm costs a wake-up.
        boolean anotherComesInTime = now + 2 * usualGapNanos - heldSinceNanos < MAX_NANOS;
        holding = anotherComesInTime
                && usualGapNanos >= MIN_GAP_NANOS
                && (holding || third.next() == entry)
                && heldBytes + bytes <= MAX_BYTES
                && othersSuffice(entry);
        update(now);
    }

    /** Lets go of what is held, if that is due. */
    void update(long now) {
        holding = holding
                && allowed
                && now - dueAtNanos() < 0
                && others.get(0).isSound()
                && others.get(1).isSound();
    }

    long dueAtNanos() {
        if (!holding) {
            return Alarm.NEVER;
        }
        long usual = Math.max(others.get(0).usualWaitNanos(), others.get(1).usualWaitNanos());
        long latest = heldSinceNanos + MAX_NANOS;
        return bothHave(end) ? latest : Math.min(latest, newestAtNanos + usual + PATIENCE_NANOS);
    }

    private boolean othersSuffice(long entry) {
        return allowed
                && bothHave(entry)
                && Math.abs(others.get(0).usualWaitNanos() - others.get(1).usualWaitNanos()) < MAX_SPREAD_NANOS;
    }

    private boolean bothHave(long entries) {
        return others.get(0).whole() >= entries && others.get(1).whole() >= entries;
    }

    private static int distance(Table table, int from, int to) {
        Member one = table.member(from);
        Member other = table.member(to);
        if (one != null && other != null && Placement.sameMachine(one, other)) {
            return 0;
        }
        return table.zoneOf(from).equals(table.zoneOf(to)) ? 1 : 2;
    }
}
