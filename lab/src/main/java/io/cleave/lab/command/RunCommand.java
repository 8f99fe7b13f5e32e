package io.cleave.lab.command;

import io.cleave.cli.Cleave;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.net.Sandbox;
import io.cleave.lab.os.Folders;
import io.cleave.lab.report.Figure;
import io.cleave.lab.report.Report;
import io.cleave.lab.run.LabRun;
import io.cleave.lab.run.RunningCluster;
import io.cleave.lab.run.Watchers;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        description = "Start the workload's cluster, play its traffic and events, and check and report the result.",
        footer = {"%nExample:", "  cleave lab run workloads/hot-split.yaml --report lab-runs/hot-split.json"},
        exitCodeListHeading = "%nExit codes:%n",
        exitCodeList = {
            "0:all is well",
            "1:a promise broke, an event never fired, an append was never answered, or a split was left open",
            "2:the workload couldn't be run",
            "3:a limit in expect or expect_at_least was missed"
        })
final class RunCommand extends PlainCommand {
    @Parameters(paramLabel = "FILE", description = "A workload, as workloads/README.md describes.")
    Path file;

    @Option(
            names = "--report",
            paramLabel = "OUT.json",
            description = "Default: lab-runs/NAME.json. OUT.html and the folder OUT.run go beside it.")
    @Nullable
    Path report;

    @Option(names = "--secure", description = "With TLS and tokens on every link. The keys go to OUT.run/cluster/keys.")
    boolean secure;

    @Option(names = "--setting", paramLabel = "KEY=VALUE", description = "For every server's configuration.")
    Map<String, String> settings = new HashMap<>();

    @Mixin
    EngineOption engine;

    @Mixin
    WatchersOption watchers;

    @Override
    int run() throws IOException, InterruptedException {
        Workload workload = Workload.read(file);
        Figure.checkLimitsOf(workload);
        int watching = watchers.count();
        Path json = (report != null ? report : Path.of("lab-runs", workload.name() + ".json")).toAbsolutePath();
        if (RunningCluster.needsSandbox(workload) && !Sandbox.isInside()) {
            List<String> again = new ArrayList<>(
                    List.of("lab", "run", file.toString(), "--secure=" + secure, "--report", json.toString()));
            again.add("--watchers=" + watching);
            settings.forEach((key, value) -> again.add("--setting=" + key + "=" + value));
            engine.given().ifPresent(kind -> again.add("--engine=" + kind.key()));
            return Sandbox.run(Cleave.class, again);
        }
        Path folder = json.resolveSibling(json.getFileName().toString().replaceFirst("\\.json$", "") + ".run");
        Folders.delete(folder.resolve("cluster"));
        Folders.delete(folder.resolve("history"));
        // A run that fails must not leave an earlier one's verdict standing.
        if (Files.isRegularFile(json)) {
            Files.delete(json);
        }

        System.out.printf(
                "%s: starting %d nodes; logs and history go to %s%n",
                workload.name(), workload.cluster().nodes(), folder);
        LabRun run;
        RunRecord record;
        ClusterSpec spec = engine.applyTo(ClusterSpec.of(workload.cluster()).withSettings(settings));
        try (RunningCluster stage = RunningCluster.start(
                        workload,
                        secure ? spec.securedBy(folder.resolve("cluster/keys")) : spec,
                        folder.resolve("cluster"));
                Watchers unused = new Watchers(watching, stage, System.out::println)) {
            run = new LabRun(workload, stage, System.out::println, folder.resolve("history"));
            record = run.record();
        }
        Report result = run.check(record);
        result.write(json);
        System.out.println(result.summary().stripTrailing());
        return result.exitCode();
    }
}
