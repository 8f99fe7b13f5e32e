package io.cleave.core.knownbugs;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class KnownBugTest {
    @Test
    void aFailedAssertionIsExpected() {
        KnownBug.stillShows("sample", () -> assertEquals(1, 2));
    }

    @Test
    void anAssertionThatHoldsFailsTheTest() {
        assertThrows(AssertionError.class, () -> KnownBug.stillShows("sample", () -> {}));
    }

    @Test
    void anotherFailureIsNotTakenForTheBug() {
        KnownBug.Assertion broken = () -> {
            throw new IOException("no cluster");
        };
        assertThrows(IllegalStateException.class, () -> KnownBug.stillShows("sample", broken));
    }
}
