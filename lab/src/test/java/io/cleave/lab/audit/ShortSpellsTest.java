package io.cleave.lab.audit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class ShortSpellsTest {
    @Test
    void aRecordMayGoOnlyIfItWasOldEnoughWhileTheRetentionWasShort() {
        ShortSpells spells = new ShortSpells(Duration.ofNanos(10));
        spells.begin(100);
        spells.end(120);

        assertThat(spells.mayHaveGone(0, 99)).isFalse();
        assertThat(spells.mayHaveGone(0, 100)).isTrue();
        assertThat(spells.mayHaveGone(105, 114)).isFalse();
        assertThat(spells.mayHaveGone(110, 500)).isTrue();
        assertThat(spells.mayHaveGone(111, 500)).isFalse();
    }
}
