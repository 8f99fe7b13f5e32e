package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.lab.Needs;
import io.cleave.lab.run.RunningCluster;
import io.cleave.lab.workload.Action;
import io.cleave.lab.workload.Workload;
import java.nio.file.Path;

/** Runs the files of {@code workloads/ci}. Several test classes share them out, since the build runs classes at once. */
final class CiWorkloads {
    private CiWorkloads() {}

    static void assertKeepsEveryPromise(String name, Path folder) throws Exception {
        Path file = Path.of("../workloads/ci", name + ".yaml");
        Workload workload = Workload.read(file);
        if (!workload.cluster().zoneDelay().isZero()
                || workload.events().stream().anyMatch(event -> event.action() instanceof Action.Slow)) {
            Needs.tunnels();
        } else if (RunningCluster.needsSandbox(workload)) {
            Needs.namespaces();
        }
        Path report = folder.resolve(name + ".json");

        Invocation run =
                Invocation.of("lab", "run", file.toString(), "--setting=relief.above=0", "--report", report.toString());

        assertThat(run.succeeded().output()).doesNotContain("ended by itself");
        assertThat(report).content().containsPattern("\"ok\" ?: ?true");
        assertThat(report.resolveSibling(name + ".html")).exists();
        assertThat(Invocation.runningIn(report.resolveSibling(name + ".run").toString()))
                .isEmpty();
    }
}
