package io.cleave.lab.agent;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Phase;
import io.cleave.server.store.TableWriter;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.objectweb.asm.Type;

class GatesTest {
    @Test
    void aCoordinatorWaitsAtItsSplitsGateUntilThatIsOpened(@TempDir Path cluster) throws Exception {
        Path folder = Gates.folderIn(cluster);
        try (Gates gates = new Gates(cluster)) {
            gates.shutOnly(Set.of(new Gates.Gate("lab-1", Phase.CUTOVER)));
            CompletableFuture<Void> held = new CompletableFuture<>();
            new Thread(() -> {
                        GateAgent.pass(folder, "lab-1", Phase.CUTOVER);
                        held.complete(null);
                    })
                    .start();

            GateAgent.pass(folder, "lab-1", Phase.INTENT);
            GateAgent.pass(folder, "another/key", Phase.CUTOVER);
            TimeUnit.MILLISECONDS.sleep(50);
            assertThat(held).isNotDone();

            gates.shutOnly(Set.of(new Gates.Gate("lab-2", Phase.CUTOVER)));
            assertThat(new Gates.Gate("lab-1", Phase.CUTOVER).in(folder)).doesNotExist();
            held.get(1, TimeUnit.MINUTES);
        }
        assertThat(folder).isEmptyDirectory();
    }

    /** Otherwise faults would race the cutover again, and nothing would say so. */
    @Test
    void theAgentFindsWhereTheTableIsWritten() throws Exception {
        assertThat(GateAgent.WRITER).isEqualTo(Type.getInternalName(TableWriter.class));
        try (InputStream code = TableWriter.class.getResourceAsStream("TableWriter.class")) {
            assertThat(new String(GateAgent.rewrite(code.readAllBytes()), StandardCharsets.ISO_8859_1))
                    .contains("afterWrite");
        }
    }
}
