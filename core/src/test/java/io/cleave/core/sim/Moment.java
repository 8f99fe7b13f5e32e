package io.cleave.core.sim;

/** The steps of the protocol that faults and bursts of traffic are aimed at. */
enum Moment {
    DECIDED,
    JOINED,
    INTENT,
    COPY_ASKED,
    CHUNK_SENT,
    PROGRESS_RECORDED,
    CAUGHT_UP,
    CUTOVER,
    SEAL_ASKED,
    LAST_CHUNK_SENT,
    ADOPTED,
    DONE,
    ABORTED,
    SUSPECTED,
    EVICTED,
    INHERITED,
    LOG_WRITTEN
}
