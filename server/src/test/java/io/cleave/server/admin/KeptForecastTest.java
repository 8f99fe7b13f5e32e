package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import java.util.List;
import org.junit.jupiter.api.Test;

class KeptForecastTest {
    private static final long DAY_MS = 86_400_000;
    private static final long GIB = 1L << 30;

    private final Table table = Table.UNSEEDED.apply(new Commit(
            1,
            1,
            1,
            0,
            0,
            "test",
            "",
            List.of(
                    new Change.Seed("test", 1),
                    new Change.RaiseFormatLevel(FormatLevel.THIRD),
                    new Change.GateExpiry(),
                    new Change.PutRetention(new Retention(7 * DAY_MS, GIB)))));

    @Test
    void aLongerAgeNamesTheTopicsThatFallUnderTheSizeLimit() {
        assertThat(KeptForecast.describe(table, new Retention(30 * DAY_MS, GIB)).get(0))
                .contains("longer than 7d but not than 30d", "could lose all");
        assertThat(KeptForecast.describe(table, new Retention(30 * DAY_MS, Retention.UNLIMITED)))
                .isEmpty();
    }

    @Test
    void aShorterAgeNamesCompactedTopicsThatAlsoDelete() {
        assertThat(KeptForecast.describe(table, new Retention(DAY_MS, GIB)).get(0))
                .contains("compact,delete", "lose every key");
    }
}
