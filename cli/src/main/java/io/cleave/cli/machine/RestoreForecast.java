package io.cleave.cli.machine;

import io.cleave.core.Units;
import java.time.Duration;
import java.time.Instant;

/**
 * Says what could be lost by restoring a backup of a cluster that has run since. Any setting may have changed meanwhile, so
 * nothing that the backup holds is a reason to leave a risk out.
 */
final class RestoreForecast {
    private RestoreForecast() {}

    static String of(Instant taken, Instant now) {
        return ("This backup is %s old. What was acknowledged after %s may be lost."
                        + " What the retention or a size limit has deleted since stays deleted, and either may have been tightened."
                        + " If a size limit has taken a node's last checkpoint before a backup that wasn't the newest, or under an earlier version, its topics lose their younger records too."
                        + " A backup that is older than the retention has been may lack the topics themselves, and groups' offsets."
                        + " Old copies of rewritten records are kept only for the newest backup. So if a later one has been taken,"
                        + " 'cleave table forget-backup' has been run, or the cluster ran a version without that command,"
                        + " compacted and long-lived topics may lose records OF ANY AGE. So may all other topics then, if the"
                        + " reclaim age has been below the retention, by --reclaim-after or by the cluster's own choice."
                        + " Start the nodes that were added since, too:"
                        + " older records may have moved there, and a stopped one is waited for only if another node's disk remembers it.")
                .formatted(Units.duration(Duration.between(taken, now).abs()), taken);
    }
}
