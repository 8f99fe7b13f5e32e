package io.cleave.lab.run;

import io.cleave.core.table.Table;
import io.cleave.lab.check.Checker;
import io.cleave.lab.cluster.CoreAssignment;
import io.cleave.lab.fault.Starvation;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Threads;
import io.cleave.lab.report.Report;
import io.cleave.lab.traffic.Load;
import io.cleave.lab.traffic.Share;
import io.cleave.lab.workload.Workload;
import io.cleave.server.admin.api.RetentionOrder;
import java.nio.file.Path;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** One workload on a cluster that serves: its traffic, its events, and the check of all that was recorded. */
public final class LabRun {
    static final String STALE_WRITE = "rejected by the store: lower fence";
    /** Copying a disk stops its process, so that is done as the warm-up ends, before waits are timed. */
    static final long DISK_COPY_LEAD = 1500 * LabClock.MILLISECOND;

    private final Workload workload;
    private final RunningCluster stage;
    private final ProgressLog progress;
    private final Path history;

    /** @param history a folder for what the clients sent and got back */
    public LabRun(Workload workload, RunningCluster stage, ProgressLog progress, Path history) {
        this.workload = workload;
        this.stage = stage;
        this.progress = progress;
        this.history = history;
    }

    /** Runs the workload and reads everything back. The cluster isn't needed after that. */
    public RunRecord record() throws InterruptedException {
        Table table = stage.dealtTable();
        if (!workload.topics().reclaimAfter().isZero()) {
            stage.cluster()
                    .admin()
                    .setRetention(new RetentionOrder(
                            null, null, workload.topics().reclaimAfter().toMillis(), true, false, false));
        }
        Operator operator = new Operator(stage.cluster().admin(), stage.history(), Load.hotPartitions(workload, table));
        try (Load load = Load.connect(
                workload,
                Share.WHOLE,
                table,
                stage.cluster().endpointsFor(workload.traffic()),
                Folders.create(history))) {
            progress.say("writing the history of %,d topics"
                    .formatted(workload.topics().count()));
            try {
                load.preload(stage.cluster()::admin);
                return run(load, operator);
            } finally {
                load.throwIfOutOfSockets();
            }
        }
    }

    public Report check(RunRecord run) {
        progress.say("checking every append");
        return Report.of(workload, run, Checker.check(history, run));
    }

    private RunRecord run(Load load, Operator operator) throws InterruptedException {
        Workload.Traffic traffic = workload.traffic();
        progress.say("sending %,.0f appends a second: %d s of warm-up, then %d s on the clock"
                .formatted(
                        traffic.rate(),
                        traffic.warmup().toSeconds(),
                        traffic.duration().toSeconds()));
        CoreAssignment cores =
                new CoreAssignment(stage.cluster(), workload.cluster().coresPerNode());
        operator.watch(load.heat());
        operator.applyPolicy(workload.cluster());
        long clockStart = LabClock.now() + LabClock.micros(traffic.warmup()) + 200 * LabClock.MILLISECOND;
        long trafficEnd = clockStart + LabClock.micros(traffic.duration());
        ScheduledExecutorService ticker = Executors.newSingleThreadScheduledExecutor(Threads.named("progress"));
        try (Gauges gauges = new Gauges(stage.cluster(), progress, clockStart, trafficEnd, PartRole.ALONE);
                Observer observer = new Observer(stage.cluster(), clockStart, trafficEnd, PartRole.ALONE);
                Starvation unused = stage.faults().stealCores(workload, clockStart);
                EventRunner runner = new EventRunner(workload, stage, operator, progress, clockStart, PartRole.ALONE)) {
            ticker.scheduleWithFixedDelay(() -> showProgress(operator), 0, 100, TimeUnit.MILLISECONDS);
            load.start(clockStart);
            LabClock.sleepUntil(clockStart - DISK_COPY_LEAD);
            stage.faults().saveDisks(workload.events());
            LabClock.sleepUntil(clockStart);
            try (cores) {
                cores.apply();
                runner.play();
                runner.finish();
                load.drain();
            }
            progress.say("reading every topic back");
            load.readBack();
            runner.awaitUnasked();
            return new RunRecord(
                    clockStart,
                    trafficEnd,
                    runner.happenings(),
                    operator.commands(),
                    stage.history().commits(),
                    stage.history().readAfresh(),
                    gauges.rings(),
                    gauges.use(),
                    FirstCopies.repeated(stage.logged(FirstCopies.MARK)),
                    stage.logged(STALE_WRITE).size(),
                    observer.observations());
        } finally {
            ticker.shutdownNow();
        }
    }

    private void showProgress(Operator operator) {
        operator.newest().flatMap(order -> order.in(stage.history().view())).ifPresent(progress::progress);
    }
}
