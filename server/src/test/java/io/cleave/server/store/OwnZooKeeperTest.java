package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static io.cleave.server.store.StoreSteps.commit;
import static io.cleave.server.store.StoreSteps.copy;
import static io.cleave.server.store.StoreSteps.replace;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Table;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.log.chain.PausedChains;
import java.io.File;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.UnaryOperator;
import org.apache.zookeeper.server.ServerCnxnFactory;
import org.apache.zookeeper.server.ZKDatabase;
import org.apache.zookeeper.server.persistence.FileTxnSnapLog;
import org.apache.zookeeper.server.quorum.LearnerHandler;
import org.apache.zookeeper.server.quorum.QuorumPeer;
import org.apache.zookeeper.server.quorum.QuorumPeer.QuorumServer;
import org.apache.zookeeper.server.quorum.flexible.QuorumMaj;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Three stock ZooKeeper members, such as an operator may bring. Embedded members write their first files. */
class OwnZooKeeperTest {
    private static final int FIRST_PORT = 12_200;
    private static final long LOG = new Incarnation(1, 1).logId();
    private static final Ledger FIRST = Ledger.on(Ledger.id(1, 1, 0), List.of(1, 2, 3));
    private static final Ledger NEXT = Ledger.on(Ledger.id(1, 1, 1), List.of(1, 2, 3));
    private static final UnaryOperator<Chain> JOIN = chain -> chain.join(NEXT);

    /** Among members with the same history, the highest id wins an election. */
    private static final int HOLDER = 3;

    private static final List<Integer> OTHERS = List.of(1, 2);

    private final List<QuorumPeer> stock = new ArrayList<>();
    private final AtomicReference<StoreSession> session = new AtomicReference<>();

    @TempDir
    Path folder;

    @Test
    void aCommitThatNoQuorumTookIsNotRead() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            leaveOnOneMember(store, () -> commit(store, 2));

            assertThat(versionAt(store, OTHERS.get(0))).isEqualTo(1);
            assertThat(versionAt(store, HOLDER)).isEqualTo(2);
            assertIsNotReadAt(store, HOLDER);

            StoreSession moving =
                    store.connect(Map.of("store.members", addressOf(store, HOLDER) + "," + addressOf(store, 1)));
            await().until(() -> {
                moving.hangUp();
                moving.awaitConnection(Duration.ofSeconds(1));
                return moving.member().getPort() == portOf(HOLDER);
            });
            assertThat(tableFor(moving).version()).isEqualTo(1);
        }
    }

    @Test
    void aCommitThatNoQuorumTookIsNotReadInPlaceOfTheTrueOne() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            leaveOnOneMember(store, () -> commit(store, 2));

            StoreSession holder = sessionAt(store, OTHERS.get(0));
            Lease lease = new Lease(holder, "another");
            long fence = await().until(lease::take, taken -> taken.isPresent()).orElseThrow();
            Commit truly = Commits.lead(2, fence);
            assertThat(new TableWriter(holder).write(truly)).isEqualTo(TableWriter.Verdict.COMMITTED);

            assertThat(tableFor(holder).snapshot().commitId()).isEqualTo(truly.id());
            assertThat(versionAt(store, HOLDER)).isEqualTo(2);
            assertIsNotReadAt(store, HOLDER);
        }
    }

    @Test
    void aCommitThatNoQuorumTookIsNotReadWhileItsHolderLeads() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            leaveOnOneMember(store, () -> commit(store, 2));
            makeHolderLead(store);

            long version = tableFor(sessionAt(store, HOLDER)).version();

            KnownBug.stillShows(
                    "uncommitted-write-returns", () -> assertThat(version).isEqualTo(1));
        }
    }

    @Test
    void anotherProcessDoesNotReadAJoinThatNoQuorumTook() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            leaveJoinOnOneMember(store, false);

            long last = lastLedgerFor(new ChainStore(sessionAt(store, HOLDER)));

            KnownBug.stillShows(
                    "uncommitted-write-returns", () -> assertThat(last).isEqualTo(FIRST.id()));
        }
    }

    private static void assertIsNotReadAt(LocalEnsemble store, int id) {
        TableReader reader = new TableReader(sessionAt(store, id));
        await().untilAsserted(() -> assertThatThrownBy(reader::load).hasMessageContaining("hold different tables"));
    }

    private static Table tableFor(StoreSession session) {
        return await().ignoreExceptionsInstanceOf(StoreException.class)
                .until(() -> new TableReader(session).load(), Optional::isPresent)
                .orElseThrow();
    }

    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false"})
    void aWriterIsToldThatItsLedgerHasJoinedOnlyOnceEveryMemberHasIt(boolean holderLeads, boolean isFirst)
            throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            ChainStore writer = leaveJoinOnOneMember(store, isFirst);
            if (holderLeads) {
                makeHolderLead(store);
            }

            session.set(sessionAt(store, HOLDER));
            assertThat(untilAnswered(writer, JOIN).lastLedgerId()).isEqualTo(NEXT.id());

            for (int id : OTHERS) {
                StoreSession other = sessionAt(store, id);
                other.catchUp();
                assertThat(lastLedgerFor(new ChainStore(other))).isEqualTo(NEXT.id());
            }
        }
    }

    @Test
    void aWriterThatHasReadItsUncommittedJoinDoesNotUndoTheClosingThatTookItsPlace() throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            ChainStore writer = leaveJoinOnOneMember(store, false);
            session.set(sessionAt(store, HOLDER));
            assertThat(lastLedgerFor(writer)).isEqualTo(NEXT.id());

            Chain closing = untilAnswered(new ChainStore(sessionAt(store, OTHERS.get(0))), Chain::closing);

            assertThat(untilAnswered(writer, JOIN)).isEqualTo(closing);
        }
    }

    private ChainStore leaveJoinOnOneMember(LocalEnsemble store, boolean isFirst) throws Exception {
        commit(store, 1);
        session.set(store.connect());
        AtomicBoolean cutOff = new AtomicBoolean();
        ChainStore writer = PausedChains.losingAnswers(this::session, cutOff::get);
        // Another log makes the folder of the chains.
        await().ignoreExceptions()
                .until(() -> writer.update(isFirst ? LOG + 1 : LOG, chain -> chain.join(FIRST))
                        .thenApply(written -> true)
                        .join());
        leaveOnOneMember(store, () -> {
            cutOff.set(true);
            await().until(() -> {
                assertThatThrownBy(() -> writer.update(LOG, JOIN).join()).isInstanceOf(CompletionException.class);
                return lastLedgerFor(new ChainStore(session())) == NEXT.id();
            });
            cutOff.set(false);
            session().close();
        });
        return writer;
    }

    private StoreSession session() {
        return Objects.requireNonNull(session.get());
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
        return store.connect(Map.of("store.members", addressOf(store, id)));
    }

    private static String addressOf(LocalEnsemble store, int id) {
        return store.host() + ":" + portOf(id);
    }

    private void awaitServing() {
        await().until(() -> stock.stream().allMatch(each -> each.getZabState() == QuorumPeer.ZabState.BROADCAST));
    }

    private void startStock(LocalEnsemble store, int id) throws IOException {
        Map<Long, QuorumServer> members = new HashMap<>();
        for (int each = 1; each <= 3; each++) {
            members.put(
                    (long) each,
                    new QuorumServer(
                            each,
                            new InetSocketAddress(store.host(), portOf(each) + 1),
                            new InetSocketAddress(store.host(), portOf(each) + 2)));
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
        member.setCnxnFactory(ServerCnxnFactory.createFactory(new InetSocketAddress(store.host(), portOf(id)), 0));
        member.initialize();
        stock.add(member);
        member.start();
    }

    private static int portOf(int id) {
        return FIRST_PORT + 4 * id;
    }
}
