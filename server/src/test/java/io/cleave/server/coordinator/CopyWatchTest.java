package io.cleave.server.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.server.log.retention.CopyReport;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class CopyWatchTest implements Clock {
    private long nanos;
    private CompletableFuture<CopyReport> census = new CompletableFuture<>();
    private final CopyWatch watch = new CopyWatch(this, () -> census, Runnable::run);

    @Test
    void aShortageShowsOnceItHasLasted_andItsEndAtOnce() {
        assertThat(List.of(after(3), after(2), after(3), after(2), after(1), after(0), after(3)))
                .containsExactly(3, 3, 3, 3, 2, 1, 3);
    }

    @Test
    void aNewLeaseHolderCallsNothingWholeThatItHasNotFoundSo() {
        assertThat(after(CompletableFuture.failedFuture(new IOException()))).isEqualTo(CopyWatch.UNKNOWN);
        assertThat(after(2)).isEqualTo(CopyWatch.UNKNOWN);
        assertThat(after(2)).isEqualTo(2);
        assertThat(after(CompletableFuture.failedFuture(new IOException()))).isEqualTo(2);
    }

    @Test
    void theFirstCountLetsFailoversGoFirst_butNotForEver() {
        census = censusOf(3);
        nanos += CopyWatch.LONGEST_DELAY.toNanos();
        watch.tick(true);
        assertThat(watch.wholeCopies()).isEqualTo(CopyWatch.UNKNOWN);

        nanos += CopyWatch.REST.toNanos();
        watch.tick(true);
        assertThat(watch.wholeCopies()).isEqualTo(3);
    }

    private int after(int fewestCopies) {
        return after(censusOf(fewestCopies));
    }

    private static CompletableFuture<CopyReport> censusOf(int fewestCopies) {
        return CompletableFuture.completedFuture(new CopyReport(
                1, fewestCopies < 3 ? 1 : 0, 0, fewestCopies, 0, List.of(), Map.of(), List.of(), 0, List.of()));
    }

    private int after(CompletableFuture<CopyReport> count) {
        census = count;
        nanos += CopyWatch.REST.toNanos();
        watch.tick(false);
        return watch.wholeCopies();
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
