package io.cleave.core.node.recovery;

import io.cleave.core.item.ItemMap;
import io.cleave.core.log.RecordPosition;

/**
 * A range's items as one tenure left them, rebuilt from its log.
 *
 * @param epoch names the tenure
 * @param lastStamp of the last entry that was read
 * @param recordedForNanos see {@link Replay#recordedForNanos}
 * @param lostAt where any changes lay that the items lack: an entry that is lost, or else the one after the last
 * @param isDamaged whether entries that it rests on are known to be lost
 */
public record Estate(
        ItemMap items, long epoch, long lastStamp, long recordedForNanos, RecordPosition lostAt, boolean isDamaged) {

    /** Items that lack the changes which lay there, if there were any. */
    static Estate doubted(ItemMap items, RecordPosition lostAt) {
        return new Estate(items, 0, 0, 0, lostAt, true);
    }

    /** For items whose next tenure's log is lost. */
    public Estate lacking(RecordPosition lost) {
        return new Estate(items, epoch, lastStamp, recordedForNanos, lost, true);
    }
}
