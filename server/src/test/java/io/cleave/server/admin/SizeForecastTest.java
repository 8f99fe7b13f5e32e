package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Retention;
import io.cleave.server.log.LedgerExtent;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SizeForecastTest {
    private final Retention limit = new Retention(Retention.DEFAULT.ageMs(), 1000);

    @Test
    void nothingGoesUnlessADiskIsOverTheLimit() {
        assertThat(SizeForecast.of(List.of(1000L, 990L, 0L), limit).goneBytes()).isZero();
    }

    @Test
    void whatGoesFromTheFullestDiskGoesFromItsOtherCopiesToo() {
        assertThat(SizeForecast.of(List.of(1900L, 900L, 900L, 900L), limit).goneBytes())
                .isEqualTo(2300);
    }

    /** A full disk that is a little over the limit gives up its oldest file, as the other two do. */
    @Test
    void theUpperBoundCoversWholeFilesAndEveryCopy() {
        long mib = 1 << 20;
        SizeForecast forecast = SizeForecast.of(
                List.of(610 * mib, 590 * mib, 590 * mib), new Retention(Retention.DEFAULT.ageMs(), 600 * mib));

        assertThat(forecast.goneBytes()).isLessThan(256 * mib);
        assertThat(forecast.mostGoneBytes()).isBetween(3 * 256 * mib, 900 * mib);
    }

    @Test
    void aLogsEarlierLedgersCountThoughTheirDisksAreUnderTheLimit() {
        Map<Integer, Long> disks = Map.of(0, 900L, 1, 900L, 2, 900L, 3, 1050L, 4, 1050L, 5, 1050L);
        LedgerExtent onFullest = new LedgerExtent(1, 20, 10, 0, List.of(3, 4, 5));
        LedgerExtent earlier = new LedgerExtent(1, 10, 10, 0, List.of(0, 1, 2));
        LedgerExtent anotherLogs = new LedgerExtent(2, 10, 10, 0, List.of(0, 1, 2));

        assertThat(SizeForecast.of(disks, List.of(earlier, onFullest), limit).goneBytes())
                .isBetween(3000L, 3300L);
        assertThat(SizeForecast.of(disks, List.of(anotherLogs, onFullest), limit)
                        .goneBytes())
                .isBetween(300L, 600L);
    }

    @Test
    void theUpperFigureAllowsForATopicsRecordsInOtherLogs() {
        long gib = 1 << 30;
        Map<Integer, Long> disks = Map.of(0, 9 * gib, 1, 9 * gib, 2, 9 * gib, 3, 11 * gib, 4, 11 * gib, 5, 11 * gib);
        List<LedgerExtent> ledgers = List.of(
                new LedgerExtent(1, 10, 10, 0, List.of(0, 1, 2)), new LedgerExtent(2, 20, 10, 0, List.of(3, 4, 5)));

        assertThat(String.join(" ", SizeForecast.describe(disks, ledgers, new Retention(limit.ageMs(), 10 * gib))))
                .containsPattern("Up to 60(\\.0)? GiB may go");
    }

    @Test
    void noFigureIsGivenWhileANodeWithRecordsIsSilent() {
        List<LedgerExtent> ledgers = List.of(new LedgerExtent(1, 10, 10, 0, List.of(0, 1, 2)));

        assertThat(String.join(" ", SizeForecast.describe(Map.of(1, 500L, 2, 500L), ledgers, limit)))
                .contains("Nodes [0]", "nobody can say")
                .doesNotContain("about 0");
    }
}
