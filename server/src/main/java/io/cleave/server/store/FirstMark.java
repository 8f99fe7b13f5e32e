package io.cleave.server.store;

import io.cleave.core.log.BackupMark;
import io.cleave.core.table.Table;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Op;
import org.apache.zookeeper.data.Stat;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Protects one backup while it is being taken. An earlier backup's mark does that too, but without any, old copies could
 * go before this one has been saved. A run that relies on another's mark raises its data version, so that it can no longer
 * be withdrawn. Every method blocks.
 */
public final class FirstMark {
    private static final Logger LOG = LoggerFactory.getLogger(FirstMark.class);

    private final StoreSession session;
    private final Layout layout;
    private byte[] own = new byte[0];
    private String clusterId = "";

    public FirstMark(StoreSession session) {
        this.session = session;
        layout = new Layout(session.root());
    }

    /** False if the store changed meanwhile. */
    boolean place(Table table) {
        Fence fence = Fence.whileExists(session, layout.marker(table.clusterId()));
        Stat stat = new Stat();
        byte[] found = read(stat).orElse(null);
        if (found == null) {
            own = Backup.MARK_FORMAT.encode(new BackupMark(table.version(), System.currentTimeMillis()));
            clusterId = table.clusterId();
            return lands(fence, session.creation(layout.newestBackup(), own));
        }
        return stat.getVersion() > 0
                || Arrays.equals(found, own)
                || lands(fence, Op.setData(layout.newestBackup(), found, 0));
    }

    /** For a run that saved nothing. If the store is out of reach, the mark stays. */
    public void withdraw() {
        try {
            if (!clusterId.isEmpty()
                    && read(new Stat())
                            .filter(found -> Arrays.equals(found, own))
                            .isPresent()) {
                lands(Fence.whileExists(session, layout.marker(clusterId)), Op.delete(layout.newestBackup(), 0));
            }
        } catch (StoreException e) {
            LOG.warn(
                    "expiry may wait for this failed backup, until another succeeds or you run 'cleave table forget-backup'");
        }
    }

    private static boolean lands(Fence fence, Op edit) {
        return fence.attempt(List.of(edit)).outcome() == Fence.Outcome.WRITTEN;
    }

    private Optional<byte[]> read(Stat stat) {
        return session.call(client -> {
            try {
                return Optional.of(client.getData(layout.newestBackup(), false, stat));
            } catch (KeeperException.NoNodeException absent) {
                return Optional.empty();
            }
        });
    }
}
