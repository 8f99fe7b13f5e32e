package io.cleave.cli.mirror;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** Waits for all the portions of a check together, since whoever copies one is copying the others too. */
final class WholeCheck {
    private static final Duration BETWEEN_LOOKS = Duration.ofSeconds(2);
    private static final int MOST_TOPICS_AWAITED = 100_000;

    private final long beganNanos = System.nanoTime();
    private final Duration patience;
    private final List<CopyCheck> awaited = new ArrayList<>();
    private final Problems problems = new Problems();
    private long topics;

    WholeCheck(Duration patience) {
        this.patience = patience;
    }

    void add(CopyCheck portion) {
        topics += portion.topics();
        if (!portion.isWholeNow()) {
            awaited.add(portion);
            if (awaited.stream().mapToLong(CopyCheck::topics).sum() > MOST_TOPICS_AWAITED) {
                await();
            }
        }
    }

    long topics() {
        return topics;
    }

    /** One for each topic that isn't whole in time. */
    Problems await() {
        while (!awaited.isEmpty()
                && Duration.ofNanos(System.nanoTime() - beganNanos).compareTo(patience) < 0) {
            Uninterruptibles.sleepUninterruptibly(BETWEEN_LOOKS);
            awaited.removeIf(CopyCheck::isWholeNow);
        }
        awaited.forEach(portion -> portion.problems().forEach(problems::add));
        awaited.clear();
        return problems;
    }
}
