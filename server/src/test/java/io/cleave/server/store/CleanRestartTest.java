package io.cleave.server.store;

import static io.cleave.server.store.StoreSteps.assertHolds;
import static io.cleave.server.store.StoreSteps.assertNoQuorum;
import static io.cleave.server.store.StoreSteps.commit;
import static io.cleave.server.store.StoreSteps.copy;
import static io.cleave.server.store.StoreSteps.replace;
import static io.cleave.server.store.StoreSteps.wipe;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members that are told to stop while the store has no majority without them. */
class CleanRestartTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {3, 5})
    void eachOfABareMajorityRestartsInTurn(int members) {
        try (LocalEnsemble store = LocalEnsemble.found(folder, members)) {
            long version = 1;
            commit(store, version);
            store.stop(members == 3 ? new int[] {3} : new int[] {4, 5});
            for (int id : store.running()) {
                commit(store, ++version);
                store.leave(id);
                store.start(id);
                assertHolds(store, version);
            }
            store.start(members);
            assertHolds(store, version);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anOldOrEmptyDiskTakesTheSurvivorsCopy(boolean isEmpty) throws IOException {
        try (LocalEnsemble store = withOneOfThreeDown()) {
            Path old = restartAndKeepItsDisk(store, 2);
            commit(store, 2);
            store.leave(2);
            if (isEmpty) {
                wipe(store.folderOf(2));
            } else {
                replace(store.folderOf(2), old);
            }
            store.start(2);
            assertHolds(store, 2);
        }
    }

    /** The killed process may have committed with the third member, for all that the survivor knows. */
    @Test
    void aBequestServesOnlyTheNextProcess() throws IOException {
        try (LocalEnsemble store = withOneOfThreeDown()) {
            Path asItStopped = restartAndKeepItsDisk(store, 2);
            commit(store, 2);
            store.stop(2);
            replace(store.folderOf(2), asItStopped);

            store.start(2);
            assertNoQuorum(store);
            store.start(3);
            assertHolds(store, 2);
        }
    }

    @Test
    void aSurvivorThatHasRestartedTooVouchesForNobody() {
        try (LocalEnsemble store = withOneOfThreeDown()) {
            List.of(2, 1).forEach(store::leave);

            store.start(1, 2);
            assertNoQuorum(store);
            store.start(3);
            assertHolds(store, 1);
        }
    }

    @Test
    void aMemberThatWasNotNeededLeavesNothing() {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            store.leave(2);
            store.stop(3);

            store.start(2);
            assertNoQuorum(store);
        }
    }

    private LocalEnsemble withOneOfThreeDown() {
        LocalEnsemble store = LocalEnsemble.found(folder, 3);
        store.stop(3);
        commit(store, 1);
        return store;
    }

    private Path restartAndKeepItsDisk(LocalEnsemble store, int id) throws IOException {
        store.awaitServing();
        store.leave(id);
        Path kept = folder.resolve("kept");
        copy(store.folderOf(id), kept);
        store.start(id);
        assertHolds(store, 1);
        return kept;
    }
}
