package io.cleave.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UploadsTest {
    private static final int LARGE = 1 << 20;
    private static final long LIMIT = 5;

    private final Uploads uploads = new Uploads();

    @Test
    void aLargeRequestIsGivenUpOnlyOnceItsSocketTakesNothing() {
        for (long now = 1; now <= 100; now++) {
            uploads.noteUnsent(LARGE - 1000 * now, now);
            assertThat(uploads.givesUp(LARGE, now, LIMIT, now)).isFalse();
        }
        assertThat(uploads.givesUp(LARGE, 106, LIMIT, 106)).isTrue();
    }

    @Test
    void itsRepeatGetsMoreTimeUntilTheNodeIsQuickAgainButASmallRequestNever() {
        assertThat(uploads.givesUp(LARGE, 8, LIMIT, 8)).isTrue();
        assertThat(uploads.givesUp(LARGE, 8, LIMIT, 16)).isFalse();
        assertThat(uploads.givesUp(100, 8, LIMIT, 24)).isTrue();

        uploads.answered(LARGE, true);
        assertThat(uploads.givesUp(LARGE, 8, LIMIT, 32)).isTrue();
    }
}
