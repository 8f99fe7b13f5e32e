package io.cleave.lab.report;

import io.cleave.lab.check.Findings;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;

/** The figures and the verdict of a run. */
public final class Report {
    private Report() {}

    /** For a run on one machine. */
    public static Report of(Workload workload, RunRecord run, Findings findings) {
        return new Report();
    }

    /** Writes OUT.json, and beside it OUT.html and OUT.svg. */
    public void write(Path json) throws IOException {}

    /** For the terminal. Its last lines are {@code key=value} pairs. */
    public String summary() {
        throw new UnsupportedOperationException();
    }

    /** A few lines on the waits before, during and after the splits, for the demo. */
    public String waitsAroundSplit() {
        throw new UnsupportedOperationException();
    }

    /** 0, 1 or 3, as workloads/README.md says. */
    public int exitCode() {
        throw new UnsupportedOperationException();
    }
}
