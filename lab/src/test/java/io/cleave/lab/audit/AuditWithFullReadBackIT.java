package io.cleave.lab.audit;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The faults of {@link AuditWithExpiryIT} without its expiry, which can leave almost nothing to read back. */
class AuditWithFullReadBackIT {
    @Test
    void thePromisesHold(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws InterruptedException {
        AuditIT.audit(folder, 2, "no-expiry");
        AuditIT.assertAllWasReadBack(folder);
    }
}
