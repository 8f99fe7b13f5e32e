package io.cleave.cli.machine;

import io.cleave.core.Units;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import java.time.Duration;
import java.time.Instant;

/** Says what could be lost by restoring a backup of a cluster that has run since. */
final class RestoreForecast {
    private RestoreForecast() {}

    static String of(Snapshot backedUp, Instant taken, Instant now) {
        String text = "This backup is %s old. What was acknowledged after %s may be lost."
                .formatted(Units.duration(Duration.between(taken, now).abs()), taken);
        if (backedUp.rounds().gated()) {
            return text
                    + (" Compacted and long-lived topics may lose records OF ANY AGE if the cluster went on for more than %s"
                                    + " after that, or had a disk that was full or over the size limit, since they may have been rewritten and their old copies deleted.")
                            .formatted(Units.duration(
                                    new Table(backedUp).logRetention().grain()))
                    + (new Table(backedUp).logRetention().ageMs()
                                    < backedUp.retention().ageMs()
                            ? " Logs were reclaimed before the retention, so that holds for topics with the default settings too."
                            : "");
        }
        return backedUp.formatLevel() < FormatLevel.THIRD
                ? text
                : text
                        + " A topic that was made compacted or long-lived since may lose that setting, and with it its older records.";
    }
}
