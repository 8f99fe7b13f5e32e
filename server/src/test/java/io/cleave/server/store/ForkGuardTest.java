package io.cleave.server.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.rollback.TableMark;
import io.cleave.core.rollback.WitnessQuorum.Witness;
import io.cleave.server.config.Config;
import io.cleave.server.store.member.StoreFork;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A forked coordinator reaches the original's ensemble at an address that the original's record doesn't have. */
class ForkGuardTest {
    private static final String CLUSTER = "cluster";

    @TempDir
    Path folder;

    private LocalEnsemble original;

    @BeforeEach
    void startTheOriginal() throws Exception {
        original = LocalEnsemble.found(folder, 1);
        StoreSession session = original.connect();
        new TableWriter(session)
                .write(Commits.seed(new Lease(session, "holder").take().orElseThrow(), CLUSTER, 4));
        vouch();
    }

    @AfterEach
    void stopTheOriginal() {
        original.close();
    }

    @Test
    void anOriginalWhoseNodesVouchIsRefusedAlsoAfterAnElection() {
        assertThat(isRefused()).isTrue();

        elect();

        assertThat(isRefused()).isTrue();
    }

    /** Nothing listens there but for sessions. */
    @Test
    void anOriginalThatIsDownAndHasElectedIsRefusedBehindAForwardedPort() throws Exception {
        elect();
        try (LossyLink forwarded = new LossyLink(original.address(1))) {
            assertThat(isRefusedAt(forwarded.address())).isTrue();
        }
    }

    @Test
    void aStoreThatWasForkedIsNotRefused() {
        forkTheMembers("staging");

        assertThat(isRefused()).isFalse();
    }

    @Test
    void aStoreThatWasForkedForAnotherClusterIsRefused() {
        forkTheMembers("another");

        assertThat(isRefused()).isTrue();
    }

    @Test
    void aStoreThatTheOriginalsNodesUseIsRefusedThoughItWasForked() {
        forkTheMembers("staging");
        vouch();

        assertThat(isRefused()).isTrue();
    }

    @Test
    void aStoreThatTheOriginalHasBarredIsRefusedAlsoOnceThatIsSettled() {
        elect();
        StoreSession node = original.connect();
        StoreRecord.Stored found = StoreRecord.read(node, CLUSTER, null).orElseThrow();
        StoreRecord.Stored barred =
                StoreRecord.replace(node, found, found.value().withObjection("it went back", TableMark.NONE));

        assertThat(isRefused()).isTrue();
        assertThatThrownBy(() -> new NewEpoch(node, 10).fork(CLUSTER, "staging"))
                .hasMessageContaining("has barred");

        StoreRecord.replace(node, barred, found.value());
        assertThat(isRefused()).isTrue();
    }

    private void forkTheMembers(String clusterId) {
        original.stopAll();
        StoreFork.fork(original.configOf(1, Map.of()), clusterId);
        elect();
    }

    private void elect() {
        original.stopAll();
        original.start(1);
        original.awaitServing();
    }

    private void vouch() {
        StoreSession node = original.connect();
        StoreRecord.Stored record = StoreRecord.read(node, CLUSTER, null).orElseThrow();
        Witnesses.open(node, record).add(new Witness(1, true), record);
    }

    private boolean isRefused() {
        return isRefusedAt(original.members());
    }

    private boolean isRefusedAt(String members) {
        Config config = new Config(Map.of("store.members", members));
        StoreSession fork = original.connect(Map.of("store.members", members));
        StoreRecord.Stored found = StoreRecord.read(fork, CLUSTER, null).orElseThrow();
        StoreRecord record = found.value();
        StoreRecord knownElsewhere = new StoreRecord(
                record.tableEpoch(),
                1,
                0,
                new StoreLocation(List.of("127.0.0.1:1"), fork.root()),
                "",
                record.objection(),
                record.newestMissing(),
                record.forkedFrom(),
                record.liveAtFork());
        return ForkGuard.isOriginal(
                fork,
                new StoreRecord.Stored(knownElsewhere, found.path(), found.version()),
                () -> StoreFork.isForked(fork, config, "staging"));
    }
}
