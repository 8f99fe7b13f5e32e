package io.cleave.client.internal.append;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RequestWindowTest {
    private final RequestWindow window = new RequestWindow();

    @Test
    void requestsShrinkWhileANodeIsOverloadedAndGrowWhenItRecovers() {
        roundTrips(100, 200);
        assertThat(window.topicsPerRequest(100_000)).isEqualTo(RequestWindow.MAX_TOPICS);
        roundTrips(10, 2000);
        assertThat(window.topicsPerRequest(100_000)).isEqualTo(RequestWindow.MIN_TOPICS);
        roundTrips(100, 10);
        assertThat(window.topicsPerRequest(100_000)).isEqualTo(RequestWindow.MAX_TOPICS);
    }

    @Test
    void afterAnOutageTwoSmallRequestsGoFirst() {
        window.startSlowly();
        window.sent();
        window.sent();
        assertThat(window.hasRoom()).isFalse();
        assertThat(window.topicsPerRequest(100_000)).isEqualTo(RequestWindow.MIN_TOPICS);
    }

    private void roundTrips(int count, long millis) {
        for (int i = 0; i < count; i++) {
            window.sent();
            window.ended(TimeUnit.MILLISECONDS.toNanos(millis), false);
        }
    }

    @Test
    void aDelayThatAllNodesShareNarrowsItLess() {
        RequestWindow shared = new RequestWindow();
        for (int request = 0; request < 10; request++) {
            shared.sent();
            shared.ended(request == 0 ? 10_000_000 : 300_000_000, true);
        }
        while (shared.hasRoom()) {
            shared.sent();
        }

        assertThat(shared.unanswered()).isEqualTo(5);
    }
}
