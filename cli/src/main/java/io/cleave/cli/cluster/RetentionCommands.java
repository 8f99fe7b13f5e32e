package io.cleave.cli.cluster;

import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.Units;
import io.cleave.core.table.Retention;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.admin.api.RetentionView;
import io.cleave.server.util.ConfigException;
import java.time.Duration;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.TypeConversionException;

@Command(name = "retention", description = "Shows and changes how long the cluster keeps records.")
public final class RetentionCommands {
    @Command(name = "show", description = "Shows the retention.")
    void show(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().retention(), RetentionCommands::describe);
    }

    @Command(
            name = "set",
            description = "Changes the retention. If that deletes records, it says which, and asks first.",
            sortOptions = false,
            footer =
                    "%nExamples:%n  cleave retention set --age 30d%n  cleave retention set --max-size 800GiB --dry-run")
    int set(
            @Option(names = "--age", paramLabel = "TIME", description = "How long records are kept, from 1s to 36500d.")
                    @Nullable
                    String age,
            @Option(
                            names = "--max-size",
                            paramLabel = "SIZE",
                            converter = SizeParser.class,
                            description =
                                    "How much disk each node may use for records before the oldest are deleted, or 'off'.")
                    @Nullable
                    Long maxBytes,
            @Option(
                            names = "--reclaim-after",
                            paramLabel = "TIME",
                            description =
                                    "The age at which the bytes of deleted and superseded records are reclaimed, or 'auto'. Live records are copied out first, and packed.")
                    @Nullable
                    String reclaimAfter,
            @Option(names = "--dry-run", description = "Only say what would be deleted.") boolean dryRun,
            @Option(names = "--yes", description = "Accept that records are deleted, without being asked.") boolean yes,
            @Option(
                            names = "--without-absent-owners",
                            description =
                                    "Go ahead though some partition isn't served. Its topics may then lose records that are older than the shorter of the two ages, whatever their own retention.ms.")
                    boolean withoutAbsentOwners,
            @Mixin Terminal terminal) {
        if (age == null && maxBytes == null && reclaimAfter == null) {
            throw new ConfigException("give --age, --max-size or --reclaim-after");
        }
        Long ageMs = age == null ? null : terminal.duration(age).toMillis();
        Long reclaimAfterMs = reclaimAfter == null ? null : reclaimAfterMs(reclaimAfter, terminal);
        AdminClient admin = terminal.connect();
        RetentionView plan =
                admin.setRetention(new RetentionOrder(ageMs, maxBytes, reclaimAfterMs, false, true, false));
        String deletes = String.join("\n", plan.deletes());
        if (dryRun) {
            terminal.show(plan, unused -> deletes.isEmpty() ? "Nothing more would be deleted." : deletes);
            return ExitCodes.OK;
        }
        if (!deletes.isEmpty()) {
            terminal.aside(Terminal.printable(deletes) + "\n");
            if (!yes && !Terminal.confirmsDeletion()) {
                terminal.aside("Nothing was changed. To go ahead, repeat the command with --yes.\n");
                return ExitCodes.REFUSED;
            }
        }
        terminal.show(
                admin.setRetention(new RetentionOrder(
                        ageMs, maxBytes, reclaimAfterMs, yes || !deletes.isEmpty(), false, withoutAbsentOwners)),
                RetentionCommands::describe);
        return ExitCodes.OK;
    }

    private static String describe(RetentionView view) {
        String text = "Records are kept for %s.".formatted(new Retention(view.ageMs(), view.maxBytes()).describe());
        boolean automatic = view.reclaimAfterMs() == Retention.AUTOMATIC;
        if (!automatic || view.keptBytes() > 0 || (view.reclaimAgeMs() > 0 && view.reclaimAgeMs() < view.ageMs())) {
            text += "%nDead bytes are reclaimed after %s%s, and about %s of records outlive that."
                    .formatted(
                            Units.duration(Duration.ofMillis(view.reclaimAgeMs())),
                            automatic ? ", as the cluster has chosen" : "",
                            Units.bytes(view.keptBytes()));
        }
        return view.objectStore() ? "%s%nOld records move to the object store.".formatted(text) : text;
    }

    private static long reclaimAfterMs(String text, Terminal terminal) {
        // No time at all mustn't pass for 'auto'.
        return text.equals("auto")
                ? Retention.AUTOMATIC
                : Math.max(1, terminal.duration(text).toMillis());
    }

    /** Sizes such as {@code 800GB} or {@code 1.5TiB}. A bare number is refused, since a forgotten unit deletes records. */
    static final class SizeParser implements ITypeConverter<Long> {
        private static final Pattern FORM = Pattern.compile("([1-9]\\d{0,5}(?:\\.\\d{1,6})?) ?([MGT])(i?)B");

        @Override
        public Long convert(String text) {
            if (text.equals("off")) {
                return Retention.UNLIMITED;
            }
            Matcher size = FORM.matcher(text);
            if (!size.matches()) {
                throw new TypeConversionException("'" + text + "' is not a size such as 800GB or 1.5TiB, or 'off'");
            }
            double unit = Math.pow(size.group(3).isEmpty() ? 1000 : 1024, 2 + "MGT".indexOf(size.group(2)));
            return Math.round(Double.parseDouble(size.group(1)) * unit);
        }
    }
}
