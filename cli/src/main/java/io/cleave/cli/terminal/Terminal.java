package io.cleave.cli.terminal;

import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Json;
import io.cleave.server.config.Durations;
import java.io.Console;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** The options that every operator's command shares: where the cluster is, and how to show its answer. */
public final class Terminal {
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
            description = "How long to keep trying for an answer. Default: 10s.")
    private String timeout;

    @Option(
            names = {"-o", "--output", "--format"},
            paramLabel = "table|json",
            defaultValue = "table",
            description = "For people, or for scripts.")
    private Format format;

    @Option(
            names = "--ca",
            paramLabel = "FILE",
            defaultValue = "${env:CLEAVE_CA}",
            description = "A secure cluster's ca.pem. Default: CLEAVE_CA.")
    private @Nullable Path authority;

    @Option(
            names = "--token-file",
            paramLabel = "FILE",
            defaultValue = "${env:CLEAVE_TOKEN_FILE}",
            description = "A viewer's or an operator's token. Default: CLEAVE_TOKEN_FILE.")
    private @Nullable Path tokenFile;

    public AdminClient connect() {
        return connectTo(endpoints);
    }

    public AdminClient connectTo(List<String> addresses) {
        try {
            return new AdminClient(addresses.stream().map(Address::parse).toList(), timeout(), credentials());
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage());
        }
    }

    public Duration timeout() {
        return duration(timeout);
    }

    public boolean isSecure() {
        return authority != null;
    }

    public Path authority() {
        if (authority == null) {
            throw new ParameterException(
                    spec.commandLine(), "only a secure cluster has tokens; give --ca and --token-file");
        }
        return authority;
    }

    public Duration duration(String text) {
        try {
            return Durations.parse(text);
        } catch (IllegalArgumentException e) {
            throw new ParameterException(spec.commandLine(), e.getMessage());
        }
    }

    private @Nullable Credentials credentials() {
        if (authority == null && tokenFile == null) {
            return null;
        }
        if (authority == null || tokenFile == null) {
            throw new IllegalArgumentException("a secure cluster needs both --ca and --token-file");
        }
        return Credentials.read(authority, tokenFile);
    }

    public <T> void show(T value, Function<T, String> forPeople) {
        PrintWriter out = spec.commandLine().getOut();
        out.println(format == Format.JSON ? Json.write(value) : printable(forPeople.apply(value)));
        if (out.checkError() || System.out.checkError()) {
            throw AdminException.invalid("can't write the answer; any change that was asked for has been made");
        }
    }

    /** Whether a person is watching, so that the screen may be redrawn. */
    public boolean isLive() {
        return format == Format.TABLE && System.console() != null;
    }

    public boolean isForPeople() {
        return format == Format.TABLE;
    }

    /** Asks before something that can't be undone. False if nobody is there to ask. */
    public static boolean confirmsDeletion() {
        Console console = System.console();
        return console != null
                && "delete".equals(console.readLine("This can't be undone. Type 'delete' to go ahead: "));
    }

    /** Progress goes to the error stream, which keeps the output fit for a pipe. */
    public void aside(String text) {
        spec.commandLine().getErr().print(text);
        spec.commandLine().getErr().flush();
    }

    /** Some text comes from other people, and must not be able to steer the terminal. */
    public static String printable(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\\n]]", "?");
    }
}
