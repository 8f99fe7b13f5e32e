package io.cleave.server.log.sim;

/** The steps of the log's protocols. Faults are aimed at them, and the seeds together must reach them all. */
enum LogMoment {
    FENCED,
    WRITTEN_BACK,
    CLOSE_FAILED,
    CLOSED,
    ROLLING,
    CLOSED_IN_MID_ROLL,
    REPAIRED,
    DISK_PUT_BACK,
    LOSS_ACCEPTED,
    DISKS_FULL,
    EXPIRED,
    DROPPED_FOR_SIZE,
    COPY_SHED,
    CHAIN_REMOVED
}
