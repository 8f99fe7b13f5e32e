package io.cleave.lab.interop;

import io.cleave.lab.Needs;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The short form of interop/accept. */
class StreamsIT {
    @Test
    void aStatefulApplicationRestoresItsStateAfterTheRetention(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder)
            throws Exception {
        Needs.interop();
        ClusterSpec spec = ClusterSpec.ofAllRoles().withPartitions(3).with(Setting.RETENTION, "4s");
        try (LocalCluster cluster = LocalCluster.start(folder, spec);
                Site site = new Site(cluster.bootstrapServers());
                Application accounts = new StreamsApplication(folder, site)) {
            for (int step = 0; step < 10; step++) {
                accounts.feed(step);
            }
            accounts.check();
            accounts.stopAndWipe();
            site.awaitExpiryOfAllSoFar();

            accounts.start();
            accounts.feed(10);

            accounts.check();
        }
    }
}
