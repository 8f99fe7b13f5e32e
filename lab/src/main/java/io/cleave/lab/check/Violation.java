package io.cleave.lab.check;

/** The ways in which a promise can break. */
public enum Violation {
    /** An acknowledged append wasn't read back, or a reader was given a topic with a hole in it. */
    LOST,
    DUPLICATED,
    REORDERED,
    ALTERED,
    /** A record that nobody sent to that topic. */
    INVENTED,
    /** A reader saw a record, or was told of one, that later wasn't there. */
    VANISHED,
    UNREADABLE,
    /** A topic whose deletion was confirmed had its record later. */
    REVIVED,
    /** A live reader was never given an acknowledged record, though it was waited for once all faults were over. */
    LEFT_BEHIND,
    STORED_THOUGH_REFUSED,
    /** An acknowledgement from a node that the committed ring didn't allow. */
    WRONG_OWNER,
    /** The old owner acknowledged what was sent after the new owner had begun to. */
    TWO_OWNERS,
    /** A topic's end was reported before a record that was already acknowledged or read. */
    STALE_END,
    /** A group's offset was reported below a commit that had been acknowledged. */
    COMMIT_WENT_BACK,
    /** A group's offset was reported beyond all that its members had read. */
    COMMIT_INVENTED,
    /** A committed reader missed a part of a committed transaction, or got a part of another. */
    TORN,
    VERSION_WENT_BACK,
    FENCE_WENT_BACK,
    /** The table's history has a hole, or reads differently than it did. */
    TABLE_REWRITTEN,
    RING_GAP_OR_OVERLAP,
    SPLIT_OVERDUE,
    SEEDED_TWICE
}
