package io.cleave.server.store;

import io.cleave.core.ring.Address;
import io.cleave.server.config.Config;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** Bars the store that a backup came from, before it is restored elsewhere, so that the cluster never has two. */
public final class Retirement {
    private static final Duration LEASE_TIMEOUT = Duration.ofSeconds(30);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

    private static final String GONE = "The old store no longer holds the cluster.";

    /** What to do about an old address that takes connections and doesn't answer. */
    public enum Silence {
        REFUSE,
        IGNORE
    }

    private Retirement() {}

    /**
     * Returns a sentence that says what became of the old store.
     *
     * @param restoration into the new store
     * @param config names the new store, and has the keys for both
     * @param stayedStopped whether the operator says that the backup is complete
     * @throws StoreException if the restore isn't allowed, or the old store shows that the cluster is running or isn't
     *     where the operator says
     */
    public static String retireSourceOf(
            Backup backup, Restoration restoration, Config config, boolean stayedStopped, Silence silence) {
        Duration patience = silence == Silence.REFUSE ? StoreSearch.PATIENCE : Duration.ZERO;
        return retireSourceOf(backup, restoration, config, stayedStopped, silence, patience);
    }

    static String retireSourceOf(
            Backup backup,
            Restoration restoration,
            Config config,
            boolean stayedStopped,
            Silence silence,
            Duration patience) {
        restoration.checkAllowed(backup);
        StoreLocation old = backup.record().location();
        if (old.equals(StoreLocation.UNKNOWN)) {
            return "The backup doesn't say which store it came from: make sure that no process uses that again.";
        }
        try (StoreSearch search = new StoreSearch(config, old, backup.table().clusterId(), patience)) {
            StoreSession holder = search.holder().orElse(null);
            if (holder != null) {
                return retire(
                        holder.repeatingLostCalls(), backup, restoration, StoreLocation.of(config), stayedStopped);
            }
            if (search.isLockedOut()) {
                return ("The old store, with %s, can't be read with these keys, and wasn't retired: never start a process"
                                + " with the old keys again.")
                        .formatted(old);
            }
            List<Address> undecided = search.undecided();
            if (!undecided.isEmpty() && silence == Silence.REFUSE) {
                throw new StoreException(
                        ("nothing was restored: the old store may be running, since %s take connections,"
                                        + " but it doesn't answer. Let it get its quorum, or stop it for good, and run this again. If"
                                        + " something else listens there, add --old-store-is-gone")
                                .formatted(undecided));
            }
            return search.allAnswered()
                    ? GONE
                    : "The old store, with %s, doesn't answer and wasn't retired: never start it again.".formatted(old);
        }
    }

    static String retire(
            StoreSession old, Backup backup, Restoration restoration, StoreLocation successor, boolean stayedStopped) {
        old.catchUp();
        StoreRecord.Stored stored =
                StoreRecord.read(old, backup.table().clusterId(), null).orElse(null);
        if (stored == null) {
            return GONE;
        }
        awaitNoLease(old);
        long version = new TableReader(old).version();
        if (version > backup.table().version()) {
            // Nodes may have joined or moved since the backup.
            new TableReader(old).load().ifPresent(newest -> restoration.checkStopped(newest.snapshot()));
        }
        if (stayedStopped && version > backup.table().version()) {
            throw new StoreException(
                    "the cluster has run since the backup of table version %d: its store has version %d. Take another backup"
                            .formatted(backup.table().version(), version));
        }
        // The two stores may be one. What was just read could then be the work of another run, which overtook this one.
        restoration.checkAllowed(backup);
        Layout layout = new Layout(old.root());
        StoreRecord retired = stored.value().retiredFor(successor);
        Fence.Answer answer = Fence.ofRecord(old, stored)
                .andAtVersion(layout.table(), version)
                .andWithout(layout.lease())
                .attempt(StoreRecord.replacement(old, stored, retired));
        // An earlier copy of the write may have landed.
        if (answer.outcome() != Fence.Outcome.WRITTEN
                && StoreRecord.read(old, backup.table().clusterId(), null)
                        .filter(now ->
                                now.value().equals(retired) && !stored.value().equals(retired))
                        .isEmpty()) {
            throw Fence.overtaken();
        }
        return "The old store, with %s, is retired.".formatted(old.location());
    }

    /** Whether a store at that location holds the cluster and isn't retired. It blocks for up to a minute if none answers. */
    public static boolean stillAnswers(StoreLocation old, String clusterId, Config config) {
        try (StoreSearch search = new StoreSearch(config, old, clusterId, StoreSearch.PATIENCE)) {
            return search.foundUnretired();
        }
    }

    /** A killed holder's lease takes a few seconds to lapse. */
    private static void awaitNoLease(StoreSession session) {
        String lease = new Layout(session.root()).lease();
        long deadline = System.nanoTime() + LEASE_TIMEOUT.toNanos();
        while (session.call(client -> client.exists(lease, false)) != null) {
            if (System.nanoTime() - deadline > 0) {
                throw new StoreException("stop every node and coordinator first; one holds the lease in the store with "
                        + session.location());
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
