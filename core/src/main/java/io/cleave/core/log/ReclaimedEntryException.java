package io.cleave.core.log;

import io.cleave.core.table.Incarnation;

/**
 * A restored store lists an entry that no node has any more, because the history that was given up had reclaimed it. Copies
 * of records can go on without it. A replay doesn't, since that would give up whole topics without an operator's word.
 */
public final class ReclaimedEntryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public ReclaimedEntryException(long logId, long entry) {
        super(
                "can't read entry %d of log %s: the restored store lists it, but no node has it any more"
                        .formatted(entry, Incarnation.ofLog(logId)),
                null,
                false,
                false);
    }
}
