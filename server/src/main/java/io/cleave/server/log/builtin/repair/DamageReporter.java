package io.cleave.server.log.builtin.repair;

import io.cleave.server.log.builtin.bookie.LocalBookie;
import io.cleave.server.log.builtin.disk.Entries;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainLookup;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.time.Scheduler;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import org.apache.zookeeper.KeeperException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes into the chains what this node's bookie has found damaged or missing, so that repair restores it. */
public final class DamageReporter {
    private static final Logger LOG = LoggerFactory.getLogger(DamageReporter.class);
    private static final Duration PAUSE = Duration.ofSeconds(1);
    private static final int ATTEMPTS = 10;

    private final int self;
    private final ChainStore chains;
    private final Entries store;
    private final Scheduler scheduler;

    /** By ended ledger, the first missing entry as of the last report. */
    private final Map<Long, Long> reported = new HashMap<>();

    private DamageReporter(int self, ChainStore chains, Entries store, Scheduler scheduler) {
        this.self = self;
        this.chains = chains;
        this.store = store;
        this.scheduler = scheduler;
    }

    public static Scheduler.Task start(int self, ChainStore chains, LocalBookie host, Scheduler scheduler) {
        DamageReporter reporter = new DamageReporter(self, chains, host.bookie().store(), scheduler);
        return scheduler.repeat("log-damage", PAUSE, reporter::round);
    }

    /** Old damage is looked at in every round, since repair may have mended only a part of it. */
    private Duration round() throws InterruptedException {
        try {
            Set<Long> damaged = new TreeSet<>(store.damagedLedgers());
            reported.keySet().retainAll(damaged);
            if (!damaged.isEmpty()) {
                ChainLookup lookup = new ChainLookup(scheduler.await(chains.logIds()), chains, scheduler);
                for (long ledgerId : damaged) {
                    Optional<Ledger> ledger = lookup.ledger(ledgerId);
                    if (ledger.isPresent()) {
                        report(lookup.logOf(ledgerId).orElseThrow(), ledger.get());
                    }
                }
            }
        } catch (IOException | ExecutionException | TimeoutException e) {
            LOG.debug("damage can't be reported for now: {}", e.toString());
        }
        return PAUSE;
    }

    /** The writer of an open ledger ends it when it sees the report. */
    private void report(long logId, Ledger ledger) throws InterruptedException, ExecutionException, TimeoutException {
        long missing = ledger.isOpen() ? Math.max(0, ledger.first()) : firstMissing(ledger);
        boolean news = ledger.isOpen()
                ? ledger.copyOn(self).isPresent() && !ledger.damagedOn().contains(self)
                : ledger.vouchesFor(self, missing);
        if (news) {
            LOG.warn(
                    "this node's copy of ledger {} is damaged, and will be repaired from entry {}",
                    ledger.id(),
                    missing);
        }
        // Even where the chain vouches for too little to be changed, a write stops a claim that repair has on its way.
        boolean newDamage =
                !ledger.isOpen() && missing < ledger.end() && reported.getOrDefault(ledger.id(), -1L) != missing;
        if (news || newDamage) {
            doubt(logId, ledger.id(), missing);
            if (!ledger.isOpen()) {
                reported.put(ledger.id(), missing);
            }
        }
    }

    private void doubt(long logId, long ledgerId, long from)
            throws InterruptedException, ExecutionException, TimeoutException {
        for (int attempt = 0; attempt < ATTEMPTS; attempt++) {
            ChainStore.Stored before = scheduler.await(chains.fetch(logId));
            Chain after = before.chain().repair(ledgerId, now -> now.doubting(self, from));
            if (after.ledger(ledgerId).isEmpty() || replace(logId, before, after)) {
                return;
            }
        }
        throw new TimeoutException("the chain keeps changing");
    }

    /** A log that has been removed meanwhile mustn't end the round, or the other ledgers would pass for whole until the next. */
    private boolean replace(long logId, ChainStore.Stored before, Chain after)
            throws InterruptedException, ExecutionException, TimeoutException {
        try {
            return scheduler.await(chains.replace(logId, before, after));
        } catch (ExecutionException e) {
            if (e.getCause() instanceof KeeperException.NoNodeException) {
                return true;
            }
            throw e;
        }
    }

    /** A bookie that is still reading a damaged file vouches for none of the ledgers in it. */
    private long firstMissing(Ledger ledger) {
        try {
            long missing = store.firstMissing(ledger.id(), ledger.first());
            while (ledger.holes().at(missing).isPresent()) {
                missing = store.firstMissing(ledger.id(), ledger.holes().skip(missing));
            }
            return missing;
        } catch (IOException unknown) {
            return ledger.first();
        }
    }
}
