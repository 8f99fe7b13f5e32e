package io.cleave.lab.workload;

/** A workload file that can't be run. The message names the key and says what would do. */
public final class WorkloadException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public WorkloadException(String message) {
        super(message);
    }
}
