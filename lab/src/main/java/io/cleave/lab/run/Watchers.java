package io.cleave.lab.run;

import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.os.Threads;
import io.cleave.server.admin.api.AdminClient;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Stands in for operators who watch a run. Each has the console open at one coordinator, and scrapes the lease holder's
 * metrics. As in the console, a panel asks again a fixed time after its last answer, or after it has given up.
 */
public final class Watchers implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(5);
    private static final long SCRAPE_EVERY_MS = 5000;

    /** @param path {@code %d} stands for the time of the last poll */
    private record Panel(String path, long everyMs) {}

    private static final List<Panel> PANELS = List.of(
            new Panel("/v1/status", 2000),
            new Panel("/v1/latency/recent?busiest=1", 2000),
            new Panel("/v1/partitions?busiest=7", 1000),
            new Panel("/v1/latency/recent?busiest=70", 1000),
            new Panel("/v1/splits", 300),
            new Panel("/v1/heat?after_ms=%d", 1000),
            new Panel("/v1/latency?after_ms=%d", 1000),
            new Panel("/v1/policy", 1000),
            new Panel("/v1/groups?limit=6", 2000),
            new Panel("/v1/history?limit=7", 3000));

    private final ScheduledExecutorService threads;
    private final AdminClient admin;
    private final ProgressLog progress;
    private final LongAdder asked = new LongAdder();
    private final LongAdder answered = new LongAdder();

    public Watchers(int count, RunningCluster stage, ProgressLog progress) {
        LocalCluster cluster = stage.cluster();
        this.progress = progress;
        admin = cluster.admin(PATIENCE);
        threads = Executors.newScheduledThreadPool(count * (PANELS.size() + 1), Threads.named("watcher"));
        List<Address> coordinators = cluster.adminAddresses();
        for (int i = 0; i < count; i++) {
            Address console = coordinators.get(i % coordinators.size());
            PANELS.forEach(panel -> poll(() -> console, panel));
            poll(() -> stage.history().view().table().leader().admin(), new Panel("/metrics", SCRAPE_EVERY_MS));
        }
    }

    private void poll(Supplier<Address> coordinator, Panel panel) {
        var unused = threads.scheduleWithFixedDelay(
                () -> ask(coordinator.get(), panel), 0, panel.everyMs(), TimeUnit.MILLISECONDS);
    }

    private void ask(Address coordinator, Panel panel) {
        asked.increment();
        try {
            String path = panel.path().formatted(System.currentTimeMillis() - panel.everyMs());
            answered.add(admin.fetch(coordinator, path).status() == 200 ? 1 : 0);
        } catch (IOException away) {
            // The workload's faults stop coordinators. It counts as unanswered.
        }
    }

    @Override
    public void close() {
        threads.shutdownNow();
        if (asked.sum() > 0) {
            progress.say("the watchers got an answer to %,d of %,d calls".formatted(answered.sum(), asked.sum()));
        }
    }
}
