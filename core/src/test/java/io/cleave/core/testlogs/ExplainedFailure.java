package io.cleave.core.testlogs;

import io.cleave.core.testlogs.LogDigest.Headline;
import java.io.Serial;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The failure of a test with real processes. A build repeats each failure's message at its very end, and those lines may
 * be all that anybody gets to see. So this message has the gist of everything, and the cause has the rest.
 */
final class ExplainedFailure extends AssertionError {
    private static final int MAX_QUOTED = 2400;
    private static final int MAX_HEADLINE = 220;
    private static final int ERRORS = 6;
    private static final int WARNINGS = 6;

    @Serial
    private static final long serialVersionUID = 1;

    private record Logged(String server, Headline headline) {}

    ExplainedFailure(Throwable failure, String findings, Map<String, LogDigest> logs, String machine) {
        super(
                Stream.of(
                                shortened(
                                        failure instanceof AssertionError ? failure.getMessage() : withCauses(failure)),
                                shortened(findings),
                                latest(logs, true, ERRORS),
                                latest(logs, false, WARNINGS),
                                seeds(logs),
                                "machine: " + machine)
                        .filter(part -> !part.isBlank())
                        .collect(Collectors.joining("\n")),
                failure);
        setStackTrace(failure.getStackTrace());
    }

    private static String withCauses(Throwable failure) {
        return Stream.iterate(failure, cause -> cause != null, Throwable::getCause)
                .limit(4)
                .map(Throwable::toString)
                .collect(Collectors.joining("\ncaused by "));
    }

    /** An assertion names its subject first, and a quoted program gives its verdict last. */
    private static String shortened(@Nullable String quoted) {
        String text = String.valueOf(quoted).strip();
        return text.length() <= MAX_QUOTED
                ? text
                : text.substring(0, MAX_QUOTED / 2) + "\n[...]\n" + text.substring(text.length() - MAX_QUOTED / 2);
    }

    private static String latest(Map<String, LogDigest> logs, boolean errors, int count) {
        List<Logged> all = logs.entrySet().stream()
                .flatMap(log -> log.getValue().headlines().stream()
                        .filter(headline -> headline.isError() == errors)
                        .map(headline -> new Logged(serverOf(log.getKey()), headline)))
                .sorted(Comparator.comparing(logged -> logged.headline().time()))
                .toList();
        return all.stream()
                .skip(Math.max(0, all.size() - count))
                .map(logged -> String.join(
                        " ",
                        logged.server(),
                        logged.headline().time().replaceFirst(".*T", ""),
                        errors ? "ERROR" : "WARN",
                        logged.headline().text()))
                .map(line -> line.substring(0, Math.min(line.length(), MAX_HEADLINE)))
                .collect(Collectors.joining("\n"));
    }

    private static String seeds(Map<String, LogDigest> logs) {
        String seeds = logs.entrySet().stream()
                .filter(log -> !log.getValue().seeds().isEmpty())
                .map(log -> serverOf(log.getKey()) + " "
                        + String.join(" ", log.getValue().seeds()))
                .collect(Collectors.joining(", "));
        return seeds.isEmpty() ? "" : "seeds: " + shortened(seeds);
    }

    /** A server's log is in a folder that is named after it. */
    private static String serverOf(String log) {
        Path folder = Path.of(log).getParent();
        return folder == null ? log : folder.getFileName().toString();
    }
}
