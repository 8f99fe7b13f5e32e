package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cleave.core.metrics.ClusterWaits.Cause;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.command.CleaveCommand;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.report.Report;
import io.cleave.lab.workload.Workload;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Each fault that makes a machine slow, and whether the report and {@code cleave top} name that machine. The faults are severe,
 * so that they stand out on a crowded host, where other machines may rightly be named too.
 */
class SlowMachinesIT {
    private static final String WORKLOAD = """
            name: slow-machines
            cluster: {nodes: 5, machines: 5, store_members: 1, coordinators: 1, partitions: 15, stolen_cores: hosts.csv}
            topics: {count: 400, hot: [{topics: 200, share: 0.5}]}
            traffic: {rate: 200, warmup: 3s, duration: 30s, producers: 4}
            events:
              - {at: 16s, do: slow_disk, target: hot_copy, for: 14s, delay: 500ms}
              - {at: 16s, do: starve, target: hot_machine, for: 14s, share: 0.1}
            """;

    /** Machine 1 runs for a tenth of the time, in the first 14 s on the clock. */
    private static final String HOSTS = IntStream.range(0, 33)
            .mapToObj(second -> second + ",0," + (second >= 3 && second < 17 ? "7.2" : "0"))
            .collect(Collectors.joining("\n", "second,machine0,machine1\n", "\n"));

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @Test
    void theReportAndTopNameTheMachinesThatWereStruck() throws Exception {
        Files.writeString(folder.resolve("hosts.csv"), HOSTS);
        Workload workload = Workload.read(Files.writeString(folder.resolve("slow.yaml"), WORKLOAD));
        RunRecord record;
        LabRun run;
        String shown;
        try (RunningCluster stage = RunningCluster.start(
                workload, ClusterSpec.of(workload.cluster()).withRelief(false), folder)) {
            CompletableFuture<Void> over = new CompletableFuture<>();
            CompletableFuture<String> top = CompletableFuture.supplyAsync(() -> watch(stage.cluster(), over::isDone));
            run = new LabRun(workload, stage, line -> {}, folder.resolve("history"));
            try {
                record = run.record();
            } finally {
                over.complete(null);
            }
            shown = top.join();
        }
        Report report = run.check(record);
        report.write(folder.resolve("report.json"));
        JsonNode json =
                new ObjectMapper().readTree(folder.resolve("report.json").toFile());

        assertThat(report.exitCode()).as(report.summary()).isZero();
        String slowDisk = machineStruckBy(record.events().get(0));
        String starved = machineStruckBy(record.events().get(1));
        assertThat(starved).isNotIn("machine-1", slowDisk);
        assertThat(labels(json, "withheld", "machine")).containsExactlyInAnyOrder("machine-1", starved);
        assertThat(labels(json, "blamed", "machine"))
                .as(report.summary())
                .contains("machine-1: cpu", starved + ": cpu", slowDisk + ": disk");
        assertThat(shown)
                .containsPattern("machine-1 +\\d +" + Cause.CPU.words())
                .containsPattern(starved + " +\\d +" + Cause.CPU.words())
                .containsPattern(slowDisk + " +\\d +" + Cause.DISK.words());
    }

    /** The lines about slow machines, from every look. */
    private static String watch(LocalCluster cluster, BooleanSupplier over) {
        StringBuilder shown = new StringBuilder();
        while (!over.getAsBoolean()) {
            CleaveCommand.against(cluster, 0, "top")
                    .lines()
                    .filter(line -> line.startsWith("machine-"))
                    .forEach(line -> shown.append(line).append('\n'));
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(500));
        }
        return shown.toString();
    }

    private static String machineStruckBy(RunRecord.Happening fault) {
        Matcher node = Pattern.compile("node-(\\d)").matcher(fault.detail());
        assertThat(node.lookingAt()).as(fault.detail()).isTrue();
        return "machine-" + node.group(1);
    }

    private static List<String> labels(JsonNode report, String table, String column) {
        return report.get("time_went")
                .valueStream()
                .filter(each -> each.get("table").asText().equals(table))
                .flatMap(each -> each.findValuesAsText(column).stream())
                .toList();
    }
}
