package io.cleave.core.protocol;

import io.cleave.core.ring.HashRange;
import java.util.List;
import java.util.Map;

/**
 * How far an owner has got with the records that outlive their logs.
 *
 * @param round the number of the round that the ranges were swept for
 * @param ranges in which no topic's durable state needs anything in that round's cut
 * @param wantsGate whether a topic waits for expiry to go in rounds
 * @param heldBy what keeps the sweep from finishing, in words for an operator, or nothing
 * @param lacksRoom whether the disks are full and the round's allowance is used up
 * @param keptBytes about how many live bytes its kept topics have
 * @param fleetingBytes how much this incarnation has appended to topics that are compacted, or whose retention is at most a
 *     quarter of the cluster's
 * @param keepsNothing whether the sweep has met no kept topic with records, so that no backup needs the cut for those ranges
 * @param stuckIn logs in whose part of the cut it has records that it can't move
 */
public record Sweep(
        long round,
        List<HashRange> ranges,
        boolean wantsGate,
        String heldBy,
        boolean lacksRoom,
        long keptBytes,
        long fleetingBytes,
        boolean keepsNothing,
        List<Long> stuckIn,
        Packs packs) {
    /**
     * @param areWritten whether its rewrites go to packs
     * @param neededFrom by the id of a pack's log, the first entry that those ranges needed when they were swept
     * @param bytesLeftOut the part of {@code keptBytes} that no pack would take
     */
    public record Packs(boolean areWritten, Map<Long, Long> neededFrom, long bytesLeftOut) {
        public static final Packs NONE = new Packs(false, Map.of(), 0);
    }

    public Sweep(
            long round,
            List<HashRange> ranges,
            boolean wantsGate,
            String heldBy,
            boolean lacksRoom,
            long keptBytes,
            long fleetingBytes,
            boolean keepsNothing,
            List<Long> stuckIn) {
        this(round, ranges, wantsGate, heldBy, lacksRoom, keptBytes, fleetingBytes, keepsNothing, stuckIn, Packs.NONE);
    }
}
