package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.server.log.builtin.disk.io.Access;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import org.apache.commons.io.FileUtils;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store vouches for. Entries 0 to 9 lie in one file, and 10 to 19 in a later one. */
class FileCheckerTest {
    private static final long LEDGER = 7;

    @TempDir
    Path root;

    private EntryStore store;

    @BeforeEach
    void fill() throws Exception {
        open();
        save(0, 10);
        store.beginAnotherFile();
        save(10, 20);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void aGapCountsUntilItIsFilledWhateverFollowsIt() throws Exception {
        save(25, 30);
        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(20);
        assertThat(store.firstMissing(LEDGER, 26)).isEqualTo(30);
        assertThat(store.firstMissing(LEDGER + 1, 3)).isEqualTo(3);

        save(20, 25);

        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(30);
    }

    @Test
    void aForgottenLedgerIsVouchedForNoLonger() throws Exception {
        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(20);

        store.forget(LEDGER);

        assertThat(store.firstMissing(LEDGER, 0)).isZero();
    }

    /** The damage is hidden from the file system, so only reading the file could have shown it. */
    @Test
    void aRestartReadsNoFileThatIsUnchangedButOneBadReadHasTheWholeFileRead() throws Exception {
        Path file = fileOf(0);
        FileTime written = Files.getLastModifiedTime(file);
        damage(3);
        damage(6);
        Files.setLastModifiedTime(file, written);
        close();
        open();
        assertThat(firstMissingOnceChecked()).isEqualTo(20);

        assertThatThrownBy(() -> store.read(LEDGER, 6)).isInstanceOf(DamageException.class);

        assertThat(firstMissingOnceChecked()).isEqualTo(3);
    }

    @Test
    void aFileThatChangedWhileTheStoreWasClosedIsReadBeforeAnythingInItIsVouchedFor() throws Exception {
        damage(13);
        Path file = fileOf(13);
        close();
        Files.setLastModifiedTime(file, FileTime.fromMillis(0));
        open();

        assertThatThrownBy(() -> store.firstMissing(LEDGER, 0)).hasMessageContaining("still checking");
        assertThat(firstMissingOnceChecked()).isEqualTo(13);
        assertThat(store.damagedLedgers()).containsOnly(LEDGER);
    }

    @Test
    void damageIsRememberedAcrossARestartAndUntilALaterCopyReplacesIt() throws Exception {
        try (FileChannel file = FileChannel.open(fileOf(0), StandardOpenOption.WRITE)) {
            file.truncate(offsetOf(8));
        }
        assertThat(firstMissingOnceChecked()).isEqualTo(8);
        close();
        open();
        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(8);

        save(8, 10);

        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(20);
        assertThat(store.damagedLedgers()).isEmpty();
    }

    /** A visit keeps its file open for cached reads, so the file that is replaced stands in for the page cache. */
    @Test
    void damageThatOnlyTheDiskHasIsFoundAndNoLongerHiddenByTheCache() throws Exception {
        Path file = fileOf(0);
        assumeTrue(Access.bestIn(root) == Access.DIRECT);
        try (ReadAheadBuffer visit = store.beginVisit()) {
            store.read(visit, LEDGER, 0).orElseThrow().release();
            Files.move(Files.copy(file, root.resolve("copy")), file, StandardCopyOption.REPLACE_EXISTING);
            damage(3);
            damage(6);
            store.read(visit, LEDGER, 6).orElseThrow().release();

            assertThat(store.isOnDevice(LEDGER, 2)).isTrue();
            assertThat(store.isOnDevice(LEDGER, 3)).isFalse();

            assertThatThrownBy(() -> store.read(visit, LEDGER, 3)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void aHoleShowsInAnIndexThatWasMadeAgain() throws Exception {
        damage(4);
        close();
        FileUtils.deleteDirectory(root.resolve("index").toFile());
        open();

        assertThat(store.firstMissing(LEDGER, 0)).isEqualTo(4);
    }

    @Test
    void whenTheFileBeingWrittenIsDeletedAnotherIsBegun() throws Exception {
        Files.delete(fileOf(10));
        assertThat(firstMissingOnceChecked()).isEqualTo(10);

        save(10, 20);

        assertThat(firstMissingOnceChecked()).isEqualTo(20);
    }

    @Test
    void aFileThatWasCutShortWhileItWasBeingWrittenIsNotTrustedOnceFinished() throws Exception {
        try (FileChannel file = FileChannel.open(fileOf(10), StandardOpenOption.WRITE)) {
            file.truncate(offsetOf(15));
        }
        close();
        open();

        assertThat(firstMissingOnceChecked()).isEqualTo(15);
    }

    @Test
    void aFileThatWasCutShortIsNotTrustedThoughTheNextWriteWouldMakeItLongAgain() throws Exception {
        try (FileChannel file = FileChannel.open(fileOf(10), StandardOpenOption.WRITE)) {
            file.truncate(offsetOf(15));
        }
        save(20, 21);
        close();
        open();

        assertThat(firstMissingOnceChecked()).isEqualTo(15);
        assertThat(store.firstMissing(LEDGER, 20)).isEqualTo(21);
    }

    @Test
    void aQuietStoreNoticesThatTheFileBeingWrittenWasOverwritten() throws Exception {
        damage(13);
        Files.setLastModifiedTime(fileOf(13), FileTime.fromMillis(0));

        assertThat(firstMissingOnceChecked()).isEqualTo(13);
    }

    /** The file's time is put back, as the node's own write does to an overwrite that falls within it. */
    @Test
    void anOverwriteThatFallsWithinTheNodesOwnWriteIsNoticed() throws Exception {
        FileTime written = Files.getLastModifiedTime(fileOf(13));
        damage(13);
        Files.setLastModifiedTime(fileOf(13), written);
        store.beginAnotherFile();

        assertThat(firstMissingOnceChecked()).as("until it is read back").isEqualTo(20);
        for (int entry = 0; entry < 20; entry++) {
            store.checker().readBack(1);
        }

        assertThat(firstMissingOnceChecked()).isEqualTo(13);
    }

    @Test
    void aFileThatExpiresWhileItIsReadBackIsNotTakenForDamaged() throws Exception {
        store.checker().readBack(1);
        store.forgetBelow(LEDGER, 10);
        store.delete(store.fileSizes().keySet().iterator().next());

        store.checker().readBack(Long.MAX_VALUE);

        assertThat(store.firstMissing(LEDGER, 10)).isEqualTo(20);
        assertThat(store.damagedLedgers()).isEmpty();
    }

    @Test
    void aCrashAfterAnExpiredFileWasDeletedIsNotTakenForDamage(@TempDir Path afterCrash) throws Exception {
        close();
        open();
        FileId expired = store.fileSizes().keySet().iterator().next();
        store.forgetBelow(LEDGER, 10);
        store.delete(expired);

        FileUtils.copyDirectory(root.toFile(), afterCrash.toFile());
        close();
        store = EntryStore.open(afterCrash, UnpooledByteBufAllocator.DEFAULT, 1 << 20);
        store.checker().readUncheckedFiles();

        assertThat(store.damagedLedgers()).isEmpty();
    }

    /** A folder in the file's place makes reads fail as a bad sector does, with no sign of what is wrong. */
    @Test
    void aReadThatTheDiskRefusesCountsAsDamage() throws Exception {
        Path file = fileOf(3);
        Files.delete(file);
        Files.createDirectory(file);

        assertThatThrownBy(() -> store.read(LEDGER, 3)).isInstanceOf(IOException.class);

        assertThat(store.damagedLedgers()).containsExactly(LEDGER);
    }

    /** A link to itself fails as a damaged inode does: with another error than that there is no such file. */
    @Test
    void aFileThatCannotBeLookedAtCountsAsLostAndHoldsUpNoOther() throws Exception {
        Path file = fileOf(3);
        store.beginAnotherFile();
        assertThat(firstMissingOnceChecked()).isEqualTo(20);
        Path aside = Files.move(file, root.resolve("aside"));
        Files.createSymbolicLink(file, file);

        assertThat(firstMissingOnceChecked()).isZero();
        assertThat(store.damagedLedgers()).containsExactly(LEDGER);
        assertThat(store.fileSizes()).hasSize(2);
        assertThat(store.filesUntouchedFor(Duration.ZERO)).hasSize(1);

        Files.delete(file);
        Files.move(aside, file);
        assertThat(firstMissingOnceChecked()).isEqualTo(20);
    }

    private void open() throws IOException {
        store = EntryStore.open(root, UnpooledByteBufAllocator.DEFAULT, 1 << 20);
    }

    private long firstMissingOnceChecked() throws IOException, InterruptedException {
        store.checker().findChangedFiles();
        store.checker().readUncheckedFiles();
        store.checker().countFinishedFiles();
        return store.firstMissing(LEDGER, 0);
    }

    private void save(long from, long upTo) throws InterruptedException {
        for (long id = from; id < upTo; id++) {
            assertThat(store.offer(Unpooled.copyLong(LEDGER, id, -1), () -> {})).isTrue();
        }
        while (!store.awaitStored(store.accepted())) {
            assertThat(store.isRunning()).isTrue();
        }
    }

    private void damage(long id) throws IOException {
        try (FileChannel file = FileChannel.open(fileOf(id), StandardOpenOption.WRITE)) {
            file.write(ByteBuffer.allocate(1), offsetOf(id) + Frames.MIN_ENTRY_BYTES);
        }
    }

    private Path fileOf(long id) throws IOException {
        return store.locate(LEDGER, id).orElseThrow().file();
    }

    private long offsetOf(long id) throws IOException {
        return store.locate(LEDGER, id).orElseThrow().offset();
    }
}
