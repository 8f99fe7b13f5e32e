package io.cleave.core.rewrite;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.topic.BackwardMeasure;
import io.cleave.core.topic.KeptView;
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

        KeptView view = lone.topic.keptView();
        assertThat(new BackwardMeasure(view, view.tailStart(), Long.MAX_VALUE, lone, Runnable::run)
                        .run()
                        .join()
                        .bytes())
                .isEqualTo(whole / 20);
    }

    @Test
    void aTailThatIsLeftToExpiryDoesNotCount() {
        lone.append(2);
        lone.rewrite(0, null);
        long archived = lone.topic.keptBytes();

        lone.topic.keepWith(lone.topic.keptView().archive().lapsed());
        lone.append(40);

        assertThat(lone.topic.keptBytes()).isEqualTo(archived);
    }
}
