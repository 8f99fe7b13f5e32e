package io.cleave.cli.mirror;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.KafkaAccess;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "mirror", description = "Checks and completes what MirrorMaker copies into this cluster.")
public final class MirrorCommands {
    public record Checked(long topics, List<String> problems) {}

    static final class Choice {
        @Option(
                names = "--without",
                paramLabel = "PREFIX",
                description = "Pass over the topics and families that start so. It can be repeated.")
        private List<String> without = List.of();

        boolean includes(String name) {
            return without.stream().noneMatch(name::startsWith);
        }
    }

    @Command(
            name = "check",
            description =
                    "Waits until this cluster has every topic of the source, with all the records that it has now and settings that keep them."
                            + " Otherwise it names the topics that are missing or behind, and exits with 10.",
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
            @Mixin Choice choice,
            @Mixin KafkaAccess kafka) {
        WholeCheck check = new WholeCheck(kafka.terminal().duration(within));
        Source source = Source.in(file, kafka);
        try (Site original = Site.of(source, kafka);
                Site copy = Site.here(kafka)) {
            SourceTopics all = new SourceTopics(original, source, choice::includes);
            Consumer<List<String>> add =
                    names -> check.add(new CopyCheck(original, copy, source, all::isLeftOut, names));
            add.accept(all.listed());
            all.families().forEach(family -> all.forEachPortionOf(family, add));
            Problems problems = check.await();
            String summary = "The source lists %s, of which this cluster has %d whole."
                    .formatted(Columns.counted(check.topics(), "topic"), check.topics() - problems.count());
            new LossWatch(original, copy, source).problem().ifPresent(problems::add);
            kafka.terminal()
                    .show(
                            new Checked(check.topics(), problems.sentences()),
                            checked -> lines(checked.problems(), summary));
            return problems.count() == 0 ? ExitCodes.OK : ExitCodes.DEGRADED;
        }
    }

    @Command(
            name = "copy",
            description =
                    "Copies the new records of the topics that MirrorMaker leaves out, such as unlisted families' members and those with a comma in their names."
                            + " Run it again and again, but never twice at once. It names the topics that it couldn't copy, and then exits with 10.",
            footer = "%nExample:%n  cleave mirror copy mirror.properties")
    int copy(
            @Parameters(paramLabel = "FILE", description = "MirrorMaker's settings, which name the source.") Path file,
            @Mixin Choice choice,
            @Mixin KafkaAccess kafka) {
        Source source = Source.in(file, kafka);
        try (Site original = Site.of(source, kafka);
                Site copy = Site.here(kafka)) {
            SourceTopics all = new SourceTopics(original, source, choice::includes);
            TopicCopier.Outcome outcome = new TopicCopier(original, copy, source.alias(), all, kafka).copy();
            String summary = "Copied %s of the %s that MirrorMaker leaves out."
                    .formatted(
                            Columns.counted(outcome.records(), "record"), Columns.counted(outcome.topics(), "topic"));
            kafka.terminal().show(outcome, shown -> lines(shown.problems(), summary));
            return outcome.problems().isEmpty() ? ExitCodes.OK : ExitCodes.DEGRADED;
        }
    }

    @Command(
            name = "offsets",
            description =
                    "Has each group begin no later than its first unread record, also where MirrorMaker has copied no offset or too high a one."
                            + " Run it before the moved groups start, since they would skip those records. It can be repeated until then.",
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
            @Mixin Choice choice,
            @Mixin KafkaAccess kafka) {
        Source settings = file == null ? null : Source.in(file, kafka);
        try (Site target = Site.here(kafka);
                Site source = settings == null ? null : Site.of(settings, kafka)) {
            GroupOffsets offsets = new GroupOffsets(target, choice::includes);
            GroupOffsets.Outcome outcome =
                    source == null || settings == null ? offsets.failOver() : offsets.follow(source, settings);
            String summary = "Gave the groups %s.".formatted(Columns.counted(outcome.offsetsGiven(), "offset"));
            kafka.terminal().show(outcome, shown -> lines(shown.problems(), summary));
            return outcome.problems().isEmpty() ? ExitCodes.OK : ExitCodes.DEGRADED;
        }
    }

    private static String lines(List<String> problems, String summary) {
        return Stream.concat(problems.stream(), Stream.of(summary)).collect(Collectors.joining("\n"));
    }
}
