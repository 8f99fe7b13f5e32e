package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The public workloads at a small size, with real processes: splits, and each kind of client. */
class WorkloadsIT {
    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path folder;

    @ParameterizedTest(name = "{0}")
    @ValueSource(
            strings = {
                "hot-split",
                "stalled-coordinator",
                "slow-gossip",
                "stock-clients",
                "consumer-group",
                "many-readers"
            })
    void keepsEveryPromise(String name) throws Exception {
        CiWorkloads.assertKeepsEveryPromise(name, folder);
    }

    @Test
    void abortsNoTransaction() throws Exception {
        CiWorkloads.assertKeepsEveryPromise("transactions", folder);
    }

    @Test
    void keepsEveryPromiseThroughRelays() throws Exception {
        Path report = folder.resolve("relays.json");

        Invocation run = Invocation.of(
                "lab",
                "run",
                "../workloads/ci/relays.yaml",
                "--setting=relay.above=1",
                "--setting=relief.above=0",
                "--report",
                report.toString());

        assertThat(run.succeeded().output()).doesNotContain("ended by itself");
        assertThat(report).content().containsPattern("\"ok\" ?: ?true");
        assertThat(report.resolveSibling("relays.run/cluster/node-0/server.log"))
                .content()
                .contains("through the relays");
    }
}
