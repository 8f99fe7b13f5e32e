package io.cleave.server.log.builtin.write;

import io.cleave.core.Invariant;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Ledger;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/** How far the ledger that is being written has got: one {@link ReplicaWriter} for each of its bookies. */
final class WriteQuorum {
    private final Ledger ledger;
    private final List<ReplicaWriter> replicas;

    /** All but a standby. */
    private final List<ReplicaWriter> counted;

    WriteQuorum(Ledger ledger, int windowBytes) {
        this.ledger = ledger;
        this.replicas = ledger.copies().stream()
                .map(copy -> new ReplicaWriter(ledger.first(), windowBytes))
                .toList();
        counted = ledger.countedNodes().stream()
                .map(node -> replicas.get(ledger.nodes().indexOf(node)))
                .toList();
    }

    Ledger ledger() {
        return ledger;
    }

    /** In the order of the ledger's copies. */
    List<ReplicaWriter> replicas() {
        return replicas;
    }

    int nodeAt(int place) {
        return ledger.copies().get(place).node();
    }

    /** Whether an entry can become durable only in some full disk's reserve. */
    boolean needsReserve(IntPredicate isFull, long now) {
        int full = 0;
        int usable = 0;
        for (int place = 0; place < replicas.size(); place++) {
            if (!counted.contains(replicas.get(place))) {
                continue;
            }
            if (isFull.test(nodeAt(place))) {
                full++;
            } else if (!replicas.get(place).isStuck(now)) {
                usable++;
            }
        }
        return full > 0 && usable < Ledger.quorum(replicas.size());
    }

    /** The nodes that lack some entry below this one. */
    List<Integer> lacking(long entry) {
        return IntStream.range(0, replicas.size())
                .filter(place -> replicas.get(place).whole() < entry)
                .mapToObj(this::nodeAt)
                .toList();
    }

    /** Every entry below this is on two disks. */
    long durable() {
        long highest = ledger.first();
        long second = ledger.first();
        for (ReplicaWriter replica : counted) {
            second = Math.max(second, Math.min(highest, replica.confirmed()));
            highest = Math.max(highest, replica.confirmed());
        }
        return Ledger.quorum(replicas.size()) == 1 ? highest : second;
    }

    Envelope.Watermarks stamp() {
        long durable = durable();
        long everywhere = durable;
        for (ReplicaWriter replica : replicas) {
            everywhere = Math.min(everywhere, replica.whole());
        }
        return durable == 0 ? Envelope.Watermarks.NOTHING_YET : new Envelope.Watermarks(durable, everywhere);
    }

    /** Leaves behind any bookie that still needs entries below this one, which the writer no longer has. */
    void forgetBelow(long entry) {
        Invariant.check(entry <= durable(), "an entry was dropped before it was durable");
        for (ReplicaWriter replica : replicas) {
            replica.skipTo(entry);
        }
    }

    /** The ledger as it is if the writer leaves it now. */
    Ledger ended() {
        return ledger.endingAt(durable(), place -> replicas.get(place).whole());
    }
}
