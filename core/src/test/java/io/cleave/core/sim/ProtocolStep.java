package io.cleave.core.sim;

/** The steps of the protocol that faults and bursts of traffic are aimed at. */
enum ProtocolStep {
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
    FOLLOWING,
    SUSPECTED,
    EVICTED,
    INHERITED,
    FOLLOWER_INHERITED,
    HOT_NODE_EVICTED,
    MACHINE_EVICTED,
    SILENT_HOLDER_REPLACED,
    LOG_WRITTEN,
    SEALED,
    SERVING,
    REWRITING,
    CONTINUED_AGAIN,
    SOURCE_FENCED
}
