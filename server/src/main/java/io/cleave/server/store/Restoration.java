package io.cleave.server.store;

import io.cleave.core.bytes.Codec;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Snapshot;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.LongStream;
import org.apache.zookeeper.CreateMode;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.ZKUtil;

/**
 * Puts a {@link Backup} into a store that has no table. The archive's index is written last, and without it no
 * coordinator can load the table, so an interrupted restore does no harm and can be begun again.
 */
public final class Restoration {
    /**
     * Logs and ledgers are named after table versions, and clients ignore a ring older than theirs. If the cluster went
     * on after the backup, the numbers that it used must not come round again.
     */
    private static final long VERSIONS_SKIPPED = 1_000_000;

    private static final long FENCES_SKIPPED = 10_000;
    private static final int EDITS_AT_ONCE = 2_000;

    private final StoreSession session;
    private final Layout layout;

    public Restoration(StoreSession session) {
        this.session = session;
        this.layout = new Layout(session.root());
    }

    /**
     * Returns the table as restored.
     *
     * @param movedOn whether the cluster may have run after the backup was taken
     */
    public Snapshot restore(Backup backup, boolean movedOn) {
        List<Address> running = Backup.stillRunning(backup.table());
        if (!running.isEmpty()) {
            throw new StoreException("stop every node and coordinator first; these still listen: " + running);
        }
        clear();
        Snapshot table = movedOn ? skipAhead(backup.table()) : backup.table();
        create(layout.fence(), new byte[0]);
        raise(layout.fence(), table.leader().fence() + (movedOn ? FENCES_SKIPPED : 0));
        backup.others().forEach(znode -> create(layout.root() + znode.path(), znode.data()));
        create(layout.table(), new byte[0]);
        create(layout.commits(), new byte[0]);
        raise(layout.table(), table.version());
        finish(table);
        return table;
    }

    /** Makes room: allowed only where there is nothing, or what an unfinished restore left. */
    private void clear() {
        session.createPath(layout.root());
        List<String> found = session.call(client -> client.getChildren(layout.root(), false)).stream()
                .map(child -> layout.root() + "/" + child)
                .toList();
        if (!found.contains(layout.restoring()) && !Set.of(layout.fence()).containsAll(found)) {
            throw new StoreException(
                    "the store holds a cluster under %s, which a restore never replaces; use an empty store, or another store.root"
                            .formatted(layout.root()));
        }
        session.createPath(layout.restoring());
        found.stream()
                .filter(child -> !child.equals(layout.restoring()))
                .forEach(child -> session.call(client -> ZKUtil.deleteRecursive(client, child, EDITS_AT_ONCE)));
    }

    /** The index's node has to exist before its chunks, so it is empty, and unreadable, until they are all there. */
    private void finish(Snapshot table) {
        create(layout.archive(), new byte[0]);
        Map<String, byte[]> chunks = layout.chunksOf(table);
        chunks.forEach(this::create);
        byte[] index = Codec.encode(
                Layout.Archive.class, new Layout.Archive(table.version(), chunks.size(), table.version() + 1));
        session.call(client -> client.multi(List.of(
                Op.check(layout.table(), Math.toIntExact(table.version())),
                Op.setData(layout.archive(), index, 0),
                Op.delete(layout.restoring(), -1))));
    }

    /** A data version can't be set, only counted up. */
    private void raise(String path, long version) {
        for (long reached = 0; reached < version; reached += EDITS_AT_ONCE) {
            List<Op> steps = LongStream.range(reached, Math.min(version, reached + EDITS_AT_ONCE))
                    .mapToObj(from -> Op.setData(path, new byte[0], Math.toIntExact(from)))
                    .toList();
            session.call(client -> client.multi(steps));
        }
    }

    private static Snapshot skipAhead(Snapshot table) {
        return new Snapshot(
                table.clusterId(),
                table.version() + VERSIONS_SKIPPED,
                table.ringVersion() + VERSIONS_SKIPPED,
                table.leader(),
                table.members(),
                table.evicted(),
                table.partitions(),
                table.splits(),
                table.nextId() + VERSIONS_SKIPPED,
                table.seededPartitions(),
                table.policy());
    }

    private void create(String path, byte[] data) {
        session.call(client -> client.create(path, data, session.acl(), CreateMode.PERSISTENT));
    }
}
