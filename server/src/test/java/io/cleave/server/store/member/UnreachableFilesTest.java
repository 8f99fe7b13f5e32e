package io.cleave.server.store.member;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.core.ring.Address;
import io.cleave.server.store.LocalEnsemble;
import io.cleave.server.store.Successor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.zookeeper.ZooDefs;
import org.apache.zookeeper.server.Request;
import org.apache.zookeeper.txn.SetDataTxn;
import org.apache.zookeeper.txn.TxnHeader;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A member's files are sound, but for a while it can't get at them, as when it has no file handles left. */
class UnreachableFilesTest {
    /** Not even root may open it for reading. */
    private static final Path UNOPENABLE = Path.of("/proc/sys/vm/drop_caches");

    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(strings = {"log.*", "snapshot.*", "acceptedEpoch"})
    void aFileThatCannotBeOpenedStopsTheStartAndCostsNothing(String name) throws Exception {
        assumeTrue(Files.isRegularFile(UNOPENABLE) && !Files.isReadable(UNOPENABLE));
        try (LocalEnsemble store = LocalEnsemble.found(folder, 1)) {
            store.connect().current().setData("/", new byte[] {7}, -1);
            store.stopAll();
            Path file;
            try (DirectoryStream<Path> files =
                    Files.newDirectoryStream(store.folderOf(1).resolve("store/data/version-2"), name)) {
                file = files.iterator().next();
            }
            Path away = Files.move(file, folder.resolve("away"));
            Files.createSymbolicLink(file, UNOPENABLE);

            assertThatThrownBy(() -> store.start(1))
                    .isInstanceOf(UncheckedIOException.class)
                    .hasMessageContaining(file.toString());

            Files.delete(file);
            Files.move(away, file);
            store.start(1);
            assertThat(store.connect().current().getData("/", false, null)).containsExactly(7);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aMemberWhoseReplayFoundNoLogLoadsItAgainOrKnowsThatItHasGoneBack(boolean isLogBack) throws IOException {
        MemberDisk disk = new MemberDisk(folder);
        MemberFiles files = disk.open(true);
        files.save(new CheckedTree(), new ConcurrentHashMap<>(), true);
        MemberDatabase database = new MemberDatabase(files, disk, () -> new byte[0]);
        database.loadDataBase();
        TxnHeader acknowledged = new TxnHeader(1, 1, 1, 1, ZooDefs.OpCode.setData);
        database.append(new Request(acknowledged, new SetDataTxn("/", new byte[0], 1), null));
        database.commit();
        Path log = files.getDataLogDir().toPath().resolve("log.1");
        Path away = Files.move(log, folder.resolve("away"));
        assertThat(database.fastForwardDataBase()).isZero();
        if (isLogBack) {
            Files.move(away, log);
        }

        assertThat(database.needsReloading()).isTrue();
        database.clear();
        database.loadDataBase();

        assertThat(database.needsReloading()).isEqualTo(!isLogBack);
        assertThat(database.hasGoneBack()).isEqualTo(!isLogBack);
        assertThat(database.lastHeld()).isEqualTo(isLogBack ? 1 : 0);
        files.close();
    }

    @Test
    void aMemberDoesNotSayThatItKnowsOfASuccessorWhichItCouldNotSave() throws IOException {
        Address address = new Address("127.0.0.1", 1);
        Ensemble ensemble = new Ensemble(List.of(address), 1, Optional.empty(), "/cleave");
        MemberIdentity identity = new MemberIdentity(ensemble, new RecordFile(folder));
        identity.join("store");
        List<Successor> heard = List.of(new Successor(1, address, 1, 1));
        Path obstacle = Files.createDirectories(folder.resolve("member.new/obstacle"));

        assertThatIOException().isThrownBy(() -> identity.setSuccessors(heard));

        assertThat(identity.successors()).isEmpty();
        Files.delete(obstacle);
        identity.setSuccessors(heard);
        assertThat(identity.successors()).isEqualTo(heard);
        assertThat(new MemberIdentity(ensemble, new RecordFile(folder)).successors())
                .isEqualTo(heard);
    }
}
