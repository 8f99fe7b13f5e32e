package io.cleave.lab.command;

import io.cleave.cli.Cleave;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.lab.cluster.PidFile;
import io.cleave.lab.cluster.StandingCluster;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.Folders;
import io.cleave.lab.os.Programs;
import io.cleave.lab.report.Figure;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.LabRun;
import io.cleave.lab.run.RunningCluster;
import io.cleave.lab.traffic.Load;
import io.cleave.lab.traffic.Share;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** The main job from start to finish, small enough for any machine. */
@Command(name = "demo", description = "Start a cluster, split its hot partition under load, and read everything back.")
public final class DemoCommand extends PlainCommand {
    private static final Duration KEPT_FOR = Duration.ofHours(1);

    @Option(
            names = "--keep",
            description = "Leave the cluster and its load running for an hour, and print the console's address.")
    boolean keep;

    /** How {@code --keep} starts the process that stays behind. */
    @Option(names = "--kept-in", hidden = true)
    @Nullable
    Path keptIn;

    @Override
    int run() throws IOException, InterruptedException {
        Path folder = keptIn != null
                ? keptIn
                : Files.createTempDirectory("cleave-demo-").toRealPath();
        if (keep) {
            return leaveRunning(folder);
        }
        Workload workload = Workload.parse(script());
        ProgressBar narrator = new ProgressBar();
        narrator.say("starting %d nodes, a coordinator and 3 store members, each a process of its own"
                .formatted(workload.cluster().nodes()));
        Report report;
        try (RunningCluster stage = RunningCluster.start(workload, folder, hosts())) {
            Workload.Hot hot = workload.topics().hot().get(0);
            narrator.say("one partition gets %,d topics and %.0f%% of the traffic"
                    .formatted(hot.topics(), 100 * hot.share()));
            LabRun run = new LabRun(workload, stage, narrator, folder.resolve("history"));
            report = run.check(run.record());
            if (report.exitCode() != 0) {
                System.out.println(report.summary().stripTrailing() + "\nThe logs are in " + folder);
                return report.exitCode();
            }
            System.out.printf(
                    "%n%s%n%nEvery promise was kept: all %,.0f acknowledged appends were read back, in order.%n",
                    report.waitsAroundSplit().stripTrailing(), report.figure(Figure.READ_BACK));
            if (keptIn != null) {
                keepBusy(stage, folder);
            }
        }
        Folders.delete(folder);
        return 0;
    }

    /** A kept demo takes the usual ports if they are free, so that the other commands find it without being told. */
    private LoopbackHosts hosts() {
        boolean free =
                LoopbackHosts.isFree(StandingCluster.KAFKA_PORT) && LoopbackHosts.isFree(StandingCluster.ADMIN_PORT);
        return keptIn != null && free
                ? LoopbackHosts.withFrontDoor(StandingCluster.KAFKA_PORT, StandingCluster.ADMIN_PORT)
                : new LoopbackHosts();
    }

    private static void keepBusy(RunningCluster stage, Path folder) throws IOException, InterruptedException {
        Workload more = Workload.parse("""
                topics: {count: 12000, name: "more-{n}", hot: [{topics: 10000, share: 0.9}]}
                traffic: {rate: 1000, warmup: 0s, duration: %dm, producers: 4, tailed_topics: 0}
                """.formatted(KEPT_FOR.toMinutes()));
        LocalCluster cluster = stage.cluster();
        try (Load load = Load.connect(
                more, Share.WHOLE, stage.dealtTable(), cluster.endpoints(), Folders.create(folder.resolve("more")))) {
            load.preload(cluster::admin);
            load.start(LabClock.now());
            System.out.printf(
                    """

                    The cluster stays up for an hour, with another hot partition for you to split.
                      console     http://%s
                      Kafka       %s
                      to stop it  cleave down --dir %s
                    """,
                    cluster.adminAddresses().get(0), cluster.kafkaAddresses().get(0), folder);
            // The end of the output tells the command that started this one that it may return.
            System.out.close();
            load.drain();
        }
    }

    private static int leaveRunning(Path folder) throws IOException, InterruptedException {
        Process demo = Programs.startDetached(new ProcessBuilder(
                        Programs.likeThisJvm(List.of(), Cleave.class, List.of("demo", "--kept-in", folder.toString())))
                .redirectError(folder.resolve("demo.log").toFile()));
        new PidFile(folder).write(demo.pid());
        Thread ifInterrupted = new Thread(demo::destroy);
        Runtime.getRuntime().addShutdownHook(ifInterrupted);
        demo.getInputStream().transferTo(System.out);
        Runtime.getRuntime().removeShutdownHook(ifInterrupted);
        if (!demo.waitFor(1, TimeUnit.SECONDS)) {
            return 0;
        }
        System.err.print(Files.readString(folder.resolve("demo.log")));
        return demo.exitValue();
    }

    private static String script() throws IOException {
        try (InputStream yaml = DemoCommand.class.getResourceAsStream("demo.yaml")) {
            return new String(yaml.readAllBytes(), StandardCharsets.UTF_8);
        }
    }
}
