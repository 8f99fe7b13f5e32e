package io.cleave.lab.run;

import io.cleave.lab.check.Findings;
import io.cleave.lab.history.RunRecord;
import io.cleave.lab.workload.Workload;
import java.nio.file.Path;
import java.util.List;

/**
 * All that has to be fetched from one machine: some tens or hundreds of kilobytes, however many appends it checked.
 *
 * @param workload a fingerprint, so that parts of different workloads aren't mixed
 * @param operates whether it asked for the splits; only then does {@code run} have the table's history
 * @param findings one if it carried load, else none
 * @param firstCopies its nodes' log lines about first copies
 * @param outages when it was dead without an event's doing
 */
public record PartResult(
        String workload,
        int index,
        int parts,
        int loadParts,
        boolean operates,
        RunRecord run,
        List<Findings> findings,
        List<String> firstCopies,
        List<Outage> outages) {

    public static final String FILE = "result.part";

    /** @param from its last sign of life, a second before it died at most */
    public record Outage(long from, long until) {}

    public static PartResult read(Path file) {
        return PartFiles.read(file, PartResult.class);
    }

    /** Leaves out the limits, which may be changed after the run. */
    static String fingerprintOf(Workload workload) {
        List<Object> parts =
                List.of(workload.seed(), workload.cluster(), workload.topics(), workload.traffic(), workload.events());
        return workload.name() + "/" + Integer.toHexString(parts.toString().hashCode());
    }
}
