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
        return ("This backup is %s old. What was acknowledged after %s may be lost.%s Start the nodes that were added since, too:"
                        + " older records may have moved there, and a stopped one is waited for only if another node's disk remembers it.")
                .formatted(
                        Units.duration(Duration.between(taken, now).abs()), taken, ofOlderRecords(new Table(backedUp)));
    }

    private static String ofOlderRecords(Table table) {
        if (table.formatLevel() < FormatLevel.THIRD) {
            return "";
        }
        if (!table.rounds().gated()) {
            return " So may older records, if a topic has been made compacted or long-lived since, or --reclaim-after has been set.";
        }
        String ofKept =
                (" Compacted and long-lived topics may lose records OF ANY AGE, because those are rewritten and their old"
                                + " copies deleted, if the cluster went on for more than %s, or had a disk that was full or over the size limit.")
                        .formatted(Units.duration(table.logRetention().grain()));
        if (table.retention().allowsEarlyReclaim()) {
            return ofKept + " So may other topics, if a later backup has been taken or a disk was full.";
        }
        return table.logRetention().ageMs() < table.retention().ageMs()
                ? ofKept + " So may all other topics, because of --reclaim-after."
                : ofKept;
    }
}
