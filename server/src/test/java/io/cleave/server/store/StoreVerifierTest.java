package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.EpochChange;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.log.LogEngine;
import io.cleave.server.log.chain.Chain;
import io.cleave.server.log.chain.ChainStore;
import io.cleave.server.log.chain.Ledger;
import io.cleave.server.store.StoreTrust.Level;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.StoreVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.data.ACL;
import org.apache.zookeeper.data.Id;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Three nodes' checks of a store whose members can't tell that it has gone back. */
class StoreVerifierTest {
    private static final String CLUSTER = "cluster";
    private static final Duration A_WHILE = Duration.ofMillis(500);
    private static final long LOG = new Incarnation(0, 2).logId();

    private final Deque<AutoCloseable> started = new ArrayDeque<>();
    private String clusterId = CLUSTER;
    private List<OwnLedgers.Held> onDisk = List.of();
    private Path folder;
    private LoneStore store;

    private record Process(StoreSession session, MarkFile marks, StoreVerifier verifier) implements AutoCloseable {
        boolean is(Level level) {
            return session.trust().isAtLeast(level);
        }

        void awaitRefusal(String text) {
            await().untilAsserted(() -> assertThat(session.trust().refusal())
                    .hasValueSatisfying(why -> assertThat(why).contains(text)));
        }

        @Override
        public void close() {
            verifier.close();
            marks.close();
            session.close();
        }
    }

    @BeforeEach
    void seed(@TempDir Path temporary) throws Exception {
        folder = temporary;
        store = keep(new LoneStore(folder.resolve("store")));
        try (StoreSession session = tool(store)) {
            long fence = new Lease(session, "test").take().orElseThrow();
            new TableWriter(session).write(Commits.seed(fence, CLUSTER, 4));
        }
        for (int node = 0; node < 3; node++) {
            admit(store, node);
        }
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable part : started) {
            part.close();
        }
    }

    @Test
    void nothingChangesUntilHalfOfTheNodesHaveCheckedTheStore() throws Exception {
        Process first = start(0, store);
        await().until(() -> first.is(Level.CHECKED));
        assertThatThrownBy(() -> joinLedger(first, 1)).hasMessageContaining("1 more of nodes [1, 2]");

        Process second = start(1, store);
        await().until(() -> first.is(Level.CONFIRMED) && second.is(Level.CONFIRMED));
        joinLedger(first, 1);
    }

    @Test
    void witnessesAreCountedByTheStoresTableAndNotByAnOlderOne() throws Exception {
        Process first = start(0, store);
        await().until(() -> first.is(Level.CHECKED));
        admit(store, 3);
        admit(store, 4);
        first.session().trust().doubt();
        await().until(() -> first.is(Level.CHECKED));
        Process second = start(1, store);

        await().until(() -> second.is(Level.CHECKED));
        await().during(A_WHILE).until(() -> !first.is(Level.CONFIRMED));
    }

    @Test
    void aTableOfANewEpochIsRememberedThoughItEndsTheProcess() throws Exception {
        Table next = new Table(EpochChange.after(
                new TableReader(keep(tool(store))).load().orElseThrow().snapshot(), TableMark.NONE, 100));
        try (Process first = start(0, store)) {
            assertThatThrownBy(() -> first.verifier().remember(next)).hasMessageContaining("new epoch");
        }
        start(0, store).awaitRefusal("version %d was committed".formatted(next.version()));
    }

    @Test
    void aNewDiskMarksNothingUntilOthersHaveConfirmedTheStore() throws Exception {
        Table table = new TableReader(keep(tool(store))).load().orElseThrow();
        Process blank = start(0, store.address(), false);
        blank.verifier().remember(table);
        await().until(() -> blank.is(Level.CHECKED));
        assertThat(blank.marks().marks().tables()).isEmpty();

        start(1, store);
        await().until(() -> !blank.marks().marks().tables().isEmpty());
    }

    @Test
    void aProcessThatIsNotAdmittedAddsNoAddressToTheStoresRecord() throws Exception {
        start(0, store);
        Process stray = start(1, store.address() + ",127.0.0.1:1,127.0.0.1:2");
        await().until(() -> stray.is(Level.CHECKED));

        assertThat(StoreRecord.read(stray.session(), CLUSTER, null)
                        .orElseThrow()
                        .value()
                        .location()
                        .members())
                .containsExactly(store.address());
    }

    @Test
    void afterACompleteBackupItTakesMoreThanHalfOfTheNodes() throws Exception {
        admit(store, 3);
        assertThat(Backup.take(keep(tool(store))).running()).isFalse();
        Process first = start(0, store);
        Process second = start(1, store);
        await().until(() -> first.is(Level.CHECKED) && second.is(Level.CHECKED));
        await().during(A_WHILE).until(() -> !first.is(Level.CONFIRMED));

        start(2, store);
        await().until(() -> first.is(Level.CONFIRMED));
    }

    @Test
    void olderMarksAreForgottenOnceTheStoreHasAnswered() throws Exception {
        Process first = start(0, store);
        await().until(() -> first.is(Level.CHECKED));
        Table newer = admit(store, 1);

        first.verifier().remember(newer);
        await().until(() -> first.marks().marks().tables().equals(List.of(TableMark.of(newer))));
    }

    @Test
    void acceptingALossDoesNotTurnACopyIntoTheCluster() throws Exception {
        LoneStore copy = keep(new LoneStore(store.snapshotTo(folder.resolve("copy"))));
        assertThatThrownBy(new NewEpoch(keep(tool(copy)))::acceptLoss).hasMessageContaining("cleave fork");
    }

    @Test
    void witnessesInASnapshotOfAnEnsembleDoNotCount() throws Exception {
        LocalEnsemble ensemble = keep(LocalEnsemble.found(folder.resolve("ensemble"), 1));
        try (StoreSession source = tool(store)) {
            new Restoration(ensemble.connect()).restore(Backup.take(source), false);
        }
        Process first = start(0, ensemble.members());
        try (Process second = start(1, ensemble.members())) {
            await().until(() -> first.is(Level.CONFIRMED) && second.is(Level.CONFIRMED));
        }

        ensemble.stopAll();
        await().until(() -> !first.is(Level.CHECKED));
        ensemble.start(1);
        await().until(() -> first.is(Level.CHECKED));
        await().during(A_WHILE).until(() -> !first.is(Level.CONFIRMED));
    }

    @Test
    void lateEvidenceStopsEverybodyEvenAfterTheVersionsHaveBeenUsedAgain() throws Exception {
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        admit(store, 2);
        start(2, store).close();
        store.restartFrom(snapshot);
        Process first = start(0, store);
        Process second = start(1, store);
        await().until(() -> first.is(Level.CONFIRMED));
        admit(store, 1);
        admit(store, 0);
        StoreSession holder = keep(tool(store));
        long fence = new Lease(holder, "test").take().orElseThrow();

        try (Process late = start(2, store)) {
            late.awaitRefusal("its table version 5 isn't the one that was committed first");
        }
        first.awaitRefusal("as node 2 remembers");
        second.awaitRefusal("as node 2 remembers");
        assertThat(new TableWriter(holder).write(Commits.lead(7, fence))).isEqualTo(TableWriter.Verdict.LOWER_FENCE);
    }

    @Test
    void aStoreThatHasTheNewestTableButLacksALedgerIsRefused() throws Exception {
        Process first = start(0, store);
        Process second = start(1, store);
        await().until(() -> first.is(Level.CONFIRMED));
        joinLedger(first, 1);
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        second.marks().addLedger(joinLedger(first, 2));
        Path newest = store.snapshotTo(folder.resolve("newest"));

        store.restartFrom(snapshot);
        first.awaitRefusal("doesn't know ledger");

        store.restartFrom(newest);
        await().until(() -> first.is(Level.CONFIRMED) && second.is(Level.CONFIRMED));
    }

    @Test
    void aLedgerOnTheDiskCountsThoughAPowerCutTookItsMark() throws Exception {
        onDisk = List.of(new OwnLedgers.Held(Ledger.id(4, 0, 1), 4));
        Process first = start(0, store);
        first.awaitRefusal("doesn't know ledger");

        new NewEpoch(keep(tool(store)), 10).acceptLoss();
        first.close();
        Process again = start(0, store);
        await().until(() -> again.is(Level.CHECKED));
    }

    @Test
    void aNodeTakesNoPartitionWhileItsMarkCannotBeSaved() throws Exception {
        Path inTheWay = Files.createDirectories(folder.resolve("node0/marks-b"));
        Process first = start(0, store.address(), false);
        first.marks()
                .update(none ->
                        none.with(new TableReader(first.session()).load().orElseThrow()));
        Table given =
                Commits.givingAPartition(new TableReader(first.session()).load().orElseThrow(), 0);
        FutureTask<Table> taken = new FutureTask<>(() -> {
            first.verifier().remember(given);
            return given;
        });
        new Thread(taken).start();

        await().during(A_WHILE).until(() -> !taken.isDone());
        Files.delete(inTheWay);
        assertThat(TableMark.of(taken.get()))
                .isEqualTo(new MarkFile(folder.resolve("node0")).marks().newest());
    }

    @Test
    void aChainCanStillBeChangedAfterTheStoreHasLostOnlyWhatNobodyMisses() throws Exception {
        ChainStore chains = new ChainStore(keep(tool(store)));
        chains.update(LOG, chain -> chain.join(Ledger.on(Ledger.id(4, 0, 1), List.of(0))))
                .join();
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        chains.update(LOG, chain -> chain.checkpointed(5)).join();

        store.restartFrom(snapshot);
        await().ignoreExceptions()
                .until(() -> chains.update(LOG, Chain::closing).join().state() == Chain.State.CLOSING);
    }

    @Test
    void aCopyAtAnotherAddressIsRefusedUntilAnOperatorSaysThatTheStoreHasMoved() throws Exception {
        LoneStore copy = keep(new LoneStore(store.snapshotTo(folder.resolve("copy"))));
        Process first = start(0, copy);
        Process second = start(1, copy);
        first.awaitRefusal("may be a copy of another store");
        second.awaitRefusal("cleave fork");

        Files.writeString(folder.resolve("node0/store-moved-to"), copy.address() + "\n");
        first.awaitRefusal("still answers");
        store.close();
        await().until(() -> first.is(Level.CONFIRMED) && second.is(Level.CONFIRMED));
    }

    @Test
    void aNodeThatIsAdmittedByAnotherStoreWritesNoChainToItsOwn() throws Exception {
        LoneStore other = keep(new LoneStore(store.snapshotTo(folder.resolve("other"))));
        Process first = start(0, store);
        start(1, store);
        await().until(() -> first.is(Level.CONFIRMED));

        first.verifier().remember(admit(other, 0));
        assertThatThrownBy(() -> joinLedger(first, 1)).hasMessageContaining("version 5 was committed");
    }

    @Test
    void aChainIsNotWrittenByAProcessThatHasYetToHearThatTheStoreIsBarred() throws Exception {
        StoreSession late = keep(tool(store));
        StoreRecord.Stored record = StoreRecord.read(late, CLUSTER, null).orElseThrow();
        late.trust().checked(record);
        StoreRecord.replace(late, record, record.value().retiredFor(StoreLocation.UNKNOWN));

        ChainStore chains = new ChainStore(late);
        assertThatThrownBy(() -> chains.update(LOG, Chain::closing).join()).isNotNull();
        assertThat(chains.logIds().join()).isEmpty();
    }

    @Test
    void aForkIsRefusedIfANodesDiskWasCopiedBeforeTheStore() throws Exception {
        Table seen = new TableReader(keep(tool(store))).load().orElseThrow();
        try (MarkFile marks = new MarkFile(Files.createDirectories(folder.resolve("node0")))) {
            marks.update(none -> none.with(seen));
        }
        admit(store, 3);
        new NewEpoch(keep(tool(store)), 10).fork(CLUSTER, "staging");
        clusterId = "staging";

        start(0, store).awaitRefusal("newer than that of node 0, which lacks table version 5");
    }

    @Test
    void aNewEpochGetsTheRetentionAndTheRevocationsThatANodeRemembers() throws Exception {
        Token leaked = Token.fromFile("leaked", Right.CLIENT, "a".repeat(64));
        Retention longer = Retention.of(Duration.ofDays(30));
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        commit(store, version -> List.of(new Change.PutToken(leaked.asRevoked()), new Change.PutRetention(longer)));
        start(0, store).close();
        store.restartFrom(snapshot);

        assertThat(new NewEpoch(keep(tool(store)), 10).acceptLoss().retention()).isEqualTo(Retention.LONGEST);
        Process first = start(0, store);
        await().until(() -> first.is(Level.CHECKED));
        LostSettings carried = new CarriedSettings(first.session()).read().orElseThrow();
        assertThat(carried.retention()).isEqualTo(longer);
        assertThat(carried.tokens()).containsExactly(leaked.asRevoked());
    }

    @Test
    void anOlderStoreIsBelievedOnlyWhileAllWhoKnowBetterAreAway() throws Exception {
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        admit(store, 2);
        start(2, store).close();
        store.restartFrom(snapshot);
        Process first = start(0, store);
        start(1, store);
        await().until(() -> first.is(Level.CHECKED));

        await().until(() -> first.is(Level.CONFIRMED));

        start(2, store);
        first.awaitRefusal("as node 2 remembers");
    }

    @Test
    void aNewEpochThatWouldUseVersionsAgainIsRefusedUntilAnotherHasPassedThem() throws Exception {
        Path snapshot = store.snapshotTo(folder.resolve("snapshot"));
        admit(store, 0);
        admit(store, 1);
        Table lost = admit(store, 2);
        start(2, store).close();
        store.restartFrom(snapshot);
        new NewEpoch(keep(tool(store)), 2).acceptLoss();

        Process returned = start(2, store);
        returned.awaitRefusal("version %d had been used".formatted(lost.version()));

        assertThat(new NewEpoch(keep(tool(store)), 2).acceptLoss().version()).isGreaterThan(lost.version());
        await().until(() -> returned.is(Level.CHECKED));
    }

    @Test
    void aStoreThatWasWrittenWithOtherKeysIsNamedAsSuch() throws Exception {
        List<ACL> others = Arrays.asList(new ACL(ZooDefs.Perms.ALL, new Id("digest", "old:keys")));
        keep(tool(store)).call(client -> client.setACL("/cleave", others, -1));
        clusterId = "staging";

        start(0, store.address(), false).awaitRefusal("written with other keys");
    }

    private Process start(int node, LoneStore at) throws Exception {
        return start(node, at.address());
    }

    private Process start(int node, String members) throws Exception {
        return start(node, members, true);
    }

    /** @param hasSeenTable whether a node that has never run is taken to have seen the table that the store has now */
    private Process start(int node, String members, boolean hasSeenTable) throws Exception {
        Path data = Files.createDirectories(folder.resolve("node" + node));
        Config config = new Config(Map.of(
                "roles",
                "node",
                "node.id",
                "" + node,
                "data.dir",
                data.toString(),
                "coordinator.lease",
                "1s",
                "store.members",
                members));
        StoreSession session = new StoreSession(config, () -> clusterId);
        await().until(session::isConnected);
        MarkFile marks = new MarkFile(data);
        StoreVerifier verifier = new StoreVerifier(
                config,
                session,
                marks,
                () -> clusterId,
                LogEngine.ledgersIn(session),
                new OwnLedgers(Optional::empty, () -> onDisk));
        if (hasSeenTable && marks.marks().tables().isEmpty()) {
            verifier.remember(new TableReader(session).load().orElseThrow());
        }
        return keep(new Process(session, marks, verifier.start()));
    }

    private static long joinLedger(Process process, int serial) {
        Ledger ledger = Ledger.on(Ledger.id(4, 0, serial), List.of(0, 1, 2));
        return new ChainStore(process.session())
                .update(LOG, chain -> chain.join(ledger))
                .join()
                .lastLedgerId();
    }

    private static Table admit(LoneStore at, int node) {
        Address nowhere = new Address("127.0.0.1", 1);
        NodeInfo info = new NodeInfo(node, "machine" + node, nowhere, nowhere, nowhere);
        return commit(
                at,
                version -> List.of(
                        new Change.PutMember(new Member(info, 0, new Incarnation(node, version), true, false))));
    }

    private static Table commit(LoneStore at, LongFunction<List<Change>> changes) {
        try (StoreSession session = tool(at)) {
            long fence = new Lease(session, "test").take().orElseThrow();
            Table before = new TableReader(session).load().orElseThrow();
            long version = before.version() + 1;
            Commit commit = new Commit(
                    version,
                    1,
                    fence,
                    ThreadLocalRandom.current().nextLong(),
                    0,
                    "test",
                    "a test",
                    changes.apply(version));
            assertThat(new TableWriter(session).write(commit)).isEqualTo(TableWriter.Verdict.COMMITTED);
            return before.apply(commit);
        }
    }

    private static StoreSession tool(LoneStore at) {
        StoreSession session =
                new StoreSession(new Config(Map.of("store.members", at.address(), "coordinator.lease", "1s")));
        await().until(session::isConnected);
        return session;
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }
}
