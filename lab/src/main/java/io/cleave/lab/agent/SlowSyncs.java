package io.cleave.lab.agent;

import io.cleave.lab.os.Folders;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;

/** Slows the syncs of single processes, and leaves the disk itself alone. */
public final class SlowSyncs {
    private SlowSyncs() {}

    /** For every process that may be slowed. The agent's jar goes into {@code folder}. */
    public static List<String> jvmOptions(Path folder) {
        return List.of(AgentJar.optionFor(SlowSyncAgent.class, folder));
    }

    /** For the process that works in this folder, in its later lives too. */
    public static void setDelay(Path folder, Duration delay) {
        SlowSyncAgent.map(folder.resolve(SlowSyncAgent.FILE)).putLong(0, delay.toNanos());
    }

    /** Ends a delay that a lab left behind when it died. */
    public static void reset(Path folder) {
        Folders.delete(folder.resolve(SlowSyncAgent.FILE));
    }
}
