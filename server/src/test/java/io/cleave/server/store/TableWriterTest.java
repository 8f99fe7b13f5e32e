package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static io.cleave.server.store.TableWriter.Verdict.COMMITTED;
import static io.cleave.server.store.TableWriter.Verdict.LOWER_FENCE;
import static io.cleave.server.store.TableWriter.Verdict.OUTDATED_VERSION;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.coordinator.state.CommitDraft;
import io.cleave.core.coordinator.state.TableIndex;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.concurrent.CyclicBarrier;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;

/** Against a real ensemble of three. Each test has a table of its own. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class TableWriterTest {
    private LocalEnsemble store;

    @BeforeAll
    void found(@TempDir Path folder) {
        store = LocalEnsemble.found(folder, 3);
    }

    @AfterAll
    void close() {
        store.close();
    }

    @Test
    void kafka6082_theStoreRejectsALowerFenceWithTheRightVersion() {
        StoreSession session = store.connect(newRoot());
        TableWriter writer = new TableWriter(session);
        long old = seed(session, 4);
        long raised = new Lease(session, "holder").take().orElseThrow();

        assertThat(raised).isEqualTo(old + 1);
        assertThat(writer.write(Commits.lead(2, old))).isEqualTo(LOWER_FENCE);
        assertThat(writer.write(Commits.lead(2, raised))).isEqualTo(COMMITTED);
    }

    @Test
    void theStoreRejectsTheRightFenceWithAnyVersionButTheNext() {
        StoreSession session = store.connect(newRoot());
        TableWriter writer = new TableWriter(session);
        long fence = seed(session, 4);
        assertThat(writer.write(Commits.lead(2, fence))).isEqualTo(COMMITTED);

        assertThat(writer.write(Commits.lead(2, fence))).isEqualTo(OUTDATED_VERSION);
        assertThat(writer.write(Commits.lead(4, fence))).isEqualTo(OUTDATED_VERSION);
        assertThat(writer.write(Commits.seed(fence, "second", 4))).isEqualTo(OUTDATED_VERSION);
        assertThat(new TableReader(session).version()).isEqualTo(2);
    }

    @Test
    void etcd11456_aHolderPausedBetweenItsCheckAndItsWriteIsRejectedOnItsNewSession() throws Exception {
        Map<String, String> root = newRoot();
        StoreSession paused = store.connect(root);
        Lease first = new Lease(paused, "first");
        long fence = first.take().orElseThrow();
        new TableWriter(paused).write(Commits.seed(fence, "cluster", 4));
        Lease second = new Lease(store.connect(root), "second");
        assertThat(second.take()).isEmpty();
        assertThat(first.hasLapsed()).isFalse();

        paused.current().close();
        await().until(() ->
                second.awaitFree(Duration.ofSeconds(1)) && second.take().isPresent());

        assertThat(first.hasLapsed()).isTrue();
        assertThat(new TableWriter(paused).write(Commits.lead(2, fence))).isEqualTo(LOWER_FENCE);
        first.release(fence);
        assertThat(first.take())
                .as("a deposed holder can't release its successor's lease")
                .isEmpty();
    }

    @Test
    void fourHundredRacingSeedersMakeOneRing() throws Exception {
        Map<String, String> root = newRoot();
        List<StoreSession> sessions =
                IntStream.range(0, 40).mapToObj(i -> store.connect(root)).toList();
        IntFunction<StoreSession> sessionOf = i -> sessions.get(i % sessions.size());

        List<OptionalLong> fences = race(400, i -> new Lease(sessionOf.apply(i), "seeder" + i).take());
        assertThat(fences).filteredOn(OptionalLong::isPresent).containsExactly(OptionalLong.of(1));

        // Worse than can happen: all of them have the winning fence, and none looks before it writes.
        var verdicts = race(400, i -> new TableWriter(sessionOf.apply(i)).write(Commits.seed(1, "cluster" + i, 8)));
        assertThat(verdicts).containsOnlyOnce(COMMITTED);
        for (StoreSession session : sessions) {
            Table table = new TableReader(session).load().orElseThrow();
            assertThat(table.version()).isEqualTo(1);
            assertThat(table.clusterId()).isEqualTo("cluster" + verdicts.indexOf(COMMITTED));
        }
    }

    @Test
    void aWriteWhoseAnswerWasLostIsRecognisedAndLandsOnce() throws Exception {
        try (LossyLink link = new LossyLink(store.address(1))) {
            StoreSession session = store.connect(Map.of("store.root", "/lost", "store.members", link.address()));
            TableWriter writer = new TableWriter(session);
            Commit commit = Commits.lead(2, seed(session, 4));

            link.loseNextAnswer();
            assertThatThrownBy(() -> writer.write(commit)).isInstanceOf(StoreException.class);
            TableReader witness = new TableReader(store.connect(Map.of("store.root", "/lost")));
            assertThat(witness.awaitAfter(1, Duration.ofSeconds(30))).isTrue();

            await().ignoreExceptionsInstanceOf(StoreException.class).until(() -> writer.write(commit) == COMMITTED);
            assertThat(witness.commitsAfter(1, 10)).containsExactly(commit);
        }
    }

    @Test
    void aWriteThatLandedIsReportedSoEvenAfterTheLeaseHasMovedOn() {
        StoreSession session = store.connect(newRoot());
        TableWriter writer = new TableWriter(session);
        Commit commit = Commits.lead(2, seed(session, 4));
        writer.write(commit);
        new Lease(session, "holder").take().orElseThrow();

        assertThat(writer.write(commit)).isEqualTo(COMMITTED);
    }

    @Test
    void aReportThatOneHolderHasGoneDoesNotUnseatTheNext() {
        var root = newRoot();
        long gone = new Lease(store.connect(root), "gone").take().orElseThrow();
        Lease quick = new Lease(store.connect(root), "quick");
        Lease slow = new Lease(store.connect(root), "slow");
        assertThat(quick.take()).isEmpty();

        quick.holderHasGone(gone);
        slow.holderHasGone(gone);

        assertThat(quick.take()).hasValue(gone + 1);
        assertThat(slow.take()).isEmpty();
    }

    @Test
    void aLargeTableLoadsFromItsSnapshotOnceOldCommitsAreDropped() {
        StoreSession session = store.connect(newRoot());
        TableReader reader = new TableReader(session);
        long fence = seed(session, 65_536);
        Table table = reader.load().orElseThrow();
        for (long version = 2; version <= 22; version++) {
            Commit commit = Commits.lead(version, fence);
            new TableWriter(session).write(commit);
            table = table.apply(commit);
            if (version % 5 == 0) {
                new SnapshotWriter(session, fence, 8).archive(table);
            }
        }

        assertThat(reader.load().orElseThrow().snapshot()).isEqualTo(table.snapshot());
        assertThat(reader.commitsAfter(11, 100)).isEmpty();
        assertThat(reader.commitsAfter(12, 100)).hasSize(10);
        assertThat(session.<List<String>>call(
                        client -> client.getChildren(new Layout(session.root()).archive(), false)))
                .allMatch(chunk -> chunk.startsWith("15-") || chunk.startsWith("20-"));
    }

    @Test
    void aMarkOfAnotherHistoryIsNoticedAfterItsCommitHasBeenDroppedAndAfterAMove() {
        StoreSession session = store.connect(newRoot());
        long fence = seed(session, 4);
        Table table = new TableReader(session).load().orElseThrow();
        List<TableMark> own = new ArrayList<>(List.of(TableMark.of(table)));
        for (long version = 2; version <= 20; version++) {
            Commit commit = version % 5 == 0
                    ? Commits.lead(version, fence)
                    : new CommitDraft(new TableIndex(table), 0)
                            .toDecision(-version << 40)
                            .commit();
            commit = new Commit(version, 1, fence, commit.id(), 0, "test", "a test", commit.changes());
            new TableWriter(session).write(commit);
            table = table.apply(commit);
            own.add(TableMark.of(table));
        }
        new SnapshotWriter(session, fence, 2).archive(table);
        StoreSession moved = store.connect(newRoot());
        new Restoration(moved).restore(Backup.take(session), false);

        for (StoreSession each : List.of(session, moved)) {
            TableMark.History history = new TableReader(each).history(0);
            assertThat(history.commitIdAt(7)).isEmpty();
            assertThat(own).allMatch(mark -> mark.missingFrom(history).isEmpty());
            // In the lost history, the first term went on.
            assertThat(new TableMark(0, 7, own.get(3).commitId()).missingFrom(history))
                    .isPresent();
        }
    }

    @Test
    void largeCommitsShortenTheHistory() {
        StoreSession session = store.connect(newRoot());
        TableReader reader = new TableReader(session);
        long fence = seed(session, 4);
        for (long version = 2; version <= 400; version++) {
            Commit small = Commits.lead(version, fence);
            new TableWriter(session)
                    .write(new Commit(version, 1, fence, version, 0, "test", "x".repeat(200_000), small.changes()));
        }

        new SnapshotWriter(session, fence, 50_000).archive(reader.load().orElseThrow());

        assertThat(400 - reader.oldestCommit()).isBetween(300L, 340L);
        assertThat(reader.load().orElseThrow().version()).isEqualTo(400);
    }

    private static Map<String, String> newRoot() {
        return Map.of("store.root", "/tests/" + UUID.randomUUID(), "coordinator.lease", "30s");
    }

    private static long seed(StoreSession session, int partitions) {
        long fence = new Lease(session, "holder").take().orElseThrow();
        assertThat(new TableWriter(session).write(Commits.seed(fence, "cluster", partitions)))
                .isEqualTo(COMMITTED);
        return fence;
    }

    private static <T> List<T> race(int runners, IntFunction<T> run) throws Exception {
        ExecutorService threads = Executors.newFixedThreadPool(runners);
        try {
            CyclicBarrier start = new CyclicBarrier(runners);
            List<Future<T>> running = IntStream.range(0, runners)
                    .mapToObj(i -> threads.submit(() -> {
                        start.await();
                        return run.apply(i);
                    }))
                    .toList();
            List<T> results = new ArrayList<>();
            for (Future<T> each : running) {
                results.add(each.get(60, TimeUnit.SECONDS));
            }
            return results;
        } finally {
            threads.shutdownNow();
        }
    }
}
