package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.testlogs.LogFolders;
import io.cleave.lab.Needs;
import io.cleave.lab.net.Sandbox;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A few episodes of the audit. For more, run lab/audit.sh. */
class AuditIT {
    /** With an odd seed nothing may expire, so every acknowledged append has to be read back. */
    @Test
    void thePromisesHold(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws InterruptedException {
        audit(folder, 1);
        assertAllWasReadBack(folder);
    }

    static void assertAllWasReadBack(Path folder) {
        assertThat(folder.resolve(LogFolders.FINDINGS))
                .content()
                .containsPattern("read back ([1-9]\\d*) of \\1 acknowledged");
    }

    static void audit(Path folder, int seed, String... options) throws InterruptedException {
        Needs.namespaces();
        Needs.cores(6);
        List<String> arguments = new ArrayList<>(List.of(folder.toString(), Integer.toString(seed), "25"));
        arguments.addAll(List.of(options));
        assertThat(Sandbox.runWithOwnMounts(Audit.class, arguments))
                .as("the audit's exit code")
                .isZero();
    }
}
