package io.cleave.server.store;

import io.cleave.core.rollback.TableMark;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/**
 * What a store says about itself, in the node that is named after its cluster. Every process watches it.
 *
 * @param epochBeganAt the table version at which an operator last accepted a loss, or 0
 * @param copiedAt the table version that was put here from a backup, or that a complete backup was taken of, or 0
 * @param location the addresses under which the cluster has used this store
 * @param movedTo where the table is now, or empty unless this store is retired
 * @param objection what a process found missing here, or empty. It stays until an operator accepts the loss, so that
 *     stopping that process changes nothing. The store's newer data, if it is put back, doesn't have it
 * @param newestMissing the newest table that any objector had seen
 * @param forkedFrom the original's table, if this epoch began with {@code cleave fork}
 * @param liveAtFork the nodes that were live in that table
 */
public record StoreRecord(
        long tableEpoch,
        long epochBeganAt,
        long copiedAt,
        StoreLocation location,
        String movedTo,
        String objection,
        TableMark newestMissing,
        TableMark forkedFrom,
        List<Integer> liveAtFork) {

    /** A record as it was read, with what is needed to replace it by compare-and-set. */
    public record Stored(StoreRecord value, String path, int version) {
        Op replacement(StoreRecord next) {
            return Op.setData(path, RollbackFormats.STORE_RECORD.encode(next), version);
        }
    }

    static StoreRecord at(StoreLocation location) {
        return new StoreRecord(0, 0, 0, location, "", "", TableMark.NONE, TableMark.NONE, List.of());
    }

    /** Empty if the store isn't that cluster's. The watcher hears of the next change either way. */
    public static Optional<Stored> read(StoreSession session, String clusterId, @Nullable Watcher watcher) {
        String path = new Layout(session.root()).marker(clusterId);
        return session.call(client -> {
            Stat stat = new Stat();
            try {
                return Optional.of(new Stored(decode(client.getData(path, watcher, stat)), path, stat.getVersion()));
            } catch (KeeperException.NoNodeException absent) {
                return client.exists(path, watcher) == null ? Optional.empty() : read(session, clusterId, watcher);
            }
        });
    }

    public static StoreRecord decode(byte[] bytes) {
        return bytes.length == 0 ? at(StoreLocation.UNKNOWN) : RollbackFormats.STORE_RECORD.decode(bytes);
    }

    /**
     * Replaces a record, and returns it as it is now stored.
     *
     * @throws StoreException also if somebody else has changed it
     */
    public static Stored replace(StoreSession session, Stored old, StoreRecord next) {
        Fence.ofRecord(session, old).write(replacement(session, old, next));
        return new Stored(next, old.path(), old.version() + 1);
    }

    /** If the new record bars the store's use, these also raise the fence, so that the lease holder commits nothing more. */
    static List<Op> replacement(StoreSession session, Stored old, StoreRecord next) {
        Op raiseFence = Op.setData(new Layout(session.root()).fence(), new byte[0], -1);
        return next.isBarred() ? List.of(old.replacement(next), raiseFence) : List.of(old.replacement(next));
    }

    public boolean isRetired() {
        return !movedTo.isEmpty();
    }

    /** The root that the table was moved to, or empty unless this store is retired. */
    public String movedToRoot() {
        return movedTo.substring(movedTo.lastIndexOf('=') + 1);
    }

    public boolean isBarred() {
        return isRetired() || !objection.isEmpty();
    }

    /** Whether the cluster has used this store under most of those addresses. If not, it may be a copy. */
    public boolean isKnownAt(StoreLocation configured) {
        return location.equals(StoreLocation.UNKNOWN) || location.coversMostOf(configured);
    }

    public StoreRecord alsoAt(StoreLocation configured) {
        return new StoreRecord(
                tableEpoch,
                epochBeganAt,
                copiedAt,
                location.with(configured),
                movedTo,
                objection,
                newestMissing,
                forkedFrom,
                liveAtFork);
    }

    /** Keeps the objection of whoever has seen the newest table. */
    public StoreRecord withObjection(String why, TableMark seen) {
        return objection.isEmpty() || seen.isAfter(newestMissing)
                ? new StoreRecord(
                        tableEpoch, epochBeganAt, copiedAt, location, movedTo, why, seen, forkedFrom, liveAtFork)
                : this;
    }

    StoreRecord forking(TableMark original) {
        return new StoreRecord(
                tableEpoch, epochBeganAt, copiedAt, location, movedTo, objection, newestMissing, original, liveAtFork);
    }

    StoreRecord backedUpAt(long version) {
        return new StoreRecord(
                tableEpoch, epochBeganAt, version, location, movedTo, objection, newestMissing, forkedFrom, liveAtFork);
    }

    StoreRecord retiredFor(StoreLocation successor) {
        return new StoreRecord(
                tableEpoch,
                epochBeganAt,
                copiedAt,
                location,
                successor.toString(),
                objection,
                newestMissing,
                forkedFrom,
                liveAtFork);
    }
}
