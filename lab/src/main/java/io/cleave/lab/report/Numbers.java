package io.cleave.lab.report;

import java.math.BigDecimal;
import java.math.RoundingMode;
import org.jspecify.annotations.Nullable;

/** How a report writes its numbers. */
final class Numbers {
    private Numbers() {}

    /** Null for what wasn't measured. */
    static @Nullable BigDecimal rounded(double value) {
        if (!Double.isFinite(value)) {
            return null;
        }
        int places = Math.abs(value) >= 1000 ? 0 : Math.abs(value) >= 10 ? 1 : 3;
        BigDecimal shortest =
                BigDecimal.valueOf(value).setScale(places, RoundingMode.HALF_UP).stripTrailingZeros();
        return shortest.setScale(Math.max(0, shortest.scale()));
    }

    static String text(double value) {
        BigDecimal rounded = rounded(value);
        return rounded == null ? "none" : rounded.toPlainString();
    }
}
