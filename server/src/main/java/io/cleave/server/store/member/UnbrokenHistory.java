package io.cleave.server.store.member;

import java.io.IOException;
import java.util.stream.LongStream;
import org.apache.zookeeper.server.util.ZxidUtils;

/**
 * Finds out whether any transactions are missing among those that a member has replayed on top of a snapshot. ZooKeeper
 * itself reads on across a gap, and ends with the newest transaction id and a tree that has a hole.
 */
final class UnbrokenHistory {
    private UnbrokenHistory() {}

    /** A leader numbers its transactions from 1, and a log may repeat some. */
    static void check(long snapshotZxid, LongStream replayed) throws IOException {
        long reached = snapshotZxid;
        for (long zxid : replayed.toArray()) {
            boolean beginsTerm = ZxidUtils.getEpochFromZxid(zxid) > ZxidUtils.getEpochFromZxid(reached)
                    && ZxidUtils.getCounterFromZxid(zxid) <= 1;
            if (zxid > reached + 1 && !beginsTerm) {
                throw new IOException("its log goes from transaction 0x%x straight to 0x%x".formatted(reached, zxid));
            }
            reached = Math.max(reached, zxid);
        }
    }
}
