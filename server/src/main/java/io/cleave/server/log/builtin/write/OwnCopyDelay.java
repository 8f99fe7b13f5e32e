package io.cleave.server.log.builtin.write;

import io.cleave.server.log.chain.Ledger;
import io.cleave.server.util.Alarm;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Lets the bookie on the writer's own node take several entries with one sync, while the two others answer promptly and so
 * make each entry durable by themselves. That saves up to a third of the syncs. It is the own copy that waits, because until
 * it is written the same node has the entries in its {@link Tail}: losing any two nodes still leaves one that has them.
 */
final class OwnCopyDelay {
    static final long MAX_NANOS = TimeUnit.MILLISECONDS.toNanos(Long.getLong("x.hold", 25));
    static final int MAX_BYTES = 256 << 10;

    /** Beyond their usual time, after which the own bookie is asked to stand in for a late one. */
    static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    /** If one of the others is usually this much slower, as in a further zone, no entry should wait for it. */
    static final long MAX_SPREAD_NANOS = TimeUnit.MICROSECONDS.toNanos(400);

    private final @Nullable ReplicaWriter own;
    private final List<ReplicaWriter> others;
    private boolean allowed = true;
    private boolean holding;
    private long heldSinceNanos;
    private long heldBytes;
    private long newestAtNanos;
    private long end;

    OwnCopyDelay(WriteQuorum quorum, long now) {
        others = new ArrayList<>(quorum.replicas());
        int place =
                quorum.ledger().nodes().indexOf(Ledger.writer(quorum.ledger().id()));
        own = place >= 0 && others.size() == Ledger.COPIES ? others.remove(place) : null;
        newestAtNanos = now - MAX_NANOS;
    }

    /** A ledger that is about to end should be whole on all its bookies. */
    void forbid() {
        allowed = false;
    }

    boolean holdsBack(ReplicaWriter replica) {
        return holding && replica.equals(own);
    }

    /** Call it before an entry is first sent. */
    void newEntry(long entry, int bytes, long now) {
        boolean busy = now - newestAtNanos < MAX_NANOS / 2;
        newestAtNanos = now;
        end = entry + 1;
        if (!holding) {
            heldSinceNanos = now;
            heldBytes = 0;
        }
        heldBytes += bytes;
        holding = own != null
                && busy
                && (holding || own.next() == entry)
                && heldBytes < MAX_BYTES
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
        return bothHave(entry)
                && Math.abs(others.get(0).usualWaitNanos() - others.get(1).usualWaitNanos()) < MAX_SPREAD_NANOS;
    }

    private boolean bothHave(long entries) {
        return others.get(0).whole() >= entries && others.get(1).whole() >= entries;
    }
}
