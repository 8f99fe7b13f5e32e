package io.cleave.core.log;

import io.cleave.core.table.PackTiers;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A restored store lists an entry that no node has any more, because the history that was given up had reclaimed it. Copies
 * of records can go on without it. A replay doesn't, since that would give up whole topics without an operator's word.
 */
public final class ReclaimedEntryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** @param nodes those whose loss an operator must accept to go on without it */
    public ReclaimedEntryException(long logId, long entry, List<Integer> nodes) {
        super(
                ("can't read entry %d of log %s: the restored store lists it, but no node has it any more. Restore a"
                                + " newer backup, or go on without it with 'cleave node accept-loss %s'")
                        .formatted(
                                entry,
                                PackTiers.nameOf(logId),
                                nodes.stream().map(String::valueOf).collect(Collectors.joining(" "))),
                null,
                false,
                false);
    }
}
