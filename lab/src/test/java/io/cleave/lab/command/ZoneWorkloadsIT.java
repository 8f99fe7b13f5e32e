package io.cleave.lab.command;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ZoneWorkloadsIT {
    @Test
    void aSplitOutlivesTheLeaseHoldersZone(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        CiWorkloads.assertKeepsEveryPromise("zone-loss", folder);
    }
}
