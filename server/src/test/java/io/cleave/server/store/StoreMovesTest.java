package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Members that restart while the others still run with earlier settings. */
class StoreMovesTest {
    @Test
    void aMemberThatRestartsWithTheTablesNewRootFollowsALeaderWithTheOldOne(@TempDir Path folder) {
        Map<String, String> newRoot = Map.of("store.root", "/moved");
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            StoreSteps.commit(store, 1);
            StoreSession old = store.connect();
            StoreSession moved = store.connect(newRoot);
            Backup backup = Backup.take(old);
            Restoration restoration = new Restoration(moved);
            Retirement.retire(old, backup, restoration, moved.location(), true);
            restoration.restore(backup, false);
            long fence = new Lease(moved, "test").take().orElseThrow();
            for (long version = 2; version <= 5; version++) {
                new TableWriter(moved).write(Commits.lead(version, fence));
            }
            int follower = store.leader() % 3 + 1;
            try (StoreSession there =
                    store.connect(Map.of("store.members", "" + store.address(follower), "store.root", "/moved"))) {
                await().until(() -> new TableReader(there).version() == 5);
            }

            store.stop(follower);
            store.start(follower, false, newRoot);
            store.awaitServing();
        }
    }

    @Test
    void aMemberThatRestartsWithAReplacedMembersOldAddressStaysOut(@TempDir Path folder) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            StoreSteps.commit(store, 1);
            store.stop(3);
            StoreSteps.wipe(store.folderOf(3));
            StoreSteps.commit(store, 2);
            store.awaitServing();
            int follower = 3 - store.leader();
            Map<String, String> newList =
                    Map.of("store.members", store.address(1) + "," + store.address(2) + "," + store.address(4));
            store.start(3, false, newList);
            store.awaitServing();

            store.stop(follower);
            store.start(follower);
            Thread.sleep(Duration.ofSeconds(3).toMillis());
            KnownBug.stillShows(
                    "restart-during-member-move",
                    () -> assertThat(store.member(follower).isServing()).isTrue());

            store.stop(follower);
            store.start(follower, false, newList);
            await().until(() -> store.member(follower).isServing());
        }
    }
}
