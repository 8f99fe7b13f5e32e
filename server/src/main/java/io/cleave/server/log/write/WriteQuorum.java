package io.cleave.server.log.write;

import io.cleave.core.Invariant;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.wire.Envelope;
import java.util.List;

/** How far the ledger that is being written has got: one {@link Lane} for each of its bookies. */
final class WriteQuorum {
    private final Ledger ledger;
    private final List<Lane> lanes;

    WriteQuorum(Ledger ledger, int windowBytes) {
        this.ledger = ledger;
        this.lanes = ledger.copies().stream()
                .map(copy -> new Lane(ledger.first(), windowBytes))
                .toList();
    }

    Ledger ledger() {
        return ledger;
    }

    /** In the order of the ledger's copies. */
    List<Lane> lanes() {
        return lanes;
    }

    /** Every entry below this is on two disks. */
    long durable() {
        long highest = ledger.first();
        long second = ledger.first();
        for (Lane lane : lanes) {
            second = Math.max(second, Math.min(highest, lane.confirmed()));
            highest = Math.max(highest, lane.confirmed());
        }
        return Ledger.quorum(lanes.size()) == 1 ? highest : second;
    }

    Envelope.Stamp stamp() {
        long everywhere = Long.MAX_VALUE;
        for (Lane lane : lanes) {
            everywhere = Math.min(everywhere, lane.whole());
        }
        return new Envelope.Stamp(durable(), everywhere);
    }

    /** Leaves behind any bookie that still needs entries below this one, which the writer no longer has. */
    void forgetBelow(long entry) {
        Invariant.check(entry <= durable(), "an entry was dropped before it was durable");
        for (Lane lane : lanes) {
            lane.skipTo(entry);
        }
    }

    /** The ledger as it is if the writer leaves it now. */
    Ledger ended() {
        return ledger.endingAt(durable(), place -> lanes.get(place).whole());
    }
}
