package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static io.cleave.server.store.StoreSteps.commit;
import static io.cleave.server.store.StoreSteps.copy;
import static io.cleave.server.store.StoreSteps.replace;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.table.Incarnation;
import io.cleave.server.config.Config;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.process.FailStop;
import io.cleave.server.store.member.OwnMembers;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.StoreVerifier;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.ZooKeeperServer;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Stock ZooKeeper servers, on files that Cleave's members wrote: no cluster uses them, and one can leave them. */
class StockZooKeeperTest {
    private static final long LOG = new Incarnation(1, 1).logId();
    private static final Ledger FIRST = Ledger.on(Ledger.id(1, 1, 0), List.of(1, 2, 3));
    private static final Ledger NEXT = Ledger.on(Ledger.id(1, 1, 1), List.of(1, 2, 3));

    private static final String WAY_OUT = "Moving off a stock ZooKeeper";

    /** Among members with the same history, the highest id wins an election. */
    private static final int HOLDER = 3;

    private static final List<Integer> OTHERS = List.of(1, 2);

    private final List<QuorumPeer> stock = new ArrayList<>();

    @TempDir
    Path folder;

    @Test
    void aCommitThatNoQuorumTookIsNeitherReadNorBackedUp() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            leaveOnOneMember(store, () -> commit(store, 2));
            assertThat(versionAt(store, OTHERS.get(0))).isEqualTo(1);
            assertThat(versionAt(store, HOLDER)).isEqualTo(2);

            assertIsRefused(new TableReader(ownOnly(store, HOLDER))::load);
            assertIsRefused(new Lease(ownOnly(store, OTHERS.get(0)), "another")::take);

            Backup backup = backupOnceTheHolderHasStopped(store, OTHERS.get(0));
            assertThat(backup.table().version()).isEqualTo(1);
        }
    }

    @Test
    void aCommitThatNoQuorumTookIsNotReadWhileItsHolderLeads() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            leaveOnOneMember(store, () -> commit(store, 2));
            makeHolderLead(store);
            assertThat(versionAt(store, HOLDER)).isEqualTo(2);

            assertIsRefused(new TableReader(ownOnly(store, HOLDER))::load);
        }
    }

    @Test
    void aJoinThatNoQuorumTookIsNeitherReadNorBackedUp() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            StoreSession writer = store.connect();
            untilAnswered(new ChainStore(writer), chain -> chain.join(FIRST));
            leaveOnOneMember(store, () -> {
                untilAnswered(new ChainStore(writer), chain -> chain.join(NEXT));
                writer.close();
            });
            assertThat(lastLedgerFor(new ChainStore(sessionAt(store, HOLDER)))).isEqualTo(NEXT.id());

            StoreSession node = ownOnly(store, HOLDER);
            try (MarkFile marks = new MarkFile(Files.createDirectories(folder.resolve("node")))) {
                CompletableFuture<Integer> exitCode = new CompletableFuture<>();
                new Thread(
                                new FailStop(exitCode::complete),
                                () -> verifierOf(node, marks).start())
                        .start();

                assertThat(exitCode).succeedsWithin(Duration.ofMinutes(1)).isEqualTo(FailStop.BAD_CONFIGURATION);
                assertThatThrownBy(() -> new ChainStore(node).read(LOG).join())
                        .hasCauseInstanceOf(StoreException.class);
            }

            Backup backup = backupOnceTheHolderHasStopped(store, HOLDER);
            try (LocalEnsemble own = LocalEnsemble.found(folder.resolve("own"), 1)) {
                new Restoration(own.connect()).restore(backup, false);
                assertThat(lastLedgerFor(new ChainStore(own.connect()))).isEqualTo(FIRST.id());
            }
        }
    }

    /** Such a copy used to inherit the original's witnesses, and so pass for the true store. */
    @Test
    void aRunningProcessLeavesAStandaloneServerThatTakesAMembersPlace() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            commit(store, 1);
            TableReader reader = new TableReader(ownOnly(store, 1));
            assertThat(reader.version()).isEqualTo(1);
            store.stopAll();

            File data = store.folderOf(1).resolve("store/data").toFile();
            ServerCnxnFactory alone = ServerCnxnFactory.createFactory(socketOf(store, 1, 0), 0);
            alone.startup(new ZooKeeperServer(data, data, 500));
            try {
                assertThat(versionAt(store, 1)).isEqualTo(1);
                assertIsRefused(reader::version);
            } finally {
                alone.shutdown();
            }
        }
    }

    private StoreVerifier verifierOf(StoreSession session, MarkFile marks) {
        Config config = new Config(Map.of(
                "roles",
                "node",
                "node.id",
                "1",
                "data.dir",
                folder.resolve("node").toString()));
        return new StoreVerifier(
                config,
                session,
                marks,
                () -> "cluster",
                ledgers -> Optional.empty(),
                new OwnLedgers(Optional::empty, List::of));
    }

    /** While the holder runs, a backup that was read at the given server is refused. */
    private Backup backupOnceTheHolderHasStopped(LocalEnsemble store, int readAt) throws InterruptedException {
        Config all = store.configOf(1, Map.of());
        Backup doubtful = completeBackup(sessionAt(store, readAt));
        assertThatThrownBy(() -> StockCopies.checkAgreeWith(doubtful, all))
                .hasMessageContaining("hold something else than")
                .hasMessageContaining("[" + store.address(HOLDER) + "]");

        QuorumPeer holder = stock.stream()
                .filter(each -> each.getMyId() == HOLDER)
                .findAny()
                .orElseThrow();
        stock.remove(holder);
        holder.shutdown();
        holder.join();
        return await().ignoreExceptionsInstanceOf(StoreException.class)
                .until(
                        () -> {
                            Backup backup = completeBackup(store.connect());
                            StockCopies.checkAgreeWith(backup, all);
                            return backup;
                        },
                        any -> true);
    }

    private static Backup completeBackup(StoreSession session) {
        return await().ignoreExceptionsInstanceOf(StoreException.class)
                .until(() -> Backup.take(session), backup -> !backup.running());
    }

    private static StoreSession ownOnly(LocalEnsemble store, int id) {
        return OwnMembers.require(sessionAt(store, id));
    }

    private static void assertIsRefused(ThrowingCallable call) {
        await().untilAsserted(() ->
                assertThatThrownBy(call).hasMessageContaining(WAY_OUT).isInstanceOf(OwnMembers.Refused.class));
    }

    private static long lastLedgerFor(ChainStore reader) {
        return await().ignoreExceptionsInstanceOf(CompletionException.class)
                .until(() -> reader.read(LOG).join(), chain -> true)
                .lastLedgerId();
    }

    private static Chain untilAnswered(ChainStore chains, UnaryOperator<Chain> change) {
        return await().ignoreExceptionsInstanceOf(CompletionException.class)
                .until(() -> chains.update(LOG, change).join(), chain -> true);
    }

    /** Ends with stock members, of which only the holder has what was written, and follows another. */
    private void leaveOnOneMember(LocalEnsemble store, Runnable write) throws Exception {
        for (int id : OTHERS) {
            await().until(() -> StoreCopiesTest.logged(store, id) == StoreCopiesTest.logged(store, HOLDER));
            copy(store.folderOf(id), folder.resolve("before" + id));
        }
        write.run();
        long written = StoreCopiesTest.logged(store, store.leader());
        await().until(() -> StoreCopiesTest.logged(store, HOLDER) >= written);
        store.stopAll();
        StoreCopiesTest.takeSnapshot(store, HOLDER);
        // Embedded members have set this for the whole process.
        System.clearProperty(LearnerHandler.FORCE_SNAP_SYNC);
        for (int id : OTHERS) {
            replace(store.folderOf(id), folder.resolve("before" + id));
            startStock(store, id);
        }
        awaitServing();
        startStock(store, HOLDER);
        awaitServing();
    }

    private void makeHolderLead(LocalEnsemble store) throws Exception {
        while (true) {
            QuorumPeer leader = await().until(
                            () -> stock.stream()
                                    .filter(each -> each.getPeerState() == QuorumPeer.ServerState.LEADING)
                                    .findFirst(),
                            Optional::isPresent)
                    .orElseThrow();
            if (leader.getMyId() == HOLDER) {
                return;
            }
            long epoch = leader.getCurrentEpoch();
            stock.remove(leader);
            leader.shutdown();
            leader.join();
            await().until(() -> stock.get(0).getCurrentEpoch() > epoch);
            awaitServing();
            startStock(store, (int) leader.getMyId());
            awaitServing();
        }
    }

    @AfterEach
    void stop() throws InterruptedException {
        stock.forEach(QuorumPeer::shutdown);
        for (QuorumPeer each : stock) {
            each.join(10_000);
        }
    }

    private static long versionAt(LocalEnsemble store, int id) {
        try (StoreSession session = sessionAt(store, id)) {
            session.catchUp();
            return new TableReader(session).version();
        }
    }

    private static StoreSession sessionAt(LocalEnsemble store, int id) {
        return store.connect(Map.of("store.members", store.address(id).toString()));
    }

    private void awaitServing() {
        await().until(() -> stock.stream().allMatch(each -> each.getZabState() == QuorumPeer.ZabState.BROADCAST));
    }

    private void startStock(LocalEnsemble store, int id) throws IOException {
        Map<Long, QuorumServer> members = new HashMap<>();
        for (int each = 1; each <= 3; each++) {
            members.put((long) each, new QuorumServer(each, socketOf(store, each, 1), socketOf(store, each, 2)));
        }
        File data = store.folderOf(id).resolve("store/data").toFile();
        QuorumPeer member = new QuorumPeer();
        member.setTxnFactory(new FileTxnSnapLog(data, data));
        member.setZKDatabase(new ZKDatabase(member.getTxnFactory()));
        member.setMyid(id);
        member.setElectionType(3);
        member.setMultiAddressReachabilityCheckEnabled(false);
        member.setTickTime(200);
        member.setInitLimit(50);
        member.setSyncLimit(50);
        member.setQuorumVerifier(new QuorumMaj(members), false);
        member.setCnxnFactory(ServerCnxnFactory.createFactory(socketOf(store, id, 0), 0));
        member.initialize();
        stock.add(member);
        member.start();
    }

    /** The very ports that the member had. */
    private static InetSocketAddress socketOf(LocalEnsemble store, int id, int offset) {
        return new InetSocketAddress(store.host(), store.address(id).port() + offset);
    }
}
