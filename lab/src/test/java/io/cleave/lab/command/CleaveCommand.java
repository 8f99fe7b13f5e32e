package io.cleave.lab.command;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.cli.Cleave;
import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.LocalCluster;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Runs a command in this process, demands its exit code, and returns all that it printed. */
public final class CleaveCommand {
    private CleaveCommand() {}

    public static String against(LocalCluster cluster, int exitCode, String... command) {
        String admin = cluster.adminAddresses().stream().map(Address::toString).collect(Collectors.joining(","));
        return run(
                exitCode,
                Stream.concat(Stream.of(command), Stream.of("--admin", admin, "--timeout", "60s"))
                        .toList());
    }

    public static String run(int exitCode, List<String> arguments) {
        StringWriter output = new StringWriter();
        PrintWriter both = new PrintWriter(output, true);
        int actual = Cleave.commandLine().setOut(both).setErr(both).execute(arguments.toArray(String[]::new));
        assertThat(actual)
                .as("the exit code of %s, after:%n%s", arguments, output)
                .isEqualTo(exitCode);
        return output.toString();
    }
}
