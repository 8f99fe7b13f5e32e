package io.cleave.server.store;

import static io.cleave.server.store.LocalEnsemble.await;
import static io.cleave.server.store.StoreSteps.assertHolds;
import static io.cleave.server.store.StoreSteps.assertNoQuorum;
import static io.cleave.server.store.StoreSteps.commit;
import static io.cleave.server.store.StoreSteps.contents;
import static io.cleave.server.store.StoreSteps.copy;
import static io.cleave.server.store.StoreSteps.replace;
import static io.cleave.server.store.StoreSteps.wipe;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.config.Config;
import io.cleave.server.log.chain.ChainStore;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.persistence.FileTxnLog;
import org.apache.zookeeper.server.persistence.TxnLog;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real members that come back with old, empty and damaged disks. */
class StoreDisksTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3, 5})
    void aFullRestartRecoversByItself(int members) {
        try (LocalEnsemble store = LocalEnsemble.found(folder, members)) {
            commit(store, 1);
            store.stopAll();
            store.start(IntStream.rangeClosed(1, members).toArray());
            assertHolds(store, 1);
        }
    }

    @Test
    void aMemberThatHasPromisedAHigherEpochThanTheLeadersCatchesUp() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            int follower = store.leader() % 3 + 1;
            store.stop(follower);
            commit(store, 2);
            Files.writeString(store.folderOf(follower).resolve("store/data/version-2/acceptedEpoch"), "99");

            store.start(follower);
            await().until(store.member(follower)::isServing);
            assertHolds(store, 2);
        }
    }

    /** Their padding reads as a digest of version 0, so any other transaction without one would go unchecked. */
    @Test
    void onlyFailedWritesAreLoggedWithoutADigest() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            commit(store, 1);
            store.connect().catchUp();
            store.stopAll();
            Set<Integer> without = new HashSet<>();
            File files = store.folderOf(1).resolve("store/data/version-2").toFile();
            try (TxnLog.TxnIterator log = new FileTxnLog(files).read(1)) {
                do {
                    if (log.getDigest().getVersion() == 0) {
                        without.add(log.getHeader().getType());
                    }
                } while (log.next());
            }
            assertThat(without).containsExactly(ZooDefs.OpCode.error);
        }
    }

    @Test
    void aRolledBackAndALaggingMemberWaitForTheOnlyCompleteOne() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            leaveOnlyMemberOneComplete(store);
            store.start(2, 3);
            assertNoQuorum(store);
            store.start(1);
            assertHolds(store, 2);
        }
    }

    @Test
    void aMemberWithAnotherStoresVolumeOverwritesNothing() throws IOException {
        Path foreign;
        try (LocalEnsemble other = LocalEnsemble.found(folder.resolve("other"), 3)) {
            for (int version = 1; version <= 5; version++) {
                commit(other, version, "another");
            }
            foreign = other.folderOf(3);
        }
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            store.stopAll();
            replace(store.folderOf(3), foreign);
            store.start(1, 2, 3);
            assertNoQuorum(store);

            store.stop(3);
            wipe(store.folderOf(3));
            store.start(3);
            assertHolds(store, 1);
        }
    }

    @Test
    void aProcessNeitherReadsLogsFromAnotherClustersStoreNorWritesItsTable() {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1);
                StoreSession ours =
                        new StoreSession(new Config(Map.of("store.members", store.members())), () -> "ours")) {
            commit(store, 1, "theirs");
            await().until(ours::isConnected);

            assertThatThrownBy(() -> new ChainStore(ours).read(1).join()).hasMessageContaining("another cluster's");
            assertThat(new TableWriter(ours).write(Commits.lead(2, 1))).isNotEqualTo(TableWriter.Verdict.COMMITTED);
        }
    }

    @Test
    void anOperatorMayAcceptLessAndThatIsRecorded() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            leaveOnlyMemberOneComplete(store);
            store.start(2, 3);
            Files.createFile(store.folderOf(2).resolve("store/accept-loss"));
            Files.createFile(store.folderOf(3).resolve("store/accept-loss"));
            assertHolds(store, 1);
            assertThat(store.folderOf(2).resolve("store/accept-loss")).doesNotExist();
            assertThat(store.folderOf(2).resolve("store/accepted-losses.txt"))
                    .content()
                    .contains("without members [1]");
        }
    }

    @Test
    void fiveMembersSurviveOneRolledBackAndAnotherAway() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 5)) {
            commit(store, 1);
            copy(store.folderOf(3), folder.resolve("old"));
            store.stop(4, 5);
            commit(store, 2);
            store.stopAll();
            replace(store.folderOf(3), folder.resolve("old"));

            store.start(3, 4, 5);
            assertNoQuorum(store);
            store.start(1);
            assertHolds(store, 2);
        }
    }

    @Test
    void twoRolledBackMembersOfThreeWaitForTheThirdAndCatchUpFromIt() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            saveDisks(store, 2, 3);
            commit(store, 2);
            assertHolds(store, 2);
            store.stopAll();
            rollBack(store, 2, 3);

            store.start(2, 3);
            assertNoQuorum(store);

            store.start(1);
            assertHolds(store, 2);
        }
    }

    @Test
    void twoRolledBackAndTwoLaggingMembersOfFiveGoOnWithoutTheFifth() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 5)) {
            commit(store, 1);
            saveDisks(store, 2, 3);
            store.stop(4, 5);
            commit(store, 2);
            store.stopAll();
            rollBack(store, 2, 3);

            store.start(2, 3, 4, 5);
            store.awaitServing();

            long version = new TableReader(store.connect()).version();
            assertThat(version)
                    .as("a limit of the fault model, which the nodes' marks report")
                    .isEqualTo(1);
        }
    }

    @Test
    void clickHouse91464_anEmptyMemberDoesNotVoteForALaggingOne() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            leaveOnlyMemberOneComplete(store);
            wipe(store.folderOf(2));
            store.start(2, 3);
            assertNoQuorum(store);
            store.start(1);
            assertHolds(store, 2);
        }
    }

    @Test
    void elasticsearch37580_aLeftoverFoundingFlagFoundsNothing() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            store.stopAll();
            wipe(store.folderOf(3));
            IntStream.of(3, 2, 1).forEach(id -> store.start(id, true));
            assertHolds(store, 1);
        }
    }

    @Test
    void aStoreWipedWholeDoesNotFoundItselfAgain() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            store.stopAll();
            for (int id = 1; id <= 3; id++) {
                wipe(store.folderOf(id));
            }
            store.start(1, 2, 3);
            assertNoQuorum(store);
        }
    }

    @Test
    void aRolledBackLeaderCatchesUpFromTheOthers() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            int leader = store.leader();
            copy(store.folderOf(leader), folder.resolve("old"));
            commit(store, 2);
            store.stop(leader);
            replace(store.folderOf(leader), folder.resolve("old"));
            store.start(leader);
            assertHolds(store, 2);
        }
    }

    @Test
    void aDamagedCopyIsSetAsideAndFetchedAgain() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            store.stop(1);
            for (Path file : contents(store.folderOf(1))) {
                if (file.getFileName().toString().startsWith("log.")) {
                    byte[] bytes = Files.readAllBytes(file);
                    bytes[40] ^= 1;
                    Files.write(file, bytes);
                }
            }
            store.start(1);
            assertHolds(store, 1);
            assertThat(store.folderOf(1).resolve("store")).isDirectoryContaining("glob:**/damaged-*");
        }
    }

    /** Joining a leader deletes a member's logs, so it takes a log that fills up for a member to have two. */
    @ParameterizedTest
    @ValueSource(ints = {16, 40})
    void anOlderLogFileThatWasCutShortLeavesNoHole(int keptBytes) throws Exception {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            int follower = store.leader() % 3 + 1;
            commit(store, 1);
            awaitLogged(store, follower);
            StoreCopiesTest.peerOf(store, follower).getTxnFactory().rollLog();
            commit(store, 2);
            awaitLogged(store, follower);
            store.stop(follower);
            List<Path> logs = filesOf(store, follower, "log.");
            assertThat(logs).hasSizeGreaterThan(1);
            // The cut is after the header or in the first transaction. No checksum fails, and the newer log is whole.
            Files.write(logs.get(0), Arrays.copyOf(Files.readAllBytes(logs.get(0)), keptBytes));

            store.start(follower);

            assertThat(store.folderOf(follower).resolve("store")).isDirectoryContaining("glob:**/damaged-*");
            assertHolds(store, 2);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberThatLosesTheSnapshotThatItWasSentCatchesUpAgain(boolean deleted) throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 3)) {
            commit(store, 1);
            int follower = store.leader() % 3 + 1;
            store.stop(follower);
            wipe(store.folderOf(follower));
            store.start(follower);
            store.awaitServing();
            commit(store, 2);
            store.stop(follower);
            for (Path snapshot : filesOf(store, follower, "snapshot.")) {
                if (snapshot.endsWith("snapshot.0")) {
                    continue;
                }
                byte[] bytes = Files.readAllBytes(snapshot);
                bytes[bytes.length / 2] ^= 1;
                Files.write(snapshot, bytes);
                if (deleted) {
                    Files.delete(snapshot);
                }
            }
            store.start(follower);
            assertHolds(store, 2);
        }
    }

    @Test
    void theOnlyMemberGoesBackToAnOlderSnapshotOnlyIfItsLogsHaveNoGap() throws IOException {
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            commit(store, 1);
            store.stopAll();
            store.start(1);
            commit(store, 2);
            store.stopAll();
            damageSnapshotsButTheFirst(store);
            store.start(1);
            assertHolds(store, 2);

            store.stopAll();
            damageSnapshotsButTheFirst(store);
            Path log = filesOf(store, 1, "log.").get(0);
            byte[] bytes = Files.readAllBytes(log);
            // Each transaction here fills one block, and this cuts out the first but for the file's header.
            Files.write(log, Arrays.copyOf(bytes, 16));
            Files.write(log, Arrays.copyOfRange(bytes, 4096, bytes.length), StandardOpenOption.APPEND);
            store.start(1);
            assertThat(store.folderOf(1).resolve("store")).isDirectoryContaining("glob:**/damaged-*");
        }
    }

    /** What a leader leaves that is killed after it has recorded its epoch, and before its followers have. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aFoundingGoesOnAfterOnlyTheLeaderHasRecordedItsEpoch(int leader) throws IOException {
        try (LocalEnsemble store = new LocalEnsemble(folder, 3)) {
            store.start(leader, true);
            store.stopAll();
            for (String name : List.of("currentEpoch", "acceptedEpoch")) {
                Files.writeString(store.folderOf(leader).resolve("store/data/version-2/" + name), "1");
            }
            IntStream.rangeClosed(1, 3).forEach(id -> store.start(id, true));
            store.awaitServing();
            commit(store, 1);
            assertHolds(store, 1);
        }
    }

    private static void awaitLogged(LocalEnsemble store, int follower) {
        await().until(() -> StoreCopiesTest.logged(store, follower) == StoreCopiesTest.logged(store, store.leader()));
    }

    private void saveDisks(LocalEnsemble store, int... members) throws IOException {
        for (int member : members) {
            copy(store.folderOf(member), folder.resolve("old" + member));
        }
    }

    private void rollBack(LocalEnsemble store, int... members) throws IOException {
        for (int member : members) {
            replace(store.folderOf(member), folder.resolve("old" + member));
        }
    }

    private static void damageSnapshotsButTheFirst(LocalEnsemble store) throws IOException {
        for (Path snapshot : filesOf(store, 1, "snapshot.")) {
            if (!snapshot.endsWith("snapshot.0")) {
                Files.write(snapshot, new byte[100]);
            }
        }
    }

    private static List<Path> filesOf(LocalEnsemble store, int member, String prefix) throws IOException {
        return contents(store.folderOf(member).resolve("store/data")).stream()
                .filter(file -> file.getFileName().toString().startsWith(prefix))
                .sorted()
                .toList();
    }

    /** Members 1 and 2 commit version 2 without member 3. Then all stop, and member 2's disk goes back to version 1. */
    private void leaveOnlyMemberOneComplete(LocalEnsemble store) throws IOException {
        commit(store, 1);
        copy(store.folderOf(2), folder.resolve("old"));
        store.stop(3);
        commit(store, 2);
        store.stopAll();
        replace(store.folderOf(2), folder.resolve("old"));
    }
}
