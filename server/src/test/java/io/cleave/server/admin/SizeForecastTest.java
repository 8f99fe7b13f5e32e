package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Retention;
import java.util.List;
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
}
