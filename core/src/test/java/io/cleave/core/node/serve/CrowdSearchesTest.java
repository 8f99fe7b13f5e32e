package io.cleave.core.node.serve;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CrowdSearchesTest {
    private final CrowdSearches searches = new CrowdSearches();

    @Test
    void aFruitlessSearchIsNotRepeatedWithinTheSecond() {
        searches.searchIfDue(1, 0, () -> false);

        assertThat(searches.searchIfDue(1, 1, () -> true)).isFalse();
        assertThat(searches.searchIfDue(1, Duration.ofSeconds(1).toNanos(), () -> true))
                .isTrue();
    }

    @Test
    void aTopicThatFillsAgainAtOnceIsSearchedAgainAtOnce() {
        searches.searchIfDue(1, 0, () -> true);

        assertThat(searches.searchIfDue(1, 1, () -> true)).isTrue();
    }
}
