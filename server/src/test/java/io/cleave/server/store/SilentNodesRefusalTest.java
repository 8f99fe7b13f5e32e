package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.ring.Address;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Change;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.StoreVerifier;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A new epoch doesn't begin while a node that won't hear of it may be running. Node 0 is stopped. */
class SilentNodesRefusalTest {
    private static final String CLUSTER = "cluster";
    private static final Duration BRIEFLY = Duration.ofSeconds(1);
    private static final Duration PATIENTLY = Duration.ofMinutes(1);

    private final Deque<AutoCloseable> started = new ArrayDeque<>();
    private Path folder;
    private LocalEnsemble store;
    private StoreSession tool;

    @BeforeEach
    void seed(@TempDir Path temporary) {
        folder = temporary;
        store = keep(LocalEnsemble.found(folder, 1));
        StoreSteps.commit(store, 1, CLUSTER);
        tool = store.connect();
        admit(0, new Address(store.host(), 1));
    }

    @AfterEach
    void close() throws Exception {
        for (AutoCloseable part : started) {
            part.close();
        }
    }

    @Test
    void aLossIsAcceptedOnlyOnceEachNodeThatIsCutFromTheStoreIsDeclaredStopped() throws IOException {
        admit(1, listening());
        admit(2, unreachable());
        StoreRecord.Stored before = record();

        assertThatThrownBy(() -> acceptLoss(Set.of(), BRIEFLY)).hasMessageEndingWith("--stopped 1,2");
        assertThatThrownBy(() -> acceptLoss(Set.of(1), BRIEFLY)).hasMessageEndingWith("--stopped 2");
        assertThat(record()).isEqualTo(before);

        assertThat(acceptLoss(Set.of(1, 2), BRIEFLY).tableEpoch()).isOne();
    }

    @Test
    void nodesAnswerEveryCallAlsoIfTheStoreIsBarredOrTheirDiskIsNew() throws IOException {
        admit(1, listening());
        admit(2, listening());
        StoreRecord.replace(tool, record(), record().value().withObjection("it went back", TableMark.NONE));
        startNode(1, CLUSTER);
        startNode(2, "");
        new RollCall(tool).checkNoneIsSilent(table(), Set.of(), PATIENTLY);

        assertThat(acceptLoss(Set.of(), PATIENTLY).tableEpoch()).isOne();
        assertThat(tool.children(tool.root())).noneMatch(name -> name.startsWith("roll"));
    }

    @Test
    void neitherAnEarlierAnswerCountsNorOneOfAnotherClustersNode() throws IOException {
        admit(1, listening());
        StoreVerifier earlier = startNode(1, CLUSTER);
        new RollCall(tool).checkNoneIsSilent(table(), Set.of(), PATIENTLY);
        earlier.close();
        startNode(1, "another");

        assertThatThrownBy(() -> acceptLoss(Set.of(), BRIEFLY)).hasMessageEndingWith("--stopped 1");
    }

    @Test
    void aNodeThatIsCutOffJustAfterItsAnswerKeepsTheEpochFromBeginning() throws IOException {
        admit(1, listening());
        StoreVerifier node = startNode(1, CLUSTER);
        RollCall calls = new RollCall(tool);

        assertThatThrownBy(() -> new NewEpoch(tool, 10)
                        .acceptLoss(
                                System.nanoTime(),
                                listed -> {
                                    calls.checkNoneIsSilent(listed, Set.of(), PATIENTLY);
                                    node.close();
                                },
                                listed -> calls.dismissAll(listed, Set.of(), BRIEFLY)))
                .hasMessageContaining("stays barred")
                .hasMessageEndingWith("--stopped 1");
        assertThat(table().tableEpoch()).isZero();

        assertThat(acceptLoss(Set.of(1), BRIEFLY).tableEpoch()).isOne();
    }

    @Test
    void aNodeAnswersItsDismissalOnlyOnceItHasStopped() throws IOException {
        admit(1, listening());
        RollCall atNode = new RollCall(keep(store.connect()));
        List<List<String>> answersWhenStopping = new ArrayList<>();
        CompletableFuture<Void> dismissed =
                CompletableFuture.runAsync(() -> new RollCall(tool).dismissAll(table(), Set.of(), PATIENTLY));

        await().until(() -> {
            atNode.answer(1, CLUSTER, () -> answersWhenStopping.add(tool.children(tool.root())), event -> {});
            return !answersWhenStopping.isEmpty();
        });

        dismissed.join();
        assertThat(answersWhenStopping.get(0))
                .filteredOn(name -> name.startsWith("roll"))
                .hasSize(1);
    }

    /** Its process may be one of the store's members too. */
    @Test
    void aDismissedNodeExitsOnlyOnceTheEpochHasBegun() throws Exception {
        CompletableFuture<Throwable> exit = startNodeWithATable();
        RollCall calls = new RollCall(tool);

        new NewEpoch(tool, 10).acceptLoss(System.nanoTime(), listed -> {}, listed -> {
            calls.dismissAll(listed, Set.of(), PATIENTLY);
            await().during(BRIEFLY).until(() -> !exit.isDone());
            calls.dismissAll(listed, Set.of(), PATIENTLY);
        });

        assertThat(exit.get(1, TimeUnit.MINUTES)).hasMessageContaining("Start this process again");
    }

    /** The operator has put the store's newest data back instead of repeating the command. */
    @Test
    void aDismissedNodeAlsoExitsIfTheOldEpochGoesOn() throws Exception {
        CompletableFuture<Throwable> exit = startNodeWithATable();
        StoreRecord sound = record().value();
        StoreRecord.replace(tool, record(), sound.withObjection("it went back", TableMark.NONE));
        new RollCall(tool).dismissAll(table(), Set.of(), PATIENTLY);

        StoreRecord.replace(tool, record(), sound);

        assertThat(exit.get(1, TimeUnit.MINUTES)).hasMessageContaining("Start this process again");
    }

    /** Returns the failure with which its process would exit. */
    private CompletableFuture<Throwable> startNodeWithATable() throws Exception {
        admit(1, listening());
        CompletableFuture<Throwable> exit = new CompletableFuture<>();
        Thread.UncaughtExceptionHandler usual = Thread.getDefaultUncaughtExceptionHandler();
        started.push(() -> Thread.setDefaultUncaughtExceptionHandler(usual));
        Thread.setDefaultUncaughtExceptionHandler((thread, failure) -> exit.complete(failure));
        StoreVerifier node = startNode(1, CLUSTER);
        node.remember(new Table(table()));
        await().until(node::awaitChecked);
        return exit;
    }

    @Test
    void aRestoreThatGivesRecordsUpWaitsForTheSameWord() throws IOException {
        admit(1, unreachable());
        Backup backup = Backup.take(tool);
        StoreSession target = store.connect(Map.of("store.root", "/restored"));

        assertThatThrownBy(() -> restore(target, backup, Set.of())).hasMessageEndingWith("--stopped 1");
        assertThat(target.ownNodes()).isEmpty();

        assertThat(restore(target, backup, Set.of(1)).tableEpoch()).isOne();
    }

    @Test
    void aRestoreAlsoAsksAfterNodesThatOnlyTheOldStoreKnows() throws IOException {
        Backup backup = Backup.take(tool);
        admit(1, unreachable());
        StoreSession target = store.connect(Map.of("store.root", "/restored"));
        Restoration restoration = new Restoration(target, 10).refusingSilentNodesBut(Set.of());

        assertThatThrownBy(() -> Retirement.retire(tool, backup, restoration, target.location(), false))
                .hasMessageEndingWith("--stopped 1");
        assertThat(record().value().isRetired()).isFalse();
    }

    private static Snapshot restore(StoreSession target, Backup backup, Set<Integer> stopped) {
        return new Restoration(target, 10).refusingSilentNodesBut(stopped).restore(backup, true);
    }

    private Snapshot acceptLoss(Set<Integer> stopped, Duration patience) {
        return new NewEpoch(tool, 10)
                .acceptLoss(
                        System.nanoTime(),
                        listed -> new RollCall(tool).checkNoneIsSilent(listed, stopped, patience),
                        listed -> new RollCall(tool).dismissAll(listed, stopped, patience));
    }

    private Snapshot table() {
        return new TableReader(tool).load().orElseThrow().snapshot();
    }

    private StoreRecord.Stored record() {
        return StoreRecord.read(tool, CLUSTER, null).orElseThrow();
    }

    private Address listening() throws IOException {
        return portWithBacklog(1000);
    }

    /** Once a port's backlog is full, a connection to it gets no answer, as across a cut. */
    private Address unreachable() throws IOException {
        Address port = portWithBacklog(1);
        await().until(() -> PortProbe.at(port) == PortProbe.SILENT);
        return port;
    }

    private Address portWithBacklog(int backlog) throws IOException {
        return new Address(
                store.host(),
                keep(new ServerSocket(0, backlog, InetAddress.getByName(store.host())))
                        .getLocalPort());
    }

    private void admit(int node, Address peer) {
        try (StoreSession holder = store.connect()) {
            long fence = new Lease(holder, "test").take().orElseThrow();
            long version = new TableReader(holder).version() + 1;
            NodeInfo info = new NodeInfo(node, "machine" + node, peer, peer, peer);
            Change join = new Change.PutMember(new Member(info, 0, new Incarnation(node, version), true, false));
            assertThat(new TableWriter(holder).write(Commits.commit(version, fence, join)))
                    .isEqualTo(TableWriter.Verdict.COMMITTED);
        }
    }

    private StoreVerifier startNode(int node, String clusterId) throws IOException {
        Path data = Files.createDirectories(folder.resolve("node" + node + clusterId));
        Config config = new Config(Map.of(
                "roles", "node", "node.id", "" + node, "data.dir", data.toString(), "store.members", store.members()));
        return keep(new StoreVerifier(
                        config,
                        keep(new StoreSession(config, () -> clusterId)),
                        keep(new MarkFile(data)),
                        () -> clusterId,
                        ledgers -> Optional.empty(),
                        new OwnLedgers(Optional::empty, List::of))
                .start());
    }

    private <T extends AutoCloseable> T keep(T part) {
        started.push(part);
        return part;
    }
}
