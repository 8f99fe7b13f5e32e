package io.cleave.server.log.builtin.space;

import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.builtin.wire.EntryIds;
import io.cleave.server.log.builtin.wire.Envelope;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.loss.Losses;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.channels.ClosedByInterruptException;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds acknowledged entries on this disk that lie beyond the end of their closed log. The log was then closed without
 * this disk, which may have the only copy. A ledger that the store never heard of is left out: only an accepted loss
 * leaves one.
 */
final class DiskWitness {
    private static final Logger LOG = LoggerFactory.getLogger(DiskWitness.class);

    private final int node;
    private final Entries disk;
    private final Losses losses;

    DiskWitness(int node, Entries disk, Losses losses) {
        this.node = node;
        this.disk = disk;
        this.losses = losses;
    }

    /** Reports such a ledger, and says whether that report still stands. The ledger must be kept while it does. */
    boolean showsALoss(long ledgerId, ChainLookup lookup, Table table)
            throws IOException, InterruptedException, ExecutionException, TimeoutException {
        Optional<Long> logId = lookup.logOf(ledgerId);
        Chain chain = logId.isEmpty() ? Chain.UNWRITTEN : lookup.chain(logId.get());
        if (chain.state() != Chain.State.CLOSED || ledgerId > chain.lastLedgerId() || isFollowed(ledgerId, chain)) {
            return false;
        }
        boolean wasAsked = chain.ledger(ledgerId)
                .filter(its -> its.isUploaded() || its.copyOn(node).isPresent())
                .isPresent();
        long acknowledged = acknowledgedIn(ledgerId, table.tableEpoch() > 0 && !wasAsked);
        return acknowledged > chain.end()
                && report(
                        "holder-of-ledger-" + ledgerId,
                        ("the log of %s ends after %d entries, but this node's copy of its ledger %d shows that at least %d"
                                        + " were acknowledged. It may be the only copy, and is kept until this report is"
                                        + " deleted or the retention has passed")
                                .formatted(Incarnation.ofLog(logId.get()), chain.end(), ledgerId, acknowledged));
    }

    /** A disk that is too full for the report needs the rest of the sweep all the more. */
    private boolean report(String subject, String text) {
        try {
            return losses.report(subject, text);
        } catch (IOException e) {
            LOG.warn("the report can't be saved for now: {}", e.toString());
            return true;
        }
    }

    /** Whether the log goes on in a later ledger, so that this one's entries all lie before its end. */
    private static boolean isFollowed(long ledgerId, Chain chain) {
        return chain.ledgers().stream().anyMatch(ledger -> ledger.id() > ledgerId);
    }

    /**
     * A writer's entry says how many were durable before it. Repair's says nothing, but repair copies only ended ledgers.
     *
     * @param mayBeRepairs whether an entry that says nothing can't be one that a closer wrote back
     */
    private long acknowledgedIn(long ledgerId, boolean mayBeRepairs) throws IOException {
        ByteBuf last;
        try {
            last = disk.readLast(ledgerId, EntryIds.HIGHEST_ENTRY).orElse(null);
        } catch (ClosedByInterruptException stopping) {
            throw stopping;
        } catch (IOException unreadable) {
            // It shows nothing, and mustn't keep everything else from expiring.
            return 0;
        }
        if (last == null) {
            return 0;
        }
        try {
            Envelope.Watermarks stamp = Envelope.stampOf(last);
            return mayBeRepairs && stamp.equals(Envelope.Watermarks.NONE) ? Envelope.idOf(last) + 1 : stamp.durable();
        } finally {
            last.release();
        }
    }
}
