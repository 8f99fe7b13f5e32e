package io.cleave.server;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DiskTest {
    @Test
    void anInterruptNeitherFailsASyncNorIsLost(@TempDir Path folder) throws IOException {
        Thread.currentThread().interrupt();
        try {
            Disk.sync(folder);
        } finally {
            assertThat(Thread.interrupted()).isTrue();
        }
    }
}
