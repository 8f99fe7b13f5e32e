package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.access.Quota;
import io.cleave.core.access.Right;
import io.cleave.core.access.Scope;
import io.cleave.core.access.Token;
import io.cleave.core.format.Formats;
import io.cleave.core.ring.Address;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.SettingsFile;
import io.cleave.server.store.verify.StoreVerifier;
import io.cleave.server.util.Disk;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NewEpochTest {
    private static final String CLUSTER = "cluster";
    private static final long SKIPPED = 10;

    @TempDir
    Path folder;

    private LocalEnsemble store;
    private StoreSession tool;

    @BeforeEach
    void seed() {
        store = LocalEnsemble.found(folder, 1);
        StoreSteps.commit(store, 1);
        tool = store.connect();
    }

    @AfterEach
    void stop() {
        store.close();
    }

    @Test
    void aForkGetsTheRetentionAndTheRevocationsThatOnlyANodesSnapshotHas() throws Exception {
        Token leaked = Token.fromFile("leaked", Right.CLIENT, "a".repeat(64));
        Retention longer = Retention.of(Duration.ofDays(3000));
        Table copied = stored();
        List<Change> later = List.of(new Change.PutToken(leaked.asRevoked()), new Change.PutRetention(longer));
        Path data = Files.createDirectories(folder.resolve("node"));
        Config config = new Config(
                Map.of("roles", "node", "node.id", "0", "data.dir", data.toString(), "store.members", store.members()));
        try (MarkFile marks = new MarkFile(data);
                StoreVerifier original = verifier(config, store.connect(), marks, CLUSTER)) {
            original.remember(copied.apply(new Commit(2, 1, copied.leader().fence(), 1, 0, "test", "a test", later)));
            await().until(() -> Files.exists(data.resolve("last-settings")));
        }

        SettingsFile.fork(data, "staging");
        new NewEpoch(tool, SKIPPED).fork(CLUSTER, "staging");

        assertThat(stored().retention()).isEqualTo(Retention.LONGEST);
        try (StoreSession session = new StoreSession(config, () -> "staging");
                MarkFile marks = new MarkFile(data);
                StoreVerifier forked =
                        verifier(config, session, marks, "staging").start()) {
            await().until(forked::awaitChecked);
            LostSettings carried = new CarriedSettings(session).read().orElseThrow();
            assertThat(carried.retention()).isEqualTo(longer);
            assertThat(carried.tokens()).containsExactly(leaked.asRevoked());
        }
    }

    @Test
    void aNewEpochKeepsEverythingUnlessEveryNodeHasSaidWhichRetentionItRemembers() throws Exception {
        Retention longer = Retention.of(Duration.ofDays(30));
        Lease lease = new Lease(tool, "test");
        long fence = lease.take().orElseThrow();
        admit(0, fence);
        admit(1, fence);
        lease.release(fence);
        Table copied = stored();
        Table lost = copied.apply(Commits.commit(4, 0, new Change.PutRetention(longer)));
        Table first = new Table(new NewEpoch(tool, SKIPPED).acceptLoss());
        CarriedSettings carried = new CarriedSettings(tool);

        check(0, copied);
        CarriedSettings.Pending early = carried.pending().orElseThrow();
        assertThat(early.unheard(first)).containsExactly(1);
        assertThat(early.changesTo(first)).containsExactly(new Change.PutRetention(Retention.LONGEST));

        check(1, lost);
        CarriedSettings.Pending whole = carried.pending().orElseThrow();
        assertThat(whole.changesTo(first)).containsExactly(new Change.PutRetention(longer));
        Commit lead = Commits.leadAfter(
                first, new Lease(store.connect(), "holder").take().orElseThrow());
        assertThat(carried.applyWith(lead, early)).isEqualTo(TableWriter.Verdict.OUTDATED_VERSION);
        assertThat(carried.applyWith(lead, whole)).isEqualTo(TableWriter.Verdict.COMMITTED);
    }

    /** It deletes no live record, and is what erases deleted ones in time. */
    @Test
    void theReclaimAgeOutlastsANewEpochThoughANodeIsLate() throws Exception {
        long reclaimAfterMs = Duration.ofDays(1).toMillis();
        Lease lease = new Lease(tool, "test");
        long fence = lease.take().orElseThrow();
        admit(0, fence);
        admit(1, fence);
        lease.release(fence);
        Table lost = stored().apply(Commits.commit(4, 0, new Change.RaiseFormatLevel(FormatLevel.THIRD)))
                .apply(Commits.commit(5, 0, new Change.GateExpiry()))
                .apply(Commits.commit(
                        6,
                        0,
                        new Change.PutRetention(
                                new Retention(Duration.ofDays(30).toMillis(), Retention.UNLIMITED, reclaimAfterMs))));
        Table first = new Table(new NewEpoch(tool, SKIPPED).acceptLoss());

        check(0, lost);

        assertThat(new CarriedSettings(tool).pending().orElseThrow().changesTo(first))
                .contains(
                        new Change.GateExpiry(),
                        new Change.PutRetention(
                                new Retention(Retention.LONGEST.ageMs(), Retention.UNLIMITED, reclaimAfterMs)));
    }

    @Test
    void changesOfTokensThatFillSeveralCommitsAreAllTakenOver() throws Exception {
        List<Token> tokens = IntStream.range(0, 4096)
                .mapToObj(n -> new Token(
                        "tenant-" + n,
                        Right.CLIENT,
                        "%064x".formatted(n),
                        Scope.under("x".repeat(200) + n),
                        Quota.NONE,
                        false,
                        false))
                .toList();
        Table lost = new Table(stored().apply(Commits.lead(2, 1)).snapshot().withTokens(tokens));
        new NewEpoch(tool, SKIPPED).acceptLoss();
        check(0, lost);
        CarriedSettings carried = new CarriedSettings(tool);
        Lease lease = new Lease(tool, "holder");

        for (int commits = 0; commits < 20 && carried.pending().isPresent(); commits++) {
            CarriedSettings.Pending pending = carried.pending().orElseThrow();
            Table before = stored();
            long fence = lease.take().orElseThrow();
            List<Change> instalment = pending.instalmentFor(before);
            List<Change> changes = instalment.isEmpty() ? pending.changesTo(before) : instalment;
            Commit commit = new Commit(
                    before.version() + 1,
                    before.ringVersion(),
                    fence,
                    fence,
                    0,
                    "test",
                    "a test",
                    Stream.concat(changes.stream(), Commits.lead(0, fence).changes().stream())
                            .toList());
            assertThat(
                            instalment.isEmpty()
                                    ? carried.applyWith(commit, pending)
                                    : carried.applyInstalment(commit, pending))
                    .isEqualTo(TableWriter.Verdict.COMMITTED);
            lease.release(fence);
        }

        assertThat(carried.pending()).isEmpty();
        assertThat(stored().tokens().size()).isEqualTo(tokens.size());
        assertThat(stored().tokens()).isEqualTo(tokens);
    }

    @Test
    void loginsGoNeitherByAnEpochsFirstTableNorByAFileThatListsARevokedToken() throws Exception {
        Token revoked = Token.fromFile("leaver", Right.OPERATOR, "a".repeat(64)).asRevoked();
        Path data = Files.createDirectories(folder.resolve("node"));
        Disk.save(
                data.resolve("last-settings"),
                Formats.SNAPSHOT,
                stored().snapshot().withTokens(List.of(revoked)));
        Table first = new Table(new NewEpoch(tool, SKIPPED).acceptLoss());
        Config config = new Config(
                Map.of("roles", "coordinator", "data.dir", data.toString(), "store.members", store.members()));
        try (StoreSession session = new StoreSession(config, () -> CLUSTER);
                MarkFile marks = new MarkFile(data);
                StoreVerifier verifier = verifier(config, session, marks, CLUSTER)) {
            assertThat(verifier.forLogins(Table.UNSEEDED).tokens()).containsExactly(revoked);
            await().until(verifier.start()::awaitChecked);

            assertThat(verifier.forLogins(first).version()).isZero();
            Table led = first.apply(Commits.leadAfter(first, 100));
            assertThat(verifier.forLogins(led).version()).isEqualTo(led.version());
            assertThat(verifier.forLogins(led).tokens()).containsExactly(revoked);
        }
    }

    @Test
    void aDiskThatIsOlderThanTheStoreBarsAForkThatHasEvictedItsNode() throws Exception {
        Lease lease = new Lease(tool, "test");
        long fence = lease.take().orElseThrow();
        admit(0, fence);
        Table seen = stored();
        admit(1, fence);
        lease.release(fence);
        new NewEpoch(tool, SKIPPED).fork(CLUSTER, "staging");
        Table first = stored();
        Member evicted = Objects.requireNonNull(first.member(0)).evicted();
        long next = new Lease(store.connect(), "holder").take().orElseThrow();
        Commit eviction = new Commit(
                first.version() + 1,
                first.ringVersion(),
                next,
                1,
                0,
                "test",
                "a test",
                List.of(new Change.PutMember(evicted)));
        assertThat(new TableWriter(tool).write(eviction)).isEqualTo(TableWriter.Verdict.COMMITTED);

        Path data = Files.createDirectories(folder.resolve("node"));
        Config config = new Config(
                Map.of("roles", "node", "node.id", "0", "data.dir", data.toString(), "store.members", store.members()));
        try (StoreSession session = new StoreSession(config, () -> "staging");
                MarkFile marks = new MarkFile(data);
                StoreVerifier late = verifier(config, session, marks, "staging")) {
            marks.update(none -> none.with(seen));
            late.start();

            await().untilAsserted(() ->
                    assertThat(session.trust().refusal().orElse("")).contains("newer than that of node 0"));
        }
    }

    @Test
    void aCommandThatWakesOnlyAfterASecondRunBeginsNoFurtherEpoch() {
        long longAgo = System.nanoTime() - Duration.ofHours(1).toNanos();
        long version = new NewEpoch(tool, SKIPPED)
                .acceptLoss(longAgo, table -> {}, table -> {})
                .version();

        assertThatThrownBy(() -> new NewEpoch(tool, SKIPPED).acceptLoss(longAgo, table -> {}, table -> {}))
                .hasMessageContaining("its result stands");

        assertThat(stored().version()).isEqualTo(version);
        assertThat(StoreRecord.read(tool, CLUSTER, null).orElseThrow().value().isBarred())
                .isFalse();
        assertThat(new NewEpoch(tool, SKIPPED).acceptLoss().version()).isGreaterThan(version);
    }

    private void admit(int node, long fence) {
        Table before = stored();
        Address at = new Address("127.0.0.1", 1 + node);
        long version = before.version() + 1;
        Member member = new Member(
                new NodeInfo(node, "machine" + node, at, at, at), 0, new Incarnation(node, version), true, false);
        assertThat(new TableWriter(tool).write(Commits.commit(version, fence, new Change.PutMember(member))))
                .isEqualTo(TableWriter.Verdict.COMMITTED);
    }

    /** Runs a node that last saw that table until it has checked the store. */
    private void check(int node, Table remembered) throws Exception {
        Path data = Files.createDirectories(folder.resolve("node" + node));
        Disk.save(data.resolve("last-settings"), Formats.SNAPSHOT, remembered.snapshot());
        Config config = new Config(Map.of(
                "roles", "node", "node.id", "" + node, "data.dir", data.toString(), "store.members", store.members()));
        try (StoreSession session = new StoreSession(config, () -> CLUSTER);
                MarkFile marks = new MarkFile(data);
                StoreVerifier verifier =
                        verifier(config, session, marks, CLUSTER).start()) {
            await().until(verifier::awaitChecked);
        }
    }

    private Table stored() {
        return new TableReader(tool).load().orElseThrow();
    }

    private static StoreVerifier verifier(Config config, StoreSession session, MarkFile marks, String clusterId) {
        return new StoreVerifier(
                config,
                session,
                marks,
                () -> clusterId,
                ledgers -> Optional.empty(),
                new OwnLedgers(Optional::empty, List::of));
    }
}
