package io.cleave.lab.check;

import io.cleave.lab.history.RunRecord;
import java.nio.file.Path;

/** Checks a history against the promises. */
public final class Checker {
    private Checker() {}

    public static Findings check(Path history, RunRecord run) {
        throw new UnsupportedOperationException();
    }
}
