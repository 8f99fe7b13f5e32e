package io.cleave.server.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.RateLimiter;
import io.cleave.server.log.builtin.BookieLogs;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SlowLinkTest {
    private static final int ENTRIES = 64;
    private static final int ENTRY_BYTES = 500_000;

    /** They take longer than any one read may. */
    @Test
    void entriesThatAreAllAskedForAtOnceAllArrive(@TempDir Path folder) throws Exception {
        try (LogCluster cluster = new LogCluster(folder, 3)) {
            WrittenLog log = cluster.write(0).save(ENTRIES, ENTRY_BYTES);
            log.abandon();
            BookieLogs heir = cluster.newLogs();
            LogCluster.eventually()
                    .ignoreExceptions()
                    .until(() -> heir.close(log.id).join() == ENTRIES);
            RateLimiter link = RateLimiter.create(ENTRIES * ENTRY_BYTES / 7.0);
            for (int node = 0; node < 3; node++) {
                cluster.gate(node).slowBy(link::acquire);
            }

            List<CompletableFuture<byte[]>> reads = LongStream.range(0, ENTRIES)
                    .mapToObj(entry -> heir.readEntry(log.id, entry))
                    .toList();

            for (int entry = 0; entry < ENTRIES; entry++) {
                assertThat(reads.get(entry).join()).isEqualTo(log.entry(entry));
            }
        }
    }
}
