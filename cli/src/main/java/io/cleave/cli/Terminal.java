package io.cleave.cli;

import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.Json;
import io.cleave.server.config.Durations;
import java.io.PrintWriter;
import java.util.List;
import java.util.function.Function;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that every operator's command shares: where the cluster is, and how to show its answer. */
final class Terminal {
    enum Format {
        TABLE,
        JSON
    }

    @Spec(Spec.Target.MIXEE)
    private CommandSpec spec;

    @Option(
            names = "--admin",
            split = ",",
            paramLabel = "HOST:PORT",
            defaultValue = "${env:CLEAVE_ADMIN:-127.0.0.1:9640}",
            description = "Any coordinators' admin ports. Default: CLEAVE_ADMIN, or else 127.0.0.1:9640.")
    private List<String> endpoints;

    @Option(
            names = "--timeout",
            paramLabel = "TIME",
            defaultValue = "10s",
            description = "How long to keep trying for a lease holder. Default: 10s.")
    private String timeout;

    @Option(
            names = {"-o", "--output", "--format"},
            paramLabel = "table|json",
            defaultValue = "table",
            description = "For people, or for scripts.")
    private Format format;

    AdminClient connect() {
        try {
            return new AdminClient(endpoints.stream().map(Address::parse).toList(), Durations.parse(timeout));
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage());
        }
    }

    <T> void show(T value, Function<T, String> forPeople) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(format == Format.JSON ? Json.write(value) : printable(forPeople.apply(value)));
        out.flush();
    }

    /** Whether a person is watching, so that the screen may be redrawn. */
    boolean isLive() {
        return format == Format.TABLE && System.console() != null;
    }

    boolean isForPeople() {
        return format == Format.TABLE;
    }

    /** Progress goes to the error stream, which keeps the output fit for a pipe. */
    void aside(String text) {
        spec.commandLine().getErr().print(text);
        spec.commandLine().getErr().flush();
    }

    /** Some text comes from other people, and must not be able to steer the terminal. */
    static String printable(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\\n]]", "?");
    }
}
