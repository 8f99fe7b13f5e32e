package io.cleave.server.store;

import static io.cleave.server.store.TableWriter.Verdict.*;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TableWriterTest {
    @Test
    void smoke(@TempDir Path folder) {
        for (int n : new int[] {1, 3, 5})
            try (LocalEnsemble store = LocalEnsemble.found(folder.resolve("" + n), n)) {
                StoreSession session = store.connect();
                long fence = new Lease(session, "a").take().orElseThrow();
                assertThat(new TableWriter(session).write(Commits.seed(fence, "c", 4)))
                        .isEqualTo(COMMITTED);
                assertThat(new TableReader(session).load()).isPresent();
            }
    }
}
