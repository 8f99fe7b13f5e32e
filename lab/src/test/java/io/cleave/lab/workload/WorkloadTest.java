package io.cleave.lab.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
    @Test
    void readsEveryShippedWorkload() throws IOException {
        try (Stream<Path> files = Files.walk(Path.of("../workloads"))) {
            assertThat(files.filter(file -> file.toString().endsWith(".yaml")).map(Workload::read))
                    .hasSizeGreaterThan(7);
        }
    }

    @Test
    void aByteOrderMarkAndCarriageReturnsChangeNothing(@TempDir Path folder) throws IOException {
        String clean = "name: saved\nseed: 7\n";

        Path file = Files.writeString(folder.resolve("saved.yaml"), "\uFEFF" + clean.replace("\n", "\r\n"));

        assertThat(Workload.read(file)).isEqualTo(Workload.parse(clean));
    }

    @Test
    void fillsInDefaults() {
        Workload workload = Workload.parse(
                "{topics: {history: 3, hot: [{topics: 5, share: 0.5}]}, events: [{at: 1s, do: kill, target: node}]}");
        assertThat(workload.cluster().nodes()).isEqualTo(9);
        assertThat(workload.topics().hot()).containsExactly(new Workload.Hot(5, 0.5, 3, List.of(), 0, 1));
        assertThat(workload.traffic().sizes()).containsExactly(new Workload.Size(200, 1));
        assertThat(workload.events().get(0).action())
                .isEqualTo(new Action.Kill(Target.NODE, null, Action.Disk.KEPT, false));
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            colour: red                                           | unknown key colour
            cluster: {nodez: 3}                                   | unknown key cluster.nodez
            traffic: {warmup: 10}                                 | traffic.warmup can't be 10
            traffic: {sizes: {big: 1}}                            | traffic.sizes.big
            topics: {hot: [{topics: 5}]}                          | topics.hot[0].share is needed
            events: [{at: 1s, do: abort, ways: 2}]                | unknown key events[0].ways
            events: [{att: 1s, do: abort}]                        | its keys are att, do
            events: [{at: 1s, do: split, partition: hot0}]        | events[0].partition can't be "hot0"
            events: [{at: 1s, do: pause, target: moon, for: 1s}]  | events[0].target can't be "moon"
            events: [{at: 1s, do: starve, target: node, for: 1s, share: 0}]     | events[0].share can't be 0: it must be above 0
            events: [{at: 1s, do: starve, target: node, for: 1s, share: 50%}]   | a share from 0 to 1
            events: [{at: 1s, do: starve, target: node, for: 1s, share: -0.5}]  | a share from 0 to 1
            events: [{at: 1s, do: starve, target: clients, for: 1s}]            | it must be a server
            events: [{at: 1s, do: slow_disk, target: hot_copy}]                 | events[0].for is needed
            events: [{at: 1s, do: slow_disk, target: node, for: 1s, delay: 5}]  | events[0].delay can't be 5
            cluster: {stolen_cores: absent.csv}                                 | there is no absent.csv
            """)
    void namesTheKeyThatIsWrong(String yaml, String complaint) {
        assertThatThrownBy(() -> Workload.parse(yaml)).hasMessageContaining(complaint);
    }
}
