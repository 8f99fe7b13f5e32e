package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import io.cleave.lab.os.Programs;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** A long-running program of an {@link Application}, whose log is added to a file. */
record Service(Process process) {
    /** Such programs wait a minute or more between some of their steps. */
    private static final Duration PATIENCE = Duration.ofMinutes(4);

    static Service java(Path log, String module, String... classAndArguments) {
        List<String> command = new ArrayList<>(List.of(Needs.interop() + "/run-java", module));
        command.add("-Dorg.slf4j.simpleLogger.showDateTime=true");
        command.addAll(List.of(classAndArguments));
        return start(log, command);
    }

    static Service start(Path log, List<String> command) {
        return new Service(Programs.startTied(
                new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.appendTo(log.toFile()))));
    }

    static ConditionFactory await(String what) {
        return Awaitility.await(what)
                .atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(500))
                .ignoreExceptions();
    }

    void stop() {
        process.toHandle().destroy();
        Programs.exitCodeOf(process);
    }

    void kill() {
        Programs.exitCodeOf(process.destroyForcibly());
    }
}
