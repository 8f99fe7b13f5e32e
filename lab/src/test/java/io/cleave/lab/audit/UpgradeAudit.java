package io.cleave.lab.audit;

import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.os.Folders;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.LabRun;
import io.cleave.lab.run.RunningCluster;
import io.cleave.lab.upgrade.Build;
import io.cleave.lab.workload.Workload;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;

/**
 * Takes a cluster of an earlier build through {@code docs/operating/upgrading.md}, for {@code lab/upgrade.sh}. All the while
 * it has the {@link Audit}'s clients and operator, and one of the lab's workloads after another. Both sets of rules judge it.
 *
 * <p>Arguments: a folder for the logs, the earlier build's checkout, and a seed for the order of the processes. With an even
 * seed every node is also a coordinator and a store member.
 */
public final class UpgradeAudit {
    /** Its topics' names are among those that {@link Listers} knows. */
    private static final String WORKLOAD = """
            name: upgrade-%1$d
            seed: %1$d
            topics: {count: 300, name: "crowd-%1$d.{n}", hot: [{topics: 100, share: 0.5}]}
            traffic: {rate: 1000, warmup: 1s, duration: 40s, producers: 4, writers_per_topic: 2, tailed_topics: 100, new_topics_per_s: 2}
            """;

    private static final Duration RETENTION = Duration.ofDays(7);

    private final Evidence evidence = new Evidence();
    private final Path folder;
    private final Build old;
    private final long seed;

    private UpgradeAudit(String[] arguments) {
        folder = Path.of(arguments[0]).toAbsolutePath();
        old = Build.in(Path.of(arguments[1]));
        seed = Long.parseLong(arguments[2]);
    }

    public static void main(String[] arguments) throws InterruptedException {
        UpgradeAudit audit = new UpgradeAudit(arguments);
        try {
            audit.run();
        } catch (IOException | RuntimeException e) {
            audit.evidence.unfinished = e.toString();
            e.printStackTrace(System.out);
        }
        // This also ends the cluster and the clients.
        System.exit(Verdict.print(audit.evidence, RETENTION, audit.seed, audit.folder) ? 0 : 1);
    }

    private ClusterSpec spec(Path keys) {
        ClusterSpec shape = seed % 2 == 0
                ? ClusterSpec.ofAllRoles().withRelief(true)
                : ClusterSpec.ofNodes(4).withRelief(true).withMachines(4).withCoordinators(2);
        return shape.withPartitions(5)
                .with(Setting.RETENTION, RETENTION.toSeconds() + "s")
                .with(Setting.REPAIR_DELAY, "3s")
                .with(Setting.LEASE, "3s")
                .with(Setting.GRACE, "3s")
                .with(Setting.RELAY_ABOVE, "1")
                .with(Setting.FOLLOW_ABOVE, "1")
                .securedBy(keys);
    }

    private void run() throws IOException, InterruptedException {
        Path keys = Folders.create(folder).resolve("keys");
        LocalCluster cluster = LocalCluster.start(folder, spec(keys), new LoopbackHosts(), old.jvmOptions());
        OwnClients own = new OwnClients(cluster, evidence, seed);
        OperatorActions operator = new OperatorActions(cluster, evidence);
        GroupClients groups = new GroupClients(evidence, false);
        Workers makers = new Workers(evidence);
        Workers watchers = new Workers(evidence);
        startClients(cluster, keys, own, groups, makers, watchers);
        Workers workloads = new Workers(evidence);
        startWorkloads(cluster, workloads);
        watchers.repeat("looker", 100, operator::look);
        RandomGenerator whims = new SplittableRandom(seed);
        makers.repeat("meddler", 1500, () -> operator.meddle(whims));

        UpgradeSteps steps = new UpgradeSteps(cluster, keys, old, makers, evidence, seed);
        int level = cluster.admin().format().level();
        awaitASplit(steps, cluster);
        steps.rollTo(Build.THIS);
        awaitASplit(steps, cluster);
        steps.rollTo(old);
        awaitASplit(steps, cluster);
        steps.rollTo(Build.THIS);
        steps.expectLevel(level);
        if (level < FormatLevel.newest()) {
            steps.raiseLevel();
            steps.refuseTheOldBuild();
        }
        awaitASplit(steps, cluster);
        steps.restartAll();
        awaitASplit(steps, cluster);
        steps.expectLevel(FormatLevel.newest());
        steps.useTheOldCommands();

        makers.finish();
        workloads.finish();
        steps.await("every append is answered", () -> evidence.answers.size() == evidence.sent.size());
        steps.await("no split is open", () -> {
            // A copy may take as long as its pace asks, and a long run has left its partitions large.
            cluster.admin().splits().stream()
                    .filter(split -> split.phase() == Phase.INTENT && split.topicsPerSecond() > 0)
                    .forEach(split -> cluster.admin().setPace(split.id(), 0));
            return cluster.admin().status().openSplits() == 0;
        });
        groups.awaitEnds(own.ends(ValueSource.HOT));
        watchers.finish();
        own.awaitTail();
        evidence.tell("reading back");
        own.readBack();
    }

    private void startClients(
            LocalCluster cluster, Path keys, OwnClients own, GroupClients groups, Workers makers, Workers watchers)
            throws IOException {
        StockClients stock = new StockClients(cluster.bootstrapServers(), keys, evidence, seed);
        StockClients behindGateway = behindANewGateway(cluster, keys);
        List<StockClients> ways = List.of(stock, behindGateway, behindANewGateway(cluster, keys));
        own.writeColdTopics();
        own.startWriters(makers);
        stock.startWriters(makers);
        own.startReaders(watchers);
        Workers.rest(2000);
        stock.startReaders(watchers);
        behindGateway.startBehindGateway(makers, watchers);
        groups.start(makers, watchers, ways);
        groups.startNewcomers(makers, ways);
        new Listers(evidence).start(makers, cluster, own, ways);
        PartitionedTopics.start(makers, ways, own, evidence);
        SingleChanges.start(makers, ways, cluster, evidence);
        TopicEditor.start(makers, stock, behindGateway, cluster, evidence, false, seed);
    }

    private StockClients behindANewGateway(LocalCluster cluster, Path keys) {
        return new StockClients(cluster.startGateway().address().toString(), keys, evidence, seed);
    }

    private void startWorkloads(LocalCluster cluster, Workers workers) {
        RunningCluster stage = RunningCluster.of(cluster);
        AtomicInteger rounds = new AtomicInteger();
        workers.repeat("workloads", 0, () -> {
            Workload workload = Workload.parse(WORKLOAD.formatted(rounds.incrementAndGet()));
            Path kept = folder.resolve(workload.name());
            LabRun run = new LabRun(workload, stage, line -> {}, kept.resolve("history"));
            Report report = run.check(run.record());
            report.write(kept.resolve("report.json"));
            if (report.exitCode() == 0) {
                evidence.tell("the checker has passed " + workload.name());
            } else {
                evidence.complain("the checker objects: " + report.summary());
            }
        });
    }

    private void awaitASplit(UpgradeSteps steps, LocalCluster cluster) {
        long before = cluster.admin().splits().stream()
                .mapToLong(split -> split.id())
                .max()
                .orElse(-1);
        steps.await(
                "a new split is done",
                () -> cluster.admin().splits().stream()
                        .anyMatch(split -> split.id() > before
                                && split.phase() == Phase.DONE
                                && split.children().size() > 1));
    }
}
