package io.cleave.server.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.zookeeper.Op;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class StoreSessionTest {
    /** A few long names stand for the tens of thousands of logs that a cluster may keep. */
    @Test
    void aListOfChildrenMayBeLongerThanAMebibyte(@TempDir Path folder) {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            StoreSession session = store.connect(Map.of("coordinator.lease", "30s"));
            session.createPath("/cleave/logs");
            List<Op> logs = IntStream.range(0, 2_000)
                    .mapToObj(i -> session.creation("/cleave/logs/" + i + "0".repeat(1_000) + "x", new byte[0]))
                    .toList();
            Lists.partition(logs, 200).forEach(Fence.whileExists(session, "/cleave")::write);

            assertThat(session.children("/cleave/logs")).hasSameSizeAs(logs);
        }
    }
}
