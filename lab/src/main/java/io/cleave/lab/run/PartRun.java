package io.cleave.lab.run;

import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.lab.check.Checker;
import io.cleave.lab.check.Findings;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.CoreAssignment;
import io.cleave.lab.cluster.Fleet;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.fault.Starvation;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.history.RunRecord.SeenCommit;
import io.cleave.lab.os.LabException;
import io.cleave.lab.os.Threads;
import io.cleave.lab.traffic.Load;
import io.cleave.lab.traffic.Share;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One machine's part of a run across several: its servers, its share of the load, and its share of the events. Parts
 * never talk to each other. Started again with the same arguments, a part carries on where it died.
 */
public final class PartRun {
    /**
     * @param startAt when the warm-up begins, by the {@link LabClock}
     * @param linger how long servers stay up after the traffic, for the read-back
     * @param skew how far apart two machines' clocks may be
     * @param watchers how many {@link Watchers} the part that operates keeps up
     */
    public record Terms(
            Fleet fleet,
            ClusterSpec spec,
            Path folder,
            Path result,
            long startAt,
            Duration linger,
            Duration skew,
            int watchers) {}

    private final Workload workload;
    private final Terms terms;
    private final ProgressLog progress;
    private final PartRole duty;
    private final long clockStart;
    private final long trafficEnd;
    private final boolean fresh;
    private final PartCheckpoint earlier;
    private volatile @Nullable Load load;

    public PartRun(Workload workload, Terms terms, ProgressLog progress) {
        if (RunningCluster.needsSandbox(workload)) {
            throw new LabException("a part doesn't change its machine's network or pause its clients: take cut, slow,"
                    + " cut_from_store and such pauses out of the workload, and do them from outside");
        }
        this.workload = workload;
        this.terms = terms;
        this.progress = progress;
        duty = new PartRole(terms.fleet().loadIndex() == 0, false);
        clockStart = terms.startAt() + LabClock.micros(workload.traffic().warmup());
        trafficEnd = clockStart + LabClock.micros(workload.traffic().duration());
        fresh = !Files.exists(diaryFile());
        earlier = fresh
                ? PartCheckpoint.blank(clockStart)
                : PartFiles.read(diaryFile(), PartCheckpoint.class).reopened();
        if (earlier.clockStart() != clockStart) {
            throw new LabException(terms.folder() + " holds a run that started at another time; give an empty folder");
        }
        if (fresh && LabClock.now() > terms.startAt()) {
            throw new LabException("the time to start has passed, and " + terms.folder() + " holds no run to carry on");
        }
    }

    private Path diaryFile() {
        return terms.folder().resolve("diary");
    }

    private Path historyFolder() {
        return terms.folder().resolve("history");
    }

    /** Writes the result as soon as it has one, and returns when its servers are no longer needed. */
    public void run() throws IOException, InterruptedException {
        if (fresh) {
            Files.deleteIfExists(terms.result());
        }
        PartFiles.write(diaryFile(), earlier);
        Path folder = terms.folder().resolve("cluster");
        try (RunningCluster stage = RunningCluster.of(LocalCluster.startPart(
                folder, terms.spec(), terms.fleet(), fresh, RunningCluster.jvmOptions(workload, folder)))) {
            List<ServerProcess> own = stage.cluster().processes().stream()
                    .filter(ServerProcess::isHere)
                    .toList();
            progress.say("%s %s, at %d s by the run's clock"
                    .formatted(
                            fresh ? "running" : "carrying on with",
                            own.isEmpty() ? "load only" : own,
                            (LabClock.now() - clockStart) / LabClock.SECOND));
            if (!Files.exists(terms.result())) {
                PartFiles.write(terms.result(), resultOf(play(stage), stage));
                progress.say("wrote " + terms.result());
            }
            if (!own.isEmpty()) {
                LabClock.sleepUntil(trafficEnd + LabClock.micros(terms.linger()));
            }
        }
    }

    private RunRecord play(RunningCluster stage) throws InterruptedException {
        ScheduledExecutorService helpers = Executors.newScheduledThreadPool(2, Threads.named("part"));
        List<Partition> hot = duty.operates() ? Load.hotPartitions(workload, awaitDealt(stage)) : List.of();
        Operator operator = new Operator(stage.cluster().admin(), stage.history(), hot);
        CoreAssignment cores =
                new CoreAssignment(stage.cluster(), workload.cluster().coresPerNode());
        if (duty.operates() && fresh) {
            operator.applyPolicy(workload.cluster());
        }
        try (Watchers unused = new Watchers(duty.operates() ? terms.watchers() : 0, stage, progress);
                Gauges gauges = new Gauges(stage.cluster(), progress, clockStart, trafficEnd, duty);
                Observer observer = new Observer(stage.cluster(), clockStart, trafficEnd, duty);
                Starvation unusedStarvation = stage.faults().stealCores(workload, clockStart);
                EventRunner runner = new EventRunner(workload, stage, operator, progress, clockStart, duty)) {
            runner.resume(earlier.events());
            helpers.scheduleWithFixedDelay(() -> keepDiary(stage, runner, operator, gauges), 1, 1, TimeUnit.SECONDS);
            Future<Optional<Load>> sending = helpers.submit(() -> sendLoad(stage, operator));
            failEarly(sending, clockStart - LabRun.DISK_COPY_LEAD);
            if (LabClock.now() < clockStart) {
                stage.faults().saveDisks(workload.events());
            }
            LabClock.sleepUntil(clockStart);
            try (cores) {
                cores.apply();
                runner.play();
                runner.finish();
            }
            if (outcomeOf(sending).isPresent()) {
                progress.say("reading this part's topics back");
                outcomeOf(sending).orElseThrow().readBack();
            }
            runner.awaitUnasked();
            List<RunRecord.ProcessUse> use = earlier.completeUse(gauges.use());
            return new RunRecord(
                    clockStart,
                    trafficEnd,
                    runner.happenings(),
                    earlier.completeSplits(operator.commands()),
                    earlier.complete(stage.history().commits()),
                    duty.operates() ? stage.history().readAfresh() : List.of(),
                    gauges.rings(),
                    use,
                    0,
                    stage.logged(LabRun.STALE_WRITE).size(),
                    observer.observations());
        } finally {
            helpers.shutdown();
            Optional.ofNullable(load).ifPresent(Load::close);
        }
    }

    private Table awaitDealt(RunningCluster stage) throws InterruptedException {
        return stage.history()
                .awaitDealt(fresh ? clockStart : trafficEnd + LabClock.micros(terms.linger()))
                .orElseThrow(() ->
                        new LabException("the cluster didn't come up in time; see the servers' logs, or start later"));
    }

    /** Returns when the traffic is over and answered; empty at once on a machine that carries none. */
    private Optional<Load> sendLoad(RunningCluster stage, Operator operator) throws InterruptedException {
        Fleet fleet = terms.fleet();
        if (fleet.loadIndex() < 0) {
            return Optional.empty();
        }
        Share share = new Share(fleet.loadIndex(), fleet.loadParts());
        Load own = Load.connect(
                workload, share, awaitDealt(stage), stage.cluster().endpointsFor(workload.traffic()), historyFolder());
        load = own;
        operator.watch(
                terms.fleet().loadParts() > 1
                        ? new ReportedHeat(own.heat(), stage.cluster().admin()::partitions)
                        : own.heat());
        try {
            send(own, stage);
        } finally {
            own.throwIfOutOfSockets();
        }
        return Optional.of(own);
    }

    private void send(Load own, RunningCluster stage) throws InterruptedException {
        progress.say("the cluster is up; writing the topics' history");
        own.preload(stage.cluster()::admin);
        progress.say("ready at %d s by the run's clock".formatted((LabClock.now() - clockStart) / LabClock.SECOND));
        if (fresh && LabClock.now() > clockStart) {
            throw new LabException("the topics' history wasn't written until after the clock had started; start later");
        }
        own.start(clockStart);
        own.drain();
    }

    /** Waits for a moment to come, but not beyond the load's failure. */
    private static void failEarly(Future<Optional<Load>> sending, long until) throws InterruptedException {
        while (LabClock.now() < until) {
            if (sending.isDone()) {
                outcomeOf(sending);
            }
            LabClock.sleepUntil(Math.min(until, LabClock.now() + LabClock.SECOND));
        }
    }

    private static Optional<Load> outcomeOf(Future<Optional<Load>> sending) throws InterruptedException {
        try {
            return sending.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof RuntimeException cause ? cause : new IllegalStateException(e);
        }
    }

    private void keepDiary(RunningCluster stage, EventRunner runner, Operator operator, Gauges gauges) {
        long now = LabClock.now();
        List<Long> seenAt = earlier.complete(stage.history().commits()).stream()
                .map(SeenCommit::seenAt)
                .toList();
        PartCheckpoint checkpoint = new PartCheckpoint(
                clockStart,
                now,
                runner.happenings(),
                earlier.completeSplits(operator.commands()),
                seenAt.size() < earlier.commitsSeenAt().size() ? earlier.commitsSeenAt() : seenAt,
                now < clockStart ? List.of() : earlier.completeUse(gauges.cpuSoFar()),
                earlier.outages());
        try {
            PartFiles.write(diaryFile(), checkpoint);
            Load own = load;
            if (own != null) {
                own.saveHistory();
            }
        } catch (IOException e) {
            progress.say("WARNING: can't save this part's state: " + e);
        }
    }

    private PartResult resultOf(RunRecord run, RunningCluster stage) {
        Fleet fleet = terms.fleet();
        List<Findings> findings =
                fleet.loadIndex() < 0 ? List.of() : List.of(Checker.check(historyFolder(), run, terms.skew()));
        RunRecord shipped = duty.operates()
                ? run
                : new RunRecord(
                        clockStart,
                        trafficEnd,
                        run.events(),
                        List.of(),
                        List.of(),
                        List.of(),
                        List.of(),
                        run.processes(),
                        0,
                        run.staleWritesRejected(),
                        run.observations());
        return new PartResult(
                PartResult.fingerprintOf(workload),
                fleet.index(),
                fleet.hosts().size(),
                fleet.loadParts(),
                duty.operates(),
                shipped,
                findings,
                stage.logged(FirstCopies.MARK),
                earlier.outages());
    }
}
