package io.cleave.server.store.member;

import java.io.IOException;
import java.util.function.Supplier;
import org.apache.jute.InputArchive;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.apache.zookeeper.server.DataTree;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.util.SerializeUtils;
import org.jspecify.annotations.Nullable;

/**
 * A member's tree and files. Whenever it joins a leader, that leader's tree replaces both. ZooKeeper would rather cut
 * the log back, but a write that was never committed may be in a snapshot too, and would then stay for good.
 */
final class MemberDatabase extends VerifyingPeer.FailStopDatabase {
    private final MemberFiles files;
    private final MemberDisk disk;
    private final Supplier<byte[]> introduction;
    private volatile long droppedAt;

    /** @param introduction the answer to {@link OwnMembers#ASKED} */
    MemberDatabase(MemberFiles files, MemberDisk disk, Supplier<byte[]> introduction) {
        super(files);
        this.introduction = introduction;
        this.files = files;
        this.disk = disk;
    }

    CheckedTree tree() {
        return (CheckedTree) getDataTree();
    }

    @Override
    public byte[] getData(String path, Stat stat, @Nullable Watcher watcher) throws KeeperException.NoNodeException {
        byte[] stored = super.getData(path, stat, watcher);
        return path.equals(OwnMembers.ASKED) ? introduction.get() : stored;
    }

    @Override
    public DataTree createDataTree() {
        return new CheckedTree();
    }

    @Override
    public void clear() {
        disk.betweenSnapshots(() -> {
            if (isInitialized()) {
                long held = Math.max(getDataTreeLastProcessedZxid(), files.lastSynced());
                droppedAt = Math.max(tree().wasReceived() ? 0 : droppedAt, held);
            }
            tree().abandon();
            super.clear();
        });
    }

    /** Whether a tree was dropped, and the files that were loaded in its place held less, as a damaged log does. */
    boolean hasGoneBack() {
        return super.isInitialized() && !tree().wasReceived() && getDataTreeLastProcessedZxid() < droppedAt;
    }

    /**
     * Between terms. ZooKeeper has then applied the rest of the log, since a member votes with its tree. But it takes a
     * folder that it can't list for one without logs, as when no file handles are left.
     */
    boolean needsReloading() {
        return tree().differs() || (isInitialized() && getDataTreeLastProcessedZxid() < files.lastSynced());
    }

    /** The newest transaction that this member could lead with. */
    long lastHeld() {
        long applied = getDataTreeLastProcessedZxid();
        return hasGoneBack() ? applied : Math.max(applied, files.getLastLoggedZxid());
    }

    /** The tree counts as initialized only once it has been saved. Until then the files are the member's copy. */
    @Override
    public void deserializeSnapshot(InputArchive sent) throws IOException {
        disk.betweenSnapshots(() -> {
            clear();
            tree().beginReceiving();
        });
        SerializeUtils.deserializeSnapshot(tree(), sent, getSessionWithTimeOuts());
    }

    @Override
    public boolean isInitialized() {
        return super.isInitialized() || tree().wasReceived();
    }

    /**
     * ZooKeeper keeps recent commits for followers that lag, which get the whole tree here. It would end the member's own
     * thread over a gap in them, which a term that ends in mid-commit leaves.
     */
    @Override
    public void addCommittedProposal(Request commit) {}

    @Override
    public boolean truncateLog(long zxid) throws IOException {
        throw new IOException("the leader asks this member to cut its log back, but it takes only whole snapshots");
    }

    @Override
    public boolean append(Request transaction) throws IOException {
        if (files.hasMuchToSync()) {
            commit();
        }
        return super.append(transaction);
    }

    /** So that a power loss can tear only the newest file. */
    @Override
    public void rollLog() throws IOException {
        commit();
        super.rollLog();
    }
}
