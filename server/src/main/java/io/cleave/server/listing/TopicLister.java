package io.cleave.server.listing;

import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.listing.Lister;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Network;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Runs a {@link Lister} on a thread, for callers on any other. It does nothing while nobody lists. */
public final class TopicLister {
    private final Lister lister;
    private final ScheduledExecutorService thread;
    private boolean tickScheduled;

    public TopicLister(
            Network network,
            Clock clock,
            Supplier<Table> tables,
            Runnable refreshTable,
            ScheduledExecutorService thread) {
        this.thread = thread;
        lister = new Lister(
                network,
                clock,
                tables,
                refreshTable,
                ThreadLocalRandom.current().nextLong(1L << 62));
    }

    /** Always succeeds, soon after the query's timeout at the latest, and completes on the lister's thread. */
    public CompletableFuture<ListPage> list(ListQuery query) {
        CompletableFuture<ListPage> page = new CompletableFuture<>();
        thread.execute(() -> {
            lister.list(query, page::complete);
            keepTicking();
        });
        return page;
    }

    public void receive(Address from, Directory message) {
        boolean isAnswer = message instanceof Directory.Listed || message instanceof Directory.NotListed;
        if (isAnswer && !thread.isShutdown()) {
            thread.execute(() -> lister.receive(message));
        }
    }

    private void keepTicking() {
        if (!tickScheduled && !lister.isIdle()) {
            tickScheduled = true;
            thread.schedule(Bugs.guarded(this::tick), Lister.TICK.toNanos(), TimeUnit.NANOSECONDS);
        }
    }

    private void tick() {
        tickScheduled = false;
        lister.tick();
        keepTicking();
    }
}
