package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.rollback.TableMark;
import io.cleave.core.rollback.WitnessQuorum.Witness;
import io.cleave.server.config.Config;
import io.cleave.server.store.member.StoreFork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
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

    /** Unless a test sets this, the members aren't asked, as a ZooKeeper of the operator's own can't be. */
    private BooleanSupplier hasUnforkedMember = () -> false;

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
    void aRefusalOutlastsAnElectionAndTheForksRestart() throws Exception {
        assertThat(isRefused(Duration.ZERO)).isTrue();

        elect();

        assertThat(isRefused(Duration.ZERO)).isTrue();
    }

    @Test
    void aRefusalAtOtherAddressesDoesNotCount() throws Exception {
        Files.writeString(folder.resolve("fork-refused"), "elsewhere:1\n");
        elect();

        assertThat(isRefused(Duration.ZERO)).isFalse();
    }

    @Test
    void theOriginalsNodesGetTimeToVouchAgainAfterAnElection() throws Exception {
        elect();
        CompletableFuture<?> answer =
                CompletableFuture.runAsync(this::vouch, CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS));

        assertThat(isRefused(Duration.ofMinutes(1))).isTrue();
        answer.join();
    }

    @Test
    void anOriginalThatIsDownAndHasElectedIsRefusedToo() throws Exception {
        elect();

        boolean refused = isRefused(Duration.ZERO);

        KnownBug.stillShows("fork-takes-ensemble", () -> assertThat(refused).isTrue());
    }

    @Test
    void anEmbeddedStoreThatWasNotForkedIsRefusedWithoutAnyNode() throws Exception {
        elect();
        askTheMembers();

        assertThat(isRefused(Duration.ZERO)).isTrue();
    }

    @Test
    void anEmbeddedStoreThatWasForkedIsNotRefused() throws Exception {
        original.stopAll();
        StoreFork.fork(original.configOf(1, Map.of()), "staging");
        elect();
        askTheMembers();

        assertThat(isRefused(Duration.ZERO)).isFalse();
    }

    @Test
    void aStoreThatTheOriginalHasBarredIsRefusedAlsoOnceThatIsSettled() throws Exception {
        elect();
        StoreSession node = original.connect();
        StoreRecord.Stored found = StoreRecord.read(node, CLUSTER, null).orElseThrow();
        StoreRecord.Stored barred =
                StoreRecord.replace(node, found, found.value().withObjection("it went back", TableMark.NONE));

        assertThat(isRefused(Duration.ZERO)).isTrue();
        assertThatThrownBy(() -> new NewEpoch(node, 10).fork(CLUSTER, "staging"))
                .hasMessageContaining("has barred");

        StoreRecord.replace(node, barred, found.value());
        assertThat(isRefused(Duration.ZERO)).isTrue();
    }

    private void askTheMembers() {
        Config config = original.configOf(1, Map.of());
        await().until(() -> StoreFork.namesUnforkedMember(config, "another"));
        hasUnforkedMember = () -> StoreFork.namesUnforkedMember(config, "staging");
    }

    private void elect() {
        original.stopAll();
        original.start(1);
        original.awaitServing();
    }

    private void vouch() {
        StoreSession node = original.connect();
        StoreRecord.Stored record = StoreRecord.read(node, CLUSTER, null).orElseThrow();
        Witnesses witnesses = Witnesses.open(node, record);
        witnesses.add(new Witness(1, true), witnesses.presentRun(event -> {}), record);
    }

    private boolean isRefused(Duration patience) throws InterruptedException {
        StoreSession fork = original.connect();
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
        return new ForkGuard(fork, folder, hasUnforkedMember)
                .isOriginal(new StoreRecord.Stored(knownElsewhere, found.path(), found.version()), patience);
    }
}
