package io.cleave.cli.cluster;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.server.admin.api.QuotaView;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.util.ConfigException;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

/** The options that give a client token its scope and its quota. Those of the scope may be repeated. */
final class TokenLimitOptions {
    @Option(
            names = "--prefix",
            paramLabel = "PREFIX",
            description = "Do anything with the topics and groups whose names start so.")
    private List<String> prefixes = List.of();

    @Option(names = "--read", paramLabel = "PREFIX", description = "Read these topics.")
    private List<String> read = List.of();

    @Option(names = "--write", paramLabel = "PREFIX", description = "Append to and create these topics.")
    private List<String> write = List.of();

    @Option(
            names = "--manage",
            paramLabel = "PREFIX",
            description = "Delete these topics or their records, and change their settings.")
    private List<String> manage = List.of();

    @Option(
            names = "--groups",
            paramLabel = "PREFIX",
            description = "Join, commit to and delete these consumer groups.")
    private List<String> groups = List.of();

    @Option(names = "--describe-groups", paramLabel = "PREFIX", description = "See these groups' members and offsets.")
    private List<String> describeGroups = List.of();

    @Option(names = "--all", description = "Do anything with any topic or group.")
    private boolean all;

    @Option(
            names = "--write-rate",
            paramLabel = "SIZE",
            converter = RateParser.class,
            description = "Bytes a second in the whole cluster, such as 10MB, or 'off'.")
    private @Nullable Long writeRate;

    @Option(
            names = "--read-rate",
            paramLabel = "SIZE",
            converter = RateParser.class,
            description = "The same for reads.")
    private @Nullable Long readRate;

    @Option(
            names = "--max-topics",
            paramLabel = "N",
            converter = CountParser.class,
            description =
                    "How many topics may exist under the prefixes that it writes, or 'off'. Each of a topic's partitions counts as one.")
    private @Nullable Long maxTopics;

    /** Null if no option names one. */
    @Nullable
    ScopeView scope() {
        Scope scope = new Scope(
                withPrefixes(read),
                withPrefixes(write),
                withPrefixes(manage),
                withPrefixes(groups),
                parsed(describeGroups));
        return all ? ScopeView.of(Scope.EVERYTHING) : scope.equals(Scope.NOTHING) ? null : ScopeView.of(scope);
    }

    /** A name may have a comma, so a list of prefixes can't be refused. */
    Optional<String> doubt() {
        return Stream.of(prefixes, read, write, manage, groups, describeGroups)
                .flatMap(List::stream)
                .filter(prefix -> prefix.contains(","))
                .findFirst()
                .map("'%s' was taken as one prefix, with its comma. For several, repeat the option.\n"::formatted);
    }

    QuotaView quota() {
        return new QuotaView(writeRate, readRate, maxTopics);
    }

    private List<String> withPrefixes(List<String> own) {
        return parsed(Stream.concat(prefixes.stream(), own.stream()).toList());
    }

    private static List<String> parsed(List<String> given) {
        // An unset variable in a script mustn't open the whole cluster.
        if (given.contains("")) {
            throw new ConfigException("a prefix is empty; say '*' for every name, or --all to open everything");
        }
        return given.stream().map(prefix -> prefix.equals("*") ? "" : prefix).toList();
    }

    static final class RateParser implements ITypeConverter<Long> {
        private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5}(?:\\.\\d{1,6})?) ?([KMG])(i?)B(?:/s)?");

        @Override
        public Long convert(String text) {
            Matcher rate = FORM.matcher(text);
            if (rate.matches()) {
                int base = rate.group(3).isEmpty() ? 1000 : 1024;
                return Math.round(Double.parseDouble(rate.group(1)) * Math.pow(base, 1 + "KMG".indexOf(rate.group(2))));
            }
            return off(text, "a rate such as 500KB or 10MiB");
        }
    }

    static final class CountParser implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return text.matches("[1-9]\\d{0,11}") ? Long.parseLong(text) : off(text, "a number above 0");
        }
    }

    private static long off(String text, String expected) {
        if (!text.equals("off")) {
            throw new TypeConversionException("'" + text + "' is not " + expected + ", or 'off'");
        }
        return Quota.UNLIMITED;
    }
}
