package io.cleave.server.store.member;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.assertj.core.api.Assertions.assertThatNoException;

import io.cleave.server.store.LocalEnsemble;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import org.apache.commons.lang3.reflect.FieldUtils;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.ZooKeeper;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.server.quorum.Leader;
import org.apache.zookeeper.server.quorum.StateSummary;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What goes on around a snapshot: other threads, failures, and proposals that are still undecided. */
class MemberSnapshotsTest {
    @TempDir
    Path folder;

    @Test
    void aPurgeLeavesASnapshotThatIsBeingWrittenAlone() throws Exception {
        MemberDisk disk = new MemberDisk(folder);
        MemberFiles files = disk.open(true);
        files.save(treeAt(1), new ConcurrentHashMap<>(), true);
        FutureTask<Boolean> purge = new FutureTask<>(() -> {
            disk.purge();
            return true;
        });
        Thread purging = new Thread(purge);

        files.save(
                treeAt(2),
                sessionsThatRun(() -> {
                    if (purging.getState() == Thread.State.NEW) {
                        purging.start();
                        await().until(() -> purge.isDone() || purging.getState() == Thread.State.BLOCKED);
                    }
                }),
                true);

        assertThat(purge.get()).isTrue();
        assertThat(files.getSnapDir().list()).containsExactlyInAnyOrder("snapshot.1", "snapshot.2");
    }

    @Test
    void aSnapshotThatFailsHalfWayLeavesNoFile() throws IOException {
        MemberFiles files = new MemberDisk(folder).open(true);

        assertThatIllegalStateException()
                .isThrownBy(() -> files.save(
                        treeAt(1),
                        sessionsThatRun(() -> {
                            throw new IllegalStateException();
                        }),
                        true));

        assertThat(files.getSnapDir()).isEmptyDirectory();
    }

    @Test
    void aLateThreadDoesNotSaveATreeThatHasBeenDropped() throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        MemberFiles files = disk.open(true);
        MemberDatabase database = new MemberDatabase(files, disk, () -> new byte[0]);
        CheckedTree dropped = database.tree();
        database.clear();

        files.save(dropped, new ConcurrentHashMap<>(), false);

        assertThat(files.getSnapDir()).isEmptyDirectory();
    }

    @Test
    void aMemberKnowsWhenItsFilesHoldLessThanTheTreeThatItDropped() throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        MemberFiles files = disk.open(true);
        files.save(treeAt(1), new ConcurrentHashMap<>(), true);
        MemberDatabase database = new MemberDatabase(files, disk, () -> new byte[0]);
        database.loadDataBase();
        database.clear();
        database.loadDataBase();
        assertThat(database.hasGoneBack()).isFalse();

        // As if the log with that transaction had been lost.
        database.setlastProcessedZxid(2);
        for (int brokenTransfers = 0; brokenTransfers < 2; brokenTransfers++) {
            database.clear();
            database.loadDataBase();
            assertThat(database.hasGoneBack()).isTrue();
        }
    }

    @Test
    void aLateThreadDoesNotPutAnOlderValueOverANewer() {
        CheckedTree tree = new CheckedTree();
        for (int zxid : new int[] {1, 2, 1}) {
            tree.processTxn(
                    new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData),
                    new SetDataTxn("/", new byte[] {(byte) zxid}, zxid));
        }
        assertThat(tree.getNode("/").getData()).containsExactly(2);
    }

    @Test
    void aCommitThatItsThreadLeftUnfinishedDoesNotFailTheNext() throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        MemberDatabase database = new MemberDatabase(disk.open(true), disk, () -> new byte[0]);
        for (long zxid : new long[] {1, 3}) {
            TxnHeader header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData);
            Request commit = new Request(header, new SetDataTxn("/", new byte[0], 1), null);
            assertThatNoException().isThrownBy(() -> database.addCommittedProposal(commit));
        }
    }

    /** {@link MemberFiles} would go on naming the last commit that it had. */
    @Test
    void aLogIsNeverCutBack() throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        MemberFiles files = disk.open(true);
        files.save(treeAt(0), new ConcurrentHashMap<>(), true);
        MemberDatabase database = new MemberDatabase(files, disk, () -> new byte[0]);
        for (int zxid = 1; zxid <= 2; zxid++) {
            TxnHeader header = new TxnHeader(1, 1, zxid, 1, ZooDefs.OpCode.setData);
            database.append(new Request(header, new SetDataTxn("/", new byte[0], zxid), null));
            database.commit();
        }

        assertThatIOException().isThrownBy(() -> database.truncateLog(1));

        assertThat(database.loadDataBase()).isEqualTo(2);
        files.close();
    }

    @Test
    void aFollowerIsSentNoTreeThatLacksAProposalWhichItMayHaveAcknowledged() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            VerifyingPeer peer = (VerifyingPeer) FieldUtils.readField(store.member(1), "peer", true);
            Leader leader = Objects.requireNonNull(peer.leader);
            ZooKeeper client = store.connect().current();
            long decided = leader.getLastProposed();
            StateSummary follower = new StateSummary(peer.getCurrentEpoch(), decided + 1);

            // The only member's log can't be written meanwhile.
            synchronized (peer.getTxnFactory()) {
                client.setData("/", new byte[1], -1, (code, path, context, stat) -> {}, null);
                await().until(() -> leader.getLastProposed() > decided);
                leader.waitForEpochAck(2, new StateSummary(peer.getCurrentEpoch(), decided));
                assertThatIOException().isThrownBy(() -> leader.waitForEpochAck(2, follower));
            }

            await().until(() -> peer.tree().lastProcessedZxid > decided);
            leader.waitForEpochAck(2, follower);
        }
    }

    private static CheckedTree treeAt(long zxid) {
        CheckedTree tree = new CheckedTree();
        tree.lastProcessedZxid = zxid;
        return tree;
    }

    /** A snapshot counts the sessions once its file is open. */
    @SuppressWarnings("serial")
    private static ConcurrentHashMap<Long, Integer> sessionsThatRun(Runnable meanwhile) {
        return new ConcurrentHashMap<>() {
            @Override
            public int size() {
                meanwhile.run();
                return 0;
            }
        };
    }
}
