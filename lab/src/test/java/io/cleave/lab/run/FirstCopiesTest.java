package io.cleave.lab.run;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.HashRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class FirstCopiesTest {
    private static String chunk(long partition, long first, long last, int topics) {
        return "12:00 INFO first-copy partition=%d range=%s topics=%d"
                .formatted(partition, new HashRange(first << 50, (last << 50) - 1), topics);
    }

    @Test
    void aCopyThatNeverGoesBackRepeatsNothing() {
        assertThat(FirstCopies.repeated(List.of(chunk(7, -5, 10, 100), chunk(7, 10, 20, 100))))
                .isZero();
    }

    @Test
    void countsTheOverlapOfAResumedCopy() {
        List<String> lines = List.of(chunk(7, 0, 10, 100), chunk(7, 10, 20, 100), chunk(7, 10, 30, 200));
        assertThat(FirstCopies.repeated(lines)).isEqualTo(100);
    }

    @Test
    void aLaterSplitOfTheSameRangeIsNoRepeat() {
        assertThat(FirstCopies.repeated(List.of(chunk(7, 0, 10, 100), chunk(9, 0, 10, 100))))
                .isZero();
    }
}
