package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;

import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SilentMemberTest {
    /** Its callers may all be waiting for answers already. With this lease, the next ping is minutes away. */
    @Test
    void aSessionThatHangsUpConnectsAgainThoughNobodyMakesAnotherCall(@TempDir Path folder) {
        Map<String, String> longLease = Map.of("coordinator.lease", "10m");
        try (LocalEnsemble store = new LocalEnsemble(folder, 1)) {
            store.start(1, true, longLease);
            store.awaitServing();
            StoreSession session = store.connect(longLease);
            await().during(Duration.ofMillis(200)).until(() -> session.connections() == 1);

            session.hangUp();

            await().until(() -> session.connections() == 2);
        }
    }
}
