package io.cleave.server.admin;

import io.cleave.core.coordinator.state.Overview;
import io.cleave.server.admin.api.AdminException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The cluster's health for a scrape. A scrape that times out silences every alert about the cluster, so it waits only
 * briefly for the store. After that it uses what the store last said, and the late answer serves the next scrape.
 */
final class ScrapedHealth {
    private static final Duration WAIT_FOR_STORE = Duration.ofMillis(300);

    /** Longer than the usual intervals between scrapes. */
    private static final Duration USABLE_FOR = Duration.ofSeconds(90);

    private record Gathered(ClusterHealth health, long atNanos) {}

    private final Candidate candidate;
    private final LeaseHolder leaseHolder;
    private CompletableFuture<Optional<ClusterHealth>> gathering = CompletableFuture.completedFuture(Optional.empty());
    private volatile @Nullable Gathered last;

    ScrapedHealth(Candidate candidate, LeaseHolder leaseHolder) {
        this.candidate = candidate;
        this.leaseHolder = leaseHolder;
    }

    /** A holder that doesn't answer is as good as none, and the rest of its process must still be scraped. */
    Optional<ClusterHealth> ifLeading() {
        CompletableFuture<Optional<ClusterHealth>> fresh = gatherUnlessUnderWay();
        try {
            return fresh.copy()
                    .orTimeout(WAIT_FOR_STORE.toMillis(), TimeUnit.MILLISECONDS)
                    .join();
        } catch (CompletionException late) {
            Gathered earlier = last;
            return fresh.isDone() || earlier == null || System.nanoTime() - earlier.atNanos() > USABLE_FOR.toNanos()
                    ? fresh.join()
                    : updatedFromMemory(earlier.health());
        }
    }

    private synchronized CompletableFuture<Optional<ClusterHealth>> gatherUnlessUnderWay() {
        if (gathering.isDone()) {
            gathering = CompletableFuture.supplyAsync(this::gather, task -> {
                Thread thread = new Thread(task, "scraped-health");
                thread.setDaemon(true);
                thread.start();
            });
        }
        return gathering;
    }

    private Optional<ClusterHealth> gather() {
        try {
            ClusterHealth health = ClusterHealth.gather(candidate, leaseHolder);
            last = new Gathered(health, System.nanoTime());
            return Optional.of(health);
        } catch (LeaseHolder.Elsewhere | AdminException e) {
            last = null;
            return Optional.empty();
        }
    }

    private Optional<ClusterHealth> updatedFromMemory(ClusterHealth earlier) {
        try {
            Overview overview = leaseHolder.overviewFromMemory();
            return Optional.of(new ClusterHealth(
                    leaseHolder.viewsOf(overview),
                    earlier.confirmed(),
                    earlier.copies(),
                    candidate.storeMembers(),
                    candidate.storeObstacle(),
                    candidate.symptoms()));
        } catch (LeaseHolder.Elsewhere | AdminException e) {
            return Optional.empty();
        }
    }
}
