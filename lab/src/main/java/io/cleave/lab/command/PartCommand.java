package io.cleave.lab.command;

import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.Fleet;
import io.cleave.lab.history.LabClock;
import io.cleave.lab.os.LabException;
import io.cleave.lab.report.Figure;
import io.cleave.lab.run.PartResult;
import io.cleave.lab.run.PartRun;
import io.cleave.lab.workload.Workload;
import io.cleave.server.security.KeyFolder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "part",
        description = {
            "Run this machine's part of a workload that spans several machines.",
            "Give every machine the same arguments but for --index. If one loses power, run the same command again."
                    + " Afterwards gather each one's result, and give them to `cleave lab check`."
        },
        footer = {
            "%nExample, on the third of six machines:",
            "  cleave lab part big.yaml --hosts a,b,c,d,e,f --load-hosts 2 --index 2 --dir /srv/run --start-at 1800000000"
        })
final class PartCommand extends PlainCommand {
    @Parameters(
            index = "0",
            paramLabel = "FILE",
            description = "A workload. Its nodes are dealt over the real machines, whatever cluster.machines says.")
    Path file;

    @Option(
            names = "--hosts",
            required = true,
            split = ",",
            paramLabel = "HOST",
            description = "Every machine's name or address.")
    List<String> hosts;

    @Option(
            names = "--index",
            required = true,
            paramLabel = "I",
            description = "This machine's place among them, from 0.")
    int index;

    @Option(
            names = "--control-hosts",
            paramLabel = "N",
            description = "The first N run only store members and coordinators. Default: those run beside nodes.")
    int controlHosts;

    @Option(
            names = "--load-hosts",
            paramLabel = "N",
            description = "The last N run only load. Default: every machine carries a share of it.")
    int loadHosts;

    @Option(
            names = "--dir",
            required = true,
            paramLabel = "DIR",
            description = "For servers' data and logs, and the history. Empty at first.")
    Path folder;

    @Option(
            names = "--start-at",
            required = true,
            paramLabel = "T",
            description =
                    "When the warm-up begins, in seconds since 1970. Leave time to start the cluster and write the topics' history.")
    long startAt;

    @Option(
            names = "--out",
            paramLabel = "DIR",
            description = "Where to write " + PartResult.FILE + ". Default: --dir.")
    @Nullable
    Path out;

    @Option(
            names = "--linger",
            defaultValue = "10m",
            description = "How long servers stay up after the traffic, for the read-back. Default: ${DEFAULT-VALUE}.")
    String linger;

    @Option(
            names = "--first-port",
            defaultValue = "10000",
            paramLabel = "PORT",
            description = "Each process takes four ports, from this one up. Default: ${DEFAULT-VALUE}.")
    int firstPort;

    @Option(
            names = "--setting",
            paramLabel = "KEY=VALUE",
            description = "A setting for every server, such as node.timeout=2s.")
    Map<String, String> settings = new HashMap<>();

    @Option(names = "--skew", defaultValue = CheckCommand.DEFAULT_SKEW, description = CheckCommand.SKEW)
    String skew;

    @Option(
            names = "--keys",
            paramLabel = "DIR",
            description = "Turns security on: this machine's copy of what `cleave keys create` made for these hosts.")
    @Nullable
    Path keys;

    @Mixin
    EngineOption engine;

    @Mixin
    WatchersOption watchers;

    @Override
    int run() throws IOException, InterruptedException {
        Workload workload = Workload.read(file);
        Figure.checkLimitsOf(workload);
        ClusterSpec spec = engine.applyTo(ClusterSpec.of(workload.cluster()).withSettings(settings));
        if (keys != null) {
            if (!new KeyFolder(keys).exists()) {
                throw new LabException("--keys: " + keys + " has no keys; every machine needs a copy of the same ones");
            }
            spec = spec.securedBy(keys);
        }
        PartRun.Terms terms = new PartRun.Terms(
                new Fleet(hosts, index, controlHosts, loadHosts, firstPort),
                spec,
                folder,
                (out != null ? out : folder).resolve(PartResult.FILE),
                startAt * LabClock.SECOND,
                duration("--linger", linger),
                duration("--skew", skew),
                watchers.count());
        new PartRun(workload, terms, System.out::println).run();
        return 0;
    }
}
