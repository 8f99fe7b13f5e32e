package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.history.LabClock;
import io.cleave.lab.run.PartResult;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;

/** A run across machines, with a loopback address standing for each. Only Linux has many without being set up. */
@EnabledOnOs(OS.LINUX)
class PartsIT {
    private static final int HOSTS = 5;
    private static final int SECONDS_TO_START = 60;
    private static final String WORKLOAD = """
            name: parts
            cluster: {nodes: 3, coordinators: 1, partitions: 8}
            topics: {count: 600, hot: [{topics: 400, share: 0.8}]}
            traffic: {rate: 300, warmup: 2s, duration: 15s, producers: 4, writers_per_topic: 2}
            events:
              - {at: 1s, do: split, partition: hot0, topics_per_s: 50}
              - {at_progress: 0.2, do: pause, target: destination, for: 200ms}
              - {after: 1s, do: starve, target: hot_machine, for: 1s, share: 0.8}
              - {after: 100ms, do: slow_disk, target: hot_copy, for: 1s, delay: 20ms}
            expect_at_least: {splits_done: 1, read_back: 5600}
            """;

    @TempDir
    Path folder;

    @Test
    void partsPlayOneWorkloadAndTheirResultsMakeOneReport() throws Exception {
        String workload =
                Files.writeString(folder.resolve("parts.yaml"), WORKLOAD).toString();
        int network = new Random().nextInt(1, 255);
        String hosts = IntStream.rangeClosed(1, HOSTS)
                .mapToObj(i -> "127.90." + network + "." + i)
                .collect(Collectors.joining(","));
        String common = "--hosts %s --load-hosts 2 --start-at %d"
                .formatted(hosts, LabClock.now() / LabClock.SECOND + SECONDS_TO_START);
        List<Process> parts = new ArrayList<>();
        try {
            for (int i = 0; i < HOSTS; i++) {
                List<String> arguments = new ArrayList<>(List.of(
                        "lab",
                        "part",
                        workload,
                        "--index",
                        "" + i,
                        "--dir",
                        folder.resolve("part-" + i).toString()));
                arguments.addAll(List.of(common.split(" ")));
                parts.add(Invocation.start(folder.resolve(i + ".log"), arguments.toArray(String[]::new)));
            }
            for (int i = HOSTS - 2; i < HOSTS; i++) {
                assertThat(parts.get(i).waitFor(5, TimeUnit.MINUTES)).isTrue();
                assertThat(parts.get(i).exitValue())
                        .as(Files.readString(folder.resolve(i + ".log")))
                        .isZero();
            }
        } finally {
            parts.forEach(Process::destroy);
            for (Process part : parts) {
                assertThat(part.waitFor(1, TimeUnit.MINUTES))
                        .as("a part ends when told to")
                        .isTrue();
            }
        }
        String[] check = {
            "lab",
            "check",
            workload,
            folder.toString(),
            "--report",
            folder.resolve("out.json").toString()
        };
        assertThat(Invocation.of(check).succeeded().output())
                .contains("ok=true", "unanswered=0", "hot, slowest 1%", "load part", "children are adopted");

        Files.delete(folder.resolve("part-" + (HOSTS - 1)).resolve(PartResult.FILE));
        assertThat(Invocation.of(check).output()).contains("the result of a load part is missing");
    }
}
