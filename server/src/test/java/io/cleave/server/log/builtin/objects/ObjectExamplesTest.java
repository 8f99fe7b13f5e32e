package io.cleave.server.log.builtin.objects;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Examples;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.PackTiers;
import io.cleave.server.log.chain.Ledger;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** Pins the keys and the index of an uploaded ledger, and the id of a pack's ledger. */
class ObjectExamplesTest {
    private static final String FILE = "objects.txt";
    private static final int TIER = 150;
    private static final long LEDGER = Ledger.id(9, 2, TIER, 3);
    private static final LedgerObjects OBJECTS =
            new LedgerObjects("cluster", PackTiers.logId(new Incarnation(2, 7), TIER), LEDGER, 40, 50);
    private static final LedgerObjects.Row ROW = LedgerObjects.Row.of(1, 300, new byte[] {1, 2, 3});

    @BeforeAll
    static void write() throws IOException {
        examples().saveIfRegenerating();
    }

    @Test
    void theBytesAreThoseCheckedIn() throws IOException {
        examples().check();
    }

    @Test
    void everyVersionIsRead() throws IOException {
        for (Path file : Examples.everyVersionOf(FILE)) {
            Map<String, byte[]> examples = Examples.readBytes(file);
            byte[] row = Objects.requireNonNull(examples.get("row"));

            assertThat(OBJECTS.decode(41, row, 0)).contains(ROW);
            assertThat(OBJECTS.decode(42, row, 0)).isEmpty();
            assertThat(examples.get("key of the index")).asString(UTF_8).isEqualTo(OBJECTS.indexKey());
            assertThat(examples.get("key of a part")).asString(UTF_8).isEqualTo(OBJECTS.partKey(1));
        }
    }

    @Test
    void aLedgersIdNamesItsTier() {
        assertThat(List.of(Ledger.tableVersion(LEDGER), (long) Ledger.writer(LEDGER), (long) Ledger.tier(LEDGER)))
                .containsExactly(9L, 2L, (long) TIER);
        assertThat(Ledger.series(LEDGER)).isEqualTo(PackTiers.seriesOf(OBJECTS.logId()));
        assertThat(Ledger.tier(Ledger.id(Integer.MAX_VALUE, Incarnation.MAX_NODE_ID, Ledger.SERIALS - 1)))
                .isZero();
    }

    private static Examples examples() {
        return new Examples(FILE)
                .add("row", OBJECTS.encode(41, ROW))
                .add("key of the index", OBJECTS.indexKey().getBytes(UTF_8))
                .add("key of a part", OBJECTS.partKey(1).getBytes(UTF_8));
    }
}
