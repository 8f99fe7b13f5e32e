package io.cleave.server.coordinator;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.protocol.Control;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.store.LocalEnsemble;
import io.cleave.server.store.StoreTrust;
import io.cleave.server.store.TableReader;
import io.cleave.server.store.TableWriter;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.util.ConfigException;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.zookeeper.ZooKeeper;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Candidates with real sockets, against a real store. */
class CoordinatorRoleTest {
    private final ByteArrayOutputStream logged = new ByteArrayOutputStream();
    private final PrintStream standardError = System.err;
    private Candidates candidates;
    private LocalEnsemble store;

    @BeforeEach
    void found(@TempDir Path temporary) {
        System.setErr(new PrintStream(logged, true, StandardCharsets.UTF_8));
        candidates = new Candidates(temporary);
        store = candidates.store;
    }

    @AfterEach
    void close() {
        candidates.close();
        System.setErr(standardError);
        standardError.print(log());
    }

    @Test
    void aWokenHolderIsRefusedByTheStoreAndByANodeBeforeItStepsDown() throws Exception {
        ProcessContext sleeper = process(0, Map.of());
        CoordinatorRole first = keep(CoordinatorRole.start(sleeper));
        await().until(() -> leads(first));
        ProcessContext node = joinNode(first);
        CompletableFuture<Void> wake = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        CompletableFuture<Void> asleep = new CompletableFuture<>();
        first.whileLeading(coordinator -> {
            asleep.complete(null);
            wake.join();
        });
        asleep.join();
        sleeper.store().current().close();

        CoordinatorRole second = keep(CoordinatorRole.start(process(1, Map.of())));
        await().until(() -> leads(second) && node.tables().current().leader().fence() == 2);
        wake.complete(null);

        await().until(() -> log().contains("stepped down from fence 1"));
        assertThat(log())
                .containsSubsequence("with fence 1 was rejected by the store: lower fence", "stepped down from fence 1")
                .containsSubsequence("with fence 1 was refused by node", "stepped down from fence 1");
        assertThat(leads(first)).isFalse();

        second.close();
        await().until(() -> leads(first));
        assertThat(first.table().leader().fence()).isEqualTo(3);
    }

    @Test
    void aHolderWhosePortHasClosedIsReplacedThoughItsSessionLives() {
        ProcessContext holder = process(0, Map.of());
        CoordinatorRole first = keep(CoordinatorRole.start(holder));
        await().until(() -> leads(first));
        CoordinatorRole second = keep(CoordinatorRole.start(process(1, Map.of())));
        await().during(Duration.ofSeconds(1))
                .until(() -> second.table().leader().fence() == 1);

        holder.peers().close();

        await().until(() -> leads(second));
        assertThat(second.table().leader().fence()).isEqualTo(2);
    }

    @Test
    void aHolderWhoseThreadIsStuckGivesUpTheLease() {
        CoordinatorRole first = keep(CoordinatorRole.start(process(0, Map.of())));
        await().until(() -> leads(first));
        CoordinatorRole second = keep(CoordinatorRole.start(process(1, Map.of())));
        CompletableFuture<Void> wake = new CompletableFuture<Void>().orTimeout(120, TimeUnit.SECONDS);
        first.whileLeading(coordinator -> wake.join());

        await().until(() -> {
            first.checkProgress();
            return leads(second);
        });
        assertThat(leads(first)).isFalse();
        wake.complete(null);
        await().until(() -> log().contains("stepped down from fence 1"));
        assertThat(first.checkProgress()).isZero();
    }

    @Test
    void aHolderCarriesOnAfterTheStoreWasAway() {
        CoordinatorRole only = keep(CoordinatorRole.start(process(0, Map.of("coordinator.lease", "500ms"))));
        await().until(() -> leads(only));
        String clusterId = only.table().clusterId();

        store.stopAll();
        await().until(() -> !leads(only));
        store.start(1);

        await().until(() -> leads(only));
        assertThat(only.table().clusterId()).isEqualTo(clusterId);
    }

    @Test
    void aHolderCommitsNothingUntilTheStoreIsConfirmed() {
        ProcessContext holder = process(0, Map.of());
        CoordinatorRole role = keep(CoordinatorRole.start(holder));
        await().until(() -> leads(role));
        Table table = role.table();
        StoreTrust trust = holder.store().trust();
        trust.found(trust.round(), StoreTrust.Level.CHECKED, "too few witnesses");

        try (CommitWriter writer = new CommitWriter(
                holder.store(), holder.identity().marks(), table.leader().fence(), 256)) {
            Commit empty = Takeover.next(table, table.leader(), "a test", List.of());
            var verdict = writer.write(empty, table.apply(empty));
            await().during(Duration.ofMillis(500)).until(() -> !verdict.isDone());
            trust.found(trust.round(), StoreTrust.Level.CONFIRMED, "");
            assertThat(verdict.join()).isEqualTo(TableWriter.Verdict.COMMITTED);
        }
    }

    @Test
    void aNewRetentionIsMarkedOnTheDiskBeforeItIsConfirmed(@TempDir Path disk) {
        ProcessContext holder = process(0, Map.of());
        CoordinatorRole role = keep(CoordinatorRole.start(holder));
        await().until(() -> leads(role));
        Table table = role.table();
        Commit longer =
                Takeover.next(table, table.leader(), "a test", List.of(new Change.PutRetention(Retention.LONGEST)));

        try (MarkFile marks = new MarkFile(disk);
                CommitWriter writer =
                        new CommitWriter(holder.store(), marks, table.leader().fence(), 256)) {
            writer.write(longer, table.apply(longer)).join();
            assertThat(new MarkFile(disk).marks().newest().commitId()).isEqualTo(longer.id());
        }
        assertThat(Commit.termOf(longer.id()))
                .isEqualTo(Commit.termOf(table.snapshot().commitId()));
    }

    @Test
    void nobodySeedsUntilEveryListedPeerHasAnswered() {
        CoordinatorRole candidate =
                keep(CoordinatorRole.start(process(0, Map.of("cluster.peers", peer(1).toString()))));
        await().during(Duration.ofMillis(500)).until(() -> candidate.table().version() == 0);

        process(1, Map.of());
        await().until(() -> leads(candidate));
    }

    @Test
    void aNewDiskDoesNotSeedOnItsOwnWord() {
        ProcessContext newcomer = process(0, Map.of());
        keep(CoordinatorRole.start(newcomer, false, Optional::empty));

        await().until(() -> log().contains("once with --found") || log().contains("holds the lease"));
        assertThat(new TableReader(newcomer.store()).version()).isZero();
    }

    @Test
    void aWipedStoreIsSeededAgainIfOnlyProcessesThatAreNotAskedHoldData() {
        ProcessContext veteran = process(0, Map.of());
        veteran.identity().adopt("the-old-cluster");
        process(1, Map.of());
        keep(CoordinatorRole.start(process(2, Map.of("cluster.peers", peer(1).toString())), false, Optional::empty));

        await().until(() -> log().contains("holds the lease") || log().contains("refusing to seed"));

        assertThat(veteran.identity().clusterId()).isEqualTo("the-old-cluster");
        long version = new TableReader(veteran.store()).newestVersion();
        assertThat(version).as("a limit of the fault model").isPositive();
    }

    @Test
    void clickHouse91464_aWipedStoreIsNotSeededWhileAnybodyHoldsData() {
        ProcessContext veteran = process(0, Map.of());
        veteran.identity().adopt("the-old-cluster");
        keep(CoordinatorRole.start(veteran));
        keep(CoordinatorRole.start(process(1, Map.of("cluster.peers", peer(0).toString()))));

        await().until(() -> log().contains("this process holds data of cluster the-old-cluster")
                && log().contains(peer(0) + " holds data of cluster the-old-cluster"));
        assertThat(log()).contains("put its members' data folders back");
        assertThat(new TableReader(veteran.store()).version()).isZero();
    }

    @Test
    void aStoreOfAnEarlierGenerationStopsTheProcessAndIsLeftAlone() throws Exception {
        ProcessContext founder = process(0, Map.of());
        try (CoordinatorRole role = CoordinatorRole.start(founder)) {
            await().until(() -> leads(role));
        }
        ZooKeeper zooKeeper = founder.store().current();
        zooKeeper.setData("/cleave/table/archive", new byte[] {1, 0, 0, 1}, -1);
        int fence = zooKeeper.exists("/cleave/fence", false).getVersion();
        Map<String, Throwable> fatal = new ConcurrentHashMap<>();
        Thread.UncaughtExceptionHandler before = Thread.getDefaultUncaughtExceptionHandler();
        Thread.setDefaultUncaughtExceptionHandler((thread, cause) -> fatal.put(thread.getName(), cause));
        try {
            keep(CoordinatorRole.start(process(1, Map.of())));
            await().dontCatchUncaughtExceptions()
                    .until(() -> fatal.keySet().containsAll(List.of("table-loader", "coordinator")));
        } finally {
            Thread.setDefaultUncaughtExceptionHandler(before);
        }

        assertThat(fatal.values())
                .allSatisfy(cause ->
                        assertThat(cause).isInstanceOf(ConfigException.class).hasMessageContaining("is in format 1"));
        assertThat(zooKeeper.exists("/cleave/fence", false).getVersion()).isEqualTo(fence);
    }

    /** As much of a node as a coordinator can tell: it asks to join, and refuses a fence below its table's. */
    private ProcessContext joinNode(CoordinatorRole holder) {
        ProcessContext node = process(9, Map.of("node.id", "9"));
        node.peers().on(Control.LookAt.class, (from, look) -> {
            long seen = node.tables().current().leader().fence();
            if (look.fence() < seen) {
                node.peers().send(from, new Control.StaleFence(look.fence(), seen));
            }
            node.tables().refresh();
        });
        await().until(() -> {
            node.peers()
                    .send(
                            holder.table().leader().peer(),
                            new Control.Join(node.config().nodeInfo(), 1, Incarnation.NONE));
            return holder.table().member(9) != null;
        });
        return node;
    }

    private ProcessContext process(int index, Map<String, String> more) {
        return candidates.process(index, more);
    }

    private Address peer(int index) {
        return candidates.peer(index);
    }

    private static boolean leads(CoordinatorRole role) {
        return role.whileLeading(coordinator -> {});
    }

    private String log() {
        return logged.toString(StandardCharsets.UTF_8);
    }

    private <T extends AutoCloseable> T keep(T part) {
        return candidates.keep(part);
    }
}
