package io.cleave.server.log.builtin.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.Unpooled;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.commons.io.FileUtils;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a store has after crashes, torn writes and damage, all made by hand in its real files. */
class EntryStoreTest {
    private static final long LEDGER = 7;

    @TempDir
    Path root;

    /** Pooled, as a bookie's is, but with no caches for threads, which would look like leaks. */
    private final PooledByteBufAllocator allocator = new PooledByteBufAllocator(true, 0, 1, 8192, 9, 0, 0, false);

    private EntryStore store;

    @BeforeEach
    void open() throws IOException {
        store = EntryStore.open(root, allocator, 1 << 20);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
        assertThat(allocator.metric().directArenas().get(0).numActiveAllocations())
                .isZero();
    }

    @Test
    void entriesAreFoundByLedgerAndIdAcrossFilesAndRestarts() throws Exception {
        save(entry(LEDGER, 1, 100), entry(LEDGER + 1, 0, 3 << 20), entry(LEDGER, 9, 16));
        store.beginAnotherFile();
        save(entry(LEDGER, 2, 5_000));
        close();
        open();

        assertThat(read(LEDGER + 1, 0)).isEqualTo(entry(LEDGER + 1, 0, 3 << 20));
        assertThat(store.read(LEDGER, 0)).isEmpty();
        assertThat(bytes(store.readLast(LEDGER, 8))).isEqualTo(entry(LEDGER, 2, 5_000));
        assertThat(store.readLast(LEDGER + 2, 8)).isEmpty();
        assertThat(store.ledgers()).containsOnly(LEDGER, LEDGER + 1);
        assertThat(store.filesUntouchedFor(Duration.ZERO).values())
                .containsExactly(Set.of(LEDGER, LEDGER + 1), Set.of(LEDGER));
    }

    @Test
    void entriesOfAnySizeAreReadAloneInAVisitAndAfterAScan() throws Exception {
        int[] lengths = new Random(2)
                .ints(150, 4, 19)
                .map(bits -> (1 << bits) + bits % 3 * 1_001)
                .toArray();
        for (int id = 0; id < lengths.length; id++) {
            save(entry(LEDGER, id, lengths[id]));
            assertThat(read(LEDGER, id)).isEqualTo(entry(LEDGER, id, lengths[id]));
        }
        loseIndex();
        open();

        try (ReadAheadBuffer readAhead = store.beginVisit()) {
            for (int id = 0; id < lengths.length; id++) {
                assertThat(bytes(store.read(readAhead, LEDGER, id))).isEqualTo(entry(LEDGER, id, lengths[id]));
            }
        }
    }

    @Test
    void aVisitFindsAnEntryThatWasWrittenAfterItHadReadAhead() throws Exception {
        save(entry(LEDGER, 0, 10_000), entry(LEDGER, 1, 10_000));
        try (ReadAheadBuffer readAhead = store.beginVisit()) {
            bytes(store.read(readAhead, LEDGER, 0));
            bytes(store.read(readAhead, LEDGER, 1));
            save(entry(LEDGER, 2, 10_000));

            assertThat(bytes(store.read(readAhead, LEDGER, 2))).isEqualTo(entry(LEDGER, 2, 10_000));
        }
    }

    @Test
    void aLargeEntryThatItsFileHasLostTheEndOfIsDamage() throws Exception {
        save(entry(LEDGER, 0, 10_000), entry(LEDGER, 1, 20_000));
        for (int left : new int[] {19_000, 4_096, 1, 0}) {
            try (RandomAccessFile file = new RandomAccessFile(fileOf(0).toFile(), "rw")) {
                file.setLength(frameOf(1) + left);
            }

            assertThat(read(LEDGER, 0)).isEqualTo(entry(LEDGER, 0, 10_000));
            assertThatThrownBy(() -> store.read(LEDGER, 1)).isInstanceOf(DamageException.class);
        }
    }

    @Test
    void anIndexThatACrashLeftBehindCatchesUp() throws Exception {
        save(entry(LEDGER, 0, 100));
        close();
        FileUtils.copyDirectory(
                root.resolve("index").toFile(), root.resolve("old").toFile());
        open();
        save(entry(LEDGER, 1, 100));
        store.beginAnotherFile();
        save(entry(LEDGER, 2, 100));
        loseIndex();
        Files.move(root.resolve("old"), root.resolve("index"));
        open();

        for (int id = 0; id < 3; id++) {
            assertThat(read(LEDGER, id)).isEqualTo(entry(LEDGER, id, 100));
        }
    }

    @Test
    void aScanGoesOnFromAMarkInTheMiddleOfAFile() throws Exception {
        save(entry(LEDGER, 0, 100), entry(LEDGER, 1, 100), entry(LEDGER + 1, 2, 100));
        loseIndex();
        FileId file = EntryFiles.list(root.resolve("entries")).get(0);
        try (Index index = new Index(root.resolve("index"))) {
            index.add(List.of(new FileLocation(LEDGER, 0, file, 0, 100, null)));
            index.moveMark();
        }
        open();

        assertThat(read(LEDGER, 1)).isEqualTo(entry(LEDGER, 1, 100));
        assertThat(store.filesUntouchedFor(Duration.ZERO)).isEqualTo(Map.of(file, Set.of(LEDGER, LEDGER + 1)));
    }

    /** A power loss may keep any of an unsynced write's sectors, and the file's length may be the old or the new. */
    @Test
    void aTornWriteCostsNothingThatWasSyncedNotEvenWhenItWasASecondCopy() throws Exception {
        save(entry(LEDGER, 0, 700), entry(LEDGER, 1, 700));
        save(entry(LEDGER, 2, 2_000), entry(LEDGER, 1, 700), entry(LEDGER, 3, 900));
        int synced = frameOf(2);
        int end = frameOf(3) + Frames.HEADER_BYTES + 900;
        Path file = fileOf(0);
        byte[] whole = Files.readAllBytes(file);
        Random random = new Random(1);

        for (int round = 0; round < 25; round++) {
            loseIndex();
            byte[] torn = Arrays.copyOf(whole, random.nextBoolean() ? whole.length : random.nextInt(synced, end));
            for (int sector = synced / 512 * 512; sector < Math.min(end, torn.length); sector += 512) {
                if (random.nextInt(4) == 0) {
                    Arrays.fill(torn, Math.max(synced, sector), Math.min(torn.length, sector + 512), (byte) 0);
                }
            }
            Files.write(file, torn);
            open();

            assertThat(read(LEDGER, 0)).isEqualTo(entry(LEDGER, 0, 700));
            assertThat(read(LEDGER, 1)).isEqualTo(entry(LEDGER, 1, 700));
            assertThat(read(LEDGER, 2)).isIn(new byte[0], entry(LEDGER, 2, 2_000));
            assertThat(read(LEDGER, 3)).isIn(new byte[0], entry(LEDGER, 3, 900));
        }
    }

    @Test
    void damageToAnyByteOfAHeaderCostsOneEntryAndIsNeverServed() throws Exception {
        save(entry(LEDGER, 0, 100), entry(LEDGER, 1, 40_000), entry(LEDGER, 2, 100));
        Path file = fileOf(1);
        int frame = frameOf(1);

        for (int at = frame; at <= frame + Frames.HEADER_BYTES + Frames.MIN_ENTRY_BYTES; at++) {
            flip(file, at);
            if (at == frame) {
                assertThatThrownBy(() -> store.read(LEDGER, 1)).isInstanceOf(DamageException.class);
            }
            loseIndex();
            open();
            assertThat(store.read(LEDGER, 1)).isEmpty();
            assertThat(store.ledgers()).containsOnly(LEDGER);
            assertThat(read(LEDGER, 2)).isEqualTo(entry(LEDGER, 2, 100));
            flip(file, at);
        }
    }

    @Test
    void aFrameOfAnotherFileIsNoFrameWhetherInARecordOrInAStaleBlock() throws Exception {
        save(entry(LEDGER + 1, 5, 100));
        Path other = store.locate(LEDGER + 1, 5).orElseThrow().file();
        byte[] foreign = Arrays.copyOf(Files.readAllBytes(other), Frames.HEADER_BYTES + 100);
        store.beginAnotherFile();
        save(ByteBuffer.wrap(entry(LEDGER, 0, 500)).put(50, foreign).array());
        Path file = fileOf(0);
        loseIndex();
        Files.delete(other);
        flip(file, 0);
        Files.write(file, foreign, StandardOpenOption.APPEND);
        open();

        assertThat(store.ledgers()).isEmpty();
    }

    @Test
    void aLaterCopyReplacesADamagedOne() throws Exception {
        save(entry(LEDGER, 0, 100));
        flip(fileOf(0), 60);
        save(entry(LEDGER, 0, 100));

        assertThat(read(LEDGER, 0)).isEqualTo(entry(LEDGER, 0, 100));
    }

    @Test
    void aLostFileIsDamageAndItsNumberIsNotUsedAgain() throws Exception {
        save(entry(LEDGER, 0, 100));
        Path file = fileOf(0);
        close();
        Files.delete(file);
        FileUtils.copyDirectory(
                root.resolve("index").toFile(), root.resolve("old").toFile());
        open();
        save(entry(LEDGER, 1, 100));
        loseIndex();
        Files.move(root.resolve("old"), root.resolve("index"));
        open();

        assertThatThrownBy(() -> store.read(LEDGER, 0)).isInstanceOf(DamageException.class);
        assertThat(read(LEDGER, 1)).isEqualTo(entry(LEDGER, 1, 100));
    }

    @Test
    void aDamagedIndexIsMadeAgain() throws Exception {
        save(IntStream.range(0, 2_000).mapToObj(id -> entry(LEDGER, id, 16)).toArray(byte[][]::new));
        close();
        Collection<File> tables = FileUtils.listFiles(root.resolve("index").toFile(), new String[] {"sst"}, false);
        assertThat(tables).isNotEmpty();
        for (File table : tables) {
            flip(table.toPath(), table.length() / 2);
        }
        open();

        for (int id = 0; id < 2_000; id++) {
            assertThat(read(LEDGER, id)).isEqualTo(entry(LEDGER, id, 16));
        }
    }

    /** A large index isn't checked at a start, which goes by the mark that a read has left. */
    @Test
    void anIndexThatWasMarkedAsDamagedIsMadeAgainThoughItLooksSound() throws Exception {
        save(entry(LEDGER, 0, 100));
        store.forget(LEDGER);
        Path marker = Files.createFile(root.resolve("index/DAMAGED"));
        close();
        open();

        assertThat(read(LEDGER, 0)).isEqualTo(entry(LEDGER, 0, 100));
        assertThat(marker).doesNotExist();
    }

    @Test
    void aFileGrowsOldAlthoughTheClockWasSetBack() throws Exception {
        save(entry(LEDGER, 0, 100));
        store.beginAnotherFile();
        Files.setLastModifiedTime(fileOf(0), FileTime.from(Instant.now().plus(Duration.ofDays(365))));

        assertThat(store.filesUntouchedFor(Duration.ZERO)).hasSize(1);
        assertThat(store.filesUntouchedFor(Duration.ofHours(1))).isEmpty();
        Awaitility.await()
                .until(() -> store.filesUntouchedFor(Duration.ofMillis(200)).size() == 1);
    }

    @Test
    void theFileBeingWrittenIsNeverOfferedForDeletion() throws Exception {
        save(entry(LEDGER, 0, 100));
        assertThat(store.filesUntouchedFor(Duration.ZERO)).isEmpty();
        store.beginAnotherFile();
        assertThat(store.filesUntouchedFor(Duration.ZERO)).hasSize(1);
        Path first = fileOf(0);
        save(entry(LEDGER + 1, 0, 100));
        assertThat(store.filesUntouchedFor(Duration.ofHours(1))).isEmpty();

        store.forget(LEDGER);
        for (FileId file : store.filesUntouchedFor(Duration.ZERO).keySet()) {
            store.delete(file);
        }

        assertThat(first).doesNotExist();
        assertThat(store.ledgers()).containsOnly(LEDGER + 1);
        assertThat(read(LEDGER + 1, 0)).isEqualTo(entry(LEDGER + 1, 0, 100));
    }

    @Test
    void afterAFailedWriteNothingIsAcknowledgedOrAccepted() throws Exception {
        Files.delete(root.resolve("entries"));
        CompletableFuture<Boolean> stored = new CompletableFuture<>();
        ByteBuf entry = Unpooled.wrappedBuffer(entry(LEDGER, 0, 100));

        assertThat(store.offer(entry, () -> stored.complete(true))).isTrue();

        Awaitility.await().until(() -> !store.isRunning());
        assertThat(store.awaitStored(1)).isFalse();
        assertThat(store.offer(entry, () -> stored.complete(true))).isFalse();
        assertThat(stored).isNotDone();
        assertThat(entry.refCnt()).isOne();
    }

    private void save(byte[]... entries) throws InterruptedException {
        for (byte[] entry : entries) {
            Awaitility.await()
                    .pollDelay(Duration.ZERO)
                    .pollInSameThread()
                    .atMost(Duration.ofMinutes(1))
                    .until(() -> store.offer(Unpooled.wrappedBuffer(entry), () -> {}));
        }
        while (!store.awaitStored(store.accepted())) {
            assertThat(store.isRunning()).isTrue();
        }
    }

    private void loseIndex() throws IOException {
        close();
        FileUtils.deleteDirectory(root.resolve("index").toFile());
    }

    /** Empty if it is absent. */
    private byte[] read(long ledgerId, long id) throws IOException {
        return bytes(store.read(ledgerId, id));
    }

    private Path fileOf(long id) throws IOException {
        return store.locate(LEDGER, id).orElseThrow().file();
    }

    private int frameOf(long id) throws IOException {
        return (int) store.locate(LEDGER, id).orElseThrow().offset() - Frames.HEADER_BYTES;
    }

    private static byte[] bytes(Optional<ByteBuf> entry) {
        byte[] bytes = ByteBufUtil.getBytes(entry.orElse(Unpooled.EMPTY_BUFFER));
        entry.ifPresent(ByteBuf::release);
        return bytes;
    }

    private static byte[] entry(long ledgerId, long id, int length) {
        byte[] bytes = new byte[length];
        new Random(id).nextBytes(bytes);
        return ByteBuffer.wrap(bytes).putLong(ledgerId).putLong(id).array();
    }

    private static void flip(Path path, long at) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            file.seek(at);
            int flipped = ~file.read();
            file.seek(at);
            file.write(flipped);
        }
    }
}
