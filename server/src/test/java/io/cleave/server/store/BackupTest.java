package io.cleave.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.log.BackupMark;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.server.log.LogEngine;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.net.Hello;
import io.cleave.server.util.Disk;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.ZKUtil;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A regular job must never replace a good backup with a worse one. */
class BackupTest {
    private static final long LOG = new Incarnation(0, 2).logId();

    private LocalEnsemble store;
    private Path file;
    private byte[] good;

    @BeforeEach
    void takeAGoodOne(@TempDir Path folder) throws IOException {
        store = LocalEnsemble.found(folder, 1);
        file = Files.createDirectory(folder.resolve("backups")).resolve("table.backup");
        StoreSession session = filled("/good", "cluster", 3);
        BackupFile.save(file, LogEngine.chainsInBackups(), () -> Backup.take(session));
        good = Files.readAllBytes(file);
    }

    @AfterEach
    void stop() {
        store.close();
    }

    @Test
    void aRetiredStoreIsSavedOnlyOnRequest() {
        StoreSession session = filled("/old", "cluster", 3);
        change(
                session,
                record -> record.retiredFor(new StoreLocation(session.location().members(), "/new")));

        assertRefused(session, "store.root=/new");
        assertThat(Backup.take(session, true, new FirstMark(session)).table().version())
                .isEqualTo(3);
    }

    @Test
    void aStoreThatANodeHasObjectedToIsNotSaved() {
        StoreSession session = filled("/back", "cluster", 3);
        change(session, record -> record.withObjection("it doesn't know ledger 7", TableMark.NONE));

        assertRefused(session, "ledger 7");
    }

    @Test
    void anOlderTableDoesNotReplaceANewerOne() {
        assertRefused(filled("/older", "cluster", 2), "older version 2");
    }

    @Test
    void olderChainsDoNotReplaceNewerOnesButRemovedOnesDo() throws IOException {
        StoreSession newer = filled("/newer", "cluster", 3);
        StoreSession older = filled("/older", "cluster", 3);
        joinLedger(newer, 1);
        joinLedger(newer, 2);
        BackupFile.save(file, LogEngine.chainsInBackups(), () -> Backup.take(newer));
        good = Files.readAllBytes(file);

        assertRefused(older, "knows ledger");
        joinLedger(older, 1);
        assertRefused(older, "knows ledger");

        ChainStore chains = new ChainStore(newer);
        assertThat(chains.remove(LOG, chains.read(LOG).join()).join()).isTrue();
        BackupFile.save(file, LogEngine.chainsInBackups(), () -> Backup.take(newer));
    }

    @Test
    void anotherClustersTableDoesNotReplaceThisOnes() {
        assertRefused(filled("/founded-again", "another", 5), "holds cluster another");
    }

    /** The two have the same table, but the later one may know more ledgers. */
    @Test
    void aRunThatWasPausedAfterItHadReadTheStoreDoesNotReplaceALaterOnesFile() throws IOException {
        StoreSession session = store.connect(Map.of("store.root", "/good"));
        Backup earlier = Backup.take(session);
        session.createPath("/good/logs");

        assertThatThrownBy(() -> BackupFile.save(file, LogEngine.chainsInBackups(), () -> {
                    assertThatCode(() -> BackupFile.save(file, LogEngine.chainsInBackups(), () -> Backup.take(session)))
                            .doesNotThrowAnyException();
                    return earlier;
                }))
                .isInstanceOf(IOException.class);
        assertThat(Disk.load(file, Backup.FORMAT).others())
                .anyMatch(znode -> znode.path().equals("/logs"));
    }

    @Test
    void theFirstBackupIsProtectedBeforeItIsSavedAndALaterOneReplacesItOnlyThen() {
        StoreSession session = filled("/marked", "cluster", 3);
        ChainStore chains = new ChainStore(session);
        Backup first = Backup.take(session);
        assertThat(chains.newestBackup().join().tableVersion()).isEqualTo(3);

        new TableWriter(session).write(Commits.lead(4, first.table().leader().fence()));
        Backup second = Backup.take(session);
        assertThat(chains.newestBackup().join().tableVersion()).isEqualTo(3);
        second.markSaved(session, LogEngine.replaysOf(second));
        assertThat(chains.newestBackup().join().tableVersion()).isEqualTo(4);

        assertThat(Backup.forgetNewest(session)).isTrue();
        assertThat(chains.newestBackup().join()).isEqualTo(BackupMark.NONE);
        assertThat(Backup.forgetNewest(session)).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aRestoredStoreProtectsTheBackupThatItCameFrom(boolean movedOn) throws IOException {
        Backup backup = Disk.load(file, Backup.FORMAT);
        StoreSession target = store.connect(Map.of("store.root", "/restored"));
        List<BackupMark.Replayed> replays = List.of(new BackupMark.Replayed(LOG, 7));
        new Restoration(target, 10).keeping(replays).restore(backup, movedOn);

        assertThat(new ChainStore(target).newestBackup().join())
                .isEqualTo(new BackupMark(3, backup.takenAtMs(), replays));
    }

    @Test
    void aFailedBackupWithdrawsItsMarkUnlessAnotherReliesOnIt() {
        StoreSession session = filled("/failing", "cluster", 3);
        ChainStore chains = new ChainStore(session);
        placed(session).withdraw();
        assertThat(chains.newestBackup().join()).isEqualTo(BackupMark.NONE);

        FirstMark overtaken = placed(session);
        Backup.take(session);
        overtaken.withdraw();
        placed(session).withdraw();
        assertThat(chains.newestBackup().join().tableVersion()).isEqualTo(3);
    }

    private static FirstMark placed(StoreSession session) {
        FirstMark mark = new FirstMark(session);
        Backup.take(session, false, mark);
        return mark;
    }

    @Test
    void aForkKeepsNothingForTheOriginalsBackup() {
        StoreSession session = store.connect(Map.of("store.root", "/good"));
        new NewEpoch(session, 10).fork("cluster", "staging");

        assertThat(session.ownNodes()).doesNotContain(new Layout("/good").newestBackup());
    }

    @Test
    void aStoreThatHoldsBookKeepersMetadataIsNeitherGivenUpNorReplacedByAnEmptyOne() throws Exception {
        StoreSession session = filled("/shared", "cluster", 3);
        session.current().delete(new Layout("/shared").lease(), -1);
        session.current().multi(List.of(session.creation(new Layout("/shared").bookKeeper(), new byte[] {1})));
        assertThat(BookKeeperMetadata.of(store.configOf(1, Map.of()))).isEmpty();
        BookKeeperMetadata here = metadataAt(store.members());
        here.checkOutlives(session);
        Backup backup = Backup.take(session);
        assertThatThrownBy(() -> here.checkIsThereFor(backup, session)).hasMessageContaining("lacks the metadata");
        metadataAt("127.0.0.1:1").checkIsThereFor(backup, session);

        session.createPath("/ledgers/LAYOUT");
        session.createPath("/ledgers/INSTANCEID");
        assertThatThrownBy(() -> here.checkIsThereFor(backup, session)).hasMessageContaining("lacks the metadata");
        session.current().setData("/ledgers/INSTANCEID", new byte[] {1}, -1);
        here.checkIsThereFor(backup, session);

        assertThatThrownBy(() -> here.checkOutlives(session)).hasMessageContaining("--store-stays");
    }

    @Test
    void aBackupCanBeRestoredAfterTheLossOfAStoreThatHeldBookKeepersMetadata() throws Exception {
        StoreSession session = filled("/shared", "cluster", 3);
        session.createPath("/ledgers/LAYOUT");
        BookKeeperMetadata metadata = metadataAt(store.members());
        Backup backup = Backup.take(session); // As with --store-stays.
        metadata.checkIsThereFor(backup, session);

        ZKUtil.deleteRecursive(session.current(), "/ledgers");
        StoreSession empty = store.connect(Map.of("store.root", "/restored"));
        new Restoration(empty, 10).restore(backup, true);

        KnownBug.stillShows(
                "moved-store-strands-bookkeeper",
                () -> assertThatCode(() -> metadata.checkIsThereFor(backup, empty))
                        .doesNotThrowAnyException());
    }

    private BookKeeperMetadata metadataAt(String server) {
        return BookKeeperMetadata.of(store.configOf(
                        1,
                        Map.of("log.engine", "bookkeeper", "bookkeeper.metadata.uri", "zk://" + server + "/ledgers")))
                .orElseThrow();
    }

    @ParameterizedTest
    @ValueSource(strings = {"cluster", "", "another"})
    void onlyAListenerThatNamesAnotherClusterCountsAsStopped(String named) throws Exception {
        try (ServerSocket port = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            Address at = new Address(port.getInetAddress().getHostAddress(), port.getLocalPort());
            new Thread(() -> greet(port, new Hello(named, at, Hello.ANYBODY).toBytes())).start();
            StoreSession session = filled("/listening", "cluster", 3);
            session.current().delete(new Layout("/listening").lease(), -1);
            long fence = Backup.take(session).table().leader().fence();
            new TableWriter(session)
                    .write(Commits.commit(4, fence, new Change.Lead(new Leader(fence, "last", at, at))));

            assertThat(Backup.take(session).running()).isEqualTo(!named.equals("another"));
        }
    }

    private static void greet(ServerSocket port, byte[] hello) {
        while (!port.isClosed()) {
            try (Socket caller = port.accept()) {
                caller.getOutputStream()
                        .write(ByteBuffer.allocate(Integer.BYTES + hello.length)
                                .putInt(hello.length)
                                .put(hello)
                                .array());
            } catch (IOException gone) {
                // A probe hangs up at once.
            }
        }
    }

    private void assertRefused(StoreSession session, String why) {
        assertThatThrownBy(() -> BackupFile.save(file, LogEngine.chainsInBackups(), () -> Backup.take(session)))
                .hasMessageContaining(why);
        assertThat(file).hasBinaryContent(good);
        assertThat(file.resolveSibling("")).isDirectoryNotContaining("glob:**.new");
    }

    private static void joinLedger(StoreSession session, int serial) {
        new ChainStore(session)
                .update(LOG, chain -> chain.join(Ledger.on(Ledger.id(3, 0, serial), List.of(0))))
                .join();
    }

    private static void change(StoreSession session, UnaryOperator<StoreRecord> change) {
        StoreRecord.Stored stored = StoreRecord.read(session, "cluster", null).orElseThrow();
        StoreRecord.replace(session, stored, change.apply(stored.value()));
    }

    private StoreSession filled(String root, String clusterId, long versions) {
        StoreSession session = store.connect(Map.of("store.root", root));
        long fence = new Lease(session, "holder").take().orElseThrow();
        new TableWriter(session).write(Commits.seed(fence, clusterId, 4));
        for (long version = 2; version <= versions; version++) {
            new TableWriter(session).write(Commits.lead(version, fence));
        }
        return session;
    }
}
