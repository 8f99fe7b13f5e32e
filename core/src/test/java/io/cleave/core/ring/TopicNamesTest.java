package io.cleave.core.ring;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

public class TopicNamesTest {
    /** Two names with one hash, found by a birthday search of 4 billion names. Neither could be chosen. */
    public static final String ELDER_TWIN = "twin-1fe54fabc1cd57ce";

    public static final String YOUNGER_TWIN = "twin-4a1b8c3e48690fab";

    /** The test vector of FIPS 180. Stored topics and clients in other languages depend on this staying as it is. */
    @Test
    void aHashIsTheStartOfTheNamesSha256() {
        assertThat(HashRange.format(TopicNames.hash("abc"))).isEqualTo("ba7816bf8f01cfea");
    }

    @Test
    void allOfTheLongestNameCounts() {
        assertThat(HashRange.format(TopicNames.hash("x".repeat(TopicNames.MAX_LENGTH))))
                .isEqualTo("e1c28f9cebdaad58");
    }

    /** It takes a moment. Reading the name each time would take hours. */
    @Test
    @Timeout(value = 1, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void anOverlongNameIsRefusedUnread() {
        String name = "x".repeat(10_000_000);

        assertThat(IntStream.range(0, 1_000_000).anyMatch(partition -> TopicNames.isLegal(name)))
                .isFalse();
    }

    @Test
    void theTwinsShareAHash() {
        assertThat(TopicNames.hash(ELDER_TWIN)).isEqualTo(TopicNames.hash(YOUNGER_TWIN));
    }
}
