package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.access.Right;
import io.cleave.core.access.Token;
import io.cleave.core.rollback.LostSettings;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Retention;
import io.cleave.core.table.Table;
import io.cleave.server.config.Config;
import io.cleave.server.store.verify.MarkFile;
import io.cleave.server.store.verify.OwnLedgers;
import io.cleave.server.store.verify.SettingsFile;
import io.cleave.server.store.verify.StoreVerifier;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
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
    void aCommandThatWakesOnlyAfterASecondRunBeginsNoFurtherEpoch() {
        long longAgo = System.nanoTime() - Duration.ofHours(1).toNanos();
        long version = new NewEpoch(tool, SKIPPED).acceptLoss(longAgo).version();

        assertThatThrownBy(() -> new NewEpoch(tool, SKIPPED).acceptLoss(longAgo))
                .hasMessageContaining("its result stands");

        assertThat(stored().version()).isEqualTo(version);
        assertThat(StoreRecord.read(tool, CLUSTER, null).orElseThrow().value().isBarred())
                .isFalse();
        assertThat(new NewEpoch(tool, SKIPPED).acceptLoss().version()).isGreaterThan(version);
    }

    private Table stored() {
        return new TableReader(tool).load().orElseThrow();
    }

    private static StoreVerifier verifier(Config config, StoreSession session, MarkFile marks, String clusterId) {
        return new StoreVerifier(
                config, session, marks, () -> clusterId, ledger -> true, new OwnLedgers(Optional::empty, List::of));
    }
}
