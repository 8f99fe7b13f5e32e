package io.cleave.cli.mirror;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import io.cleave.common.ListTags;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mirror", description = "Checks and completes what MirrorMaker copies into this cluster.")
public final class MirrorCommands {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);

    public record Checked(int topics, List<String> problems) {}

    @Command(
            name = "check",
            description =
                    "Waits until this cluster has every topic of the source, with all the records that it has now."
                            + " Otherwise it names the topics and unlisted families that are missing or behind, and exits with 10.",
            footer = "%nExample:%n  cleave mirror check mirror.properties")
    int check(
            @Parameters(paramLabel = "FILE", description = "MirrorMaker's settings, which name the source.") Path file,
            @Option(
                            names = "--within",
                            paramLabel = "TIME",
                            defaultValue = "3m",
                            description =
                                    "How long to wait. MirrorMaker notes its progress once a minute. Default: 3m.")
                    String within,
            @Option(
                            names = "--without",
                            paramLabel = "PREFIX",
                            description =
                                    "Pass over the topics and unlisted families that start so. It can be repeated.")
                    @Nullable
                    List<String> without,
            @Mixin KafkaAccess kafka)
            throws InterruptedException {
        Duration patience = kafka.terminal().duration(within);
        long beganNanos = System.nanoTime();
        Source source = Source.in(file, kafka);
        try (var original = KafkaAccess.consumer(source.settings(), null);
                var copy = kafka.consumer(null);
                Admin admin = kafka.admin();
                Admin sourceAdmin = Admin.create(source.settings())) {
            Predicate<String> isWanted =
                    name -> without == null || without.stream().noneMatch(name::startsWith);
            CopyCheck check = new CopyCheck(
                    original,
                    copy,
                    isWanted,
                    topic -> isCompacted(topic, admin),
                    source.progressTopic(),
                    kafka.terminal().timeout());
            List<String> problems = check.problems();
            while (!problems.isEmpty()
                    && Duration.ofNanos(System.nanoTime() - beganNanos).compareTo(patience) < 0) {
                Thread.sleep(BETWEEN_LOOKS.toMillis());
                problems = check.problems();
            }
            int whole = check.topics() - problems.size();
            List<String> all = Stream.concat(
                            problems.stream(),
                            unlistedFamilies(sourceAdmin)
                                    .filter(isWanted)
                                    .map(
                                            "The family %s is unlisted, so MirrorMaker copies none of its members."
                                                    ::formatted))
                    .toList();
            kafka.terminal()
                    .show(
                            new Checked(check.topics(), all),
                            checked -> lines(
                                    checked.problems(),
                                    "The source lists %s, of which this cluster has %d whole."
                                            .formatted(Columns.counted(checked.topics(), "topic"), whole)));
            return all.isEmpty() ? ExitCodes.OK : ExitCodes.DEGRADED;
        }
    }

    @Command(
            name = "offsets",
            description = "Has each group begin at the first record wherever its topics' partitions lack its offset."
                    + " Run it before the moved groups start, since they would skip those records. It can be repeated.",
            footer = "%nExample:%n  cleave mirror offsets mirror.properties")
    int offsets(
            @Parameters(
                            paramLabel = "FILE",
                            arity = "0..1",
                            description =
                                    "MirrorMaker's settings. Leave them out only if the source is lost: a group is then"
                                            + " known to read just the topics in which it has some offset here.")
                    @Nullable
                    Path file,
            @Mixin KafkaAccess kafka) {
        MissingOffsets missing = new MissingOffsets();
        try (Admin target = kafka.admin();
                Admin teacher = file == null
                        ? kafka.admin()
                        : Admin.create(Source.in(file, kafka).settings())) {
            missing.learnFrom(teacher);
            MissingOffsets.Outcome outcome = missing.giveAt(target);
            kafka.terminal()
                    .show(
                            outcome,
                            shown -> lines(
                                    shown.problems(),
                                    "Gave the groups %s.".formatted(Columns.counted(shown.offsetsGiven(), "offset"))));
            return outcome.problems().isEmpty() ? ExitCodes.OK : ExitCodes.DEGRADED;
        }
    }

    private static Stream<String> unlistedFamilies(Admin source) {
        String node = KafkaAccess.await(source.describeCluster().nodes())
                .iterator()
                .next()
                .idString();
        var settings = source.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.BROKER, node)));
        try {
            return KafkaAccess.await(settings.all()).values().stream()
                    .flatMap(config -> Stream.ofNullable(config.get(ListTags.UNLISTED_FAMILIES)))
                    .flatMap(prefixes -> Stream.of(prefixes.value().split(" ")));
        } catch (ClusterAuthorizationException e) {
            // Only Kafka refuses this, and it has no families.
            return Stream.empty();
        }
    }

    private static boolean isCompacted(String topic, Admin admin) {
        var settings = admin.describeConfigs(List.of(new ConfigResource(ConfigResource.Type.TOPIC, topic)));
        return KafkaAccess.await(settings.all()).values().stream()
                .anyMatch(config -> config.get("cleanup.policy").value().contains("compact"));
    }

    private static String lines(List<String> problems, String summary) {
        return Stream.concat(problems.stream(), Stream.of(summary)).collect(Collectors.joining("\n"));
    }
}
