package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import org.junit.jupiter.api.Test;

/** A topic keeps, and is said to keep, only what must outlive the logs. */
class KeptBytesTest {
    private final LoneTopic lone = new LoneTopic();

    @Test
    void deletedRecordsDoNotCount() {
        lone.append(40);
        lone.rewrite(0, null);
        long whole = lone.topic.keptBytes();

        assertThat(lone.topic.deleteBefore(38)).isTrue();

        KnownBug.stillShows(
                "deleted-kept-records-stop-size-limit",
                () -> assertThat(lone.topic.keptBytes()).isLessThan(whole / 2));
    }

    @Test
    void aTailThatIsLeftToExpiryDoesNotCount() {
        lone.append(2);
        lone.rewrite(0, null);
        long archived = lone.topic.keptBytes();

        lone.topic.keepWith(lone.topic.keptView().archive().lapsed());
        lone.append(40);

        KnownBug.stillShows(
                "lapsed-topic-stops-size-limit",
                () -> assertThat(lone.topic.keptBytes()).isEqualTo(archived));
    }
}
