package io.cleave.server.log.builtin.bookie;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.cleave.server.log.builtin.disk.DamageException;
import io.cleave.server.log.builtin.disk.EntryStore;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.cleave.server.log.builtin.wire.Envelope;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RecordCutterTest {
    private static final long LEDGER = 3;
    private static final int RECORD_BYTES = 500;
    private static final int RECORDS = 200;

    private final byte[] payload = new byte[RECORDS * RECORD_BYTES];

    @TempDir
    Path root;

    @BeforeEach
    void fill() {
        new Random(1).nextBytes(payload);
        for (int i = 0; i < RECORDS; i++) {
            ByteBuffer.wrap(payload).putInt(i * RECORD_BYTES, RECORD_BYTES - Integer.BYTES);
        }
    }

    /** Damage elsewhere in the entry would fail any read of all of it. */
    @Test
    void aFirstReadTakesOnlyItsOwnBlocksAndChecksThem() throws Exception {
        try (EntryStore store = open()) {
            ByteBuf entry = entry();
            add(store, Unpooled.wrappedBuffer(entry.retainedSlice(0, 5000), entry.skipBytes(5000)));
            damage(store, 100);

            assertThat(cut(store, 0)).isEqualTo(record(0));
            assertThat(cut(store, RECORDS - 1)).isEqualTo(record(RECORDS - 1));
            assertThatThrownBy(() -> cut(store, 100)).isInstanceOf(DamageException.class);
            assertThat(store.damagedLedgers()).containsExactly(LEDGER);
        }
    }

    @Test
    void aRecordOfKnownSizeComesInOneReadThatTakesLittleElse() throws Exception {
        int size = 40 * RECORD_BYTES;
        ByteBuffer.wrap(payload).putInt(size, size - Integer.BYTES);
        try (EntryStore store = open();
                ReadAheadBuffer visit = store.beginVisit()) {
            add(store, entry());
            damage(store, 90);
            ByteBuf cut = Objects.requireNonNull(
                    new RecordCutter(store, 1 << 20).cut(visit, new EntryKey(LEDGER, 0), null, size, size + size / 2));

            assertThat(ByteBufUtil.getBytes(cut))
                    .isEqualTo(Arrays.copyOfRange(payload, size + Integer.BYTES, 2 * size));
            cut.release();
            EntryStore.Location entry = store.locate(LEDGER, 0).orElseThrow();
            assertThat(visit.holds(entry.file(), entry.offset() + size + RECORD_BYTES, size))
                    .isTrue();
            assertThat(visit.holds(entry.file(), entry.offset(), 1)).isFalse();
            assertThat(visit.holds(entry.file(), entry.offset() + 3 * size, 1)).isFalse();
        }
    }

    @Test
    void aRebuiltIndexHasTheChecksumsToo() throws Exception {
        try (EntryStore store = open()) {
            add(store, entry());
        }
        MoreFiles.deleteRecursively(root.resolve("index"), RecursiveDeleteOption.ALLOW_INSECURE);
        try (EntryStore store = open()) {
            for (int i = 0; i < RECORDS; i++) {
                assertThat(cut(store, i)).isEqualTo(record(i));
            }
            damage(store, 100);
            assertThat(cut(store, 0)).isEqualTo(record(0));
        }
    }

    @Test
    void nothingIsServedOfAnEntryThatWasDamagedOnItsWayToTheDisk() throws Exception {
        try (EntryStore store = open()) {
            ByteBuf entry = entry();
            add(store, entry.setByte(300, ~entry.getByte(300)));

            assertThatThrownBy(() -> cut(store, 0)).hasMessageContaining("before it was stored");
        }
    }

    private EntryStore open() throws IOException {
        return EntryStore.open(root, UnpooledByteBufAllocator.DEFAULT, 1 << 20);
    }

    private ByteBuf entry() {
        return Envelope.stored(LEDGER).wrapFlat(0, Unpooled.wrappedBuffer(payload));
    }

    private byte[] record(int number) {
        return Arrays.copyOfRange(payload, number * RECORD_BYTES + Integer.BYTES, (number + 1) * RECORD_BYTES);
    }

    private static void add(EntryStore store, ByteBuf entry) throws InterruptedException {
        assertThat(store.offer(entry, () -> {}) && store.awaitStored(1)).isTrue();
        entry.release();
    }

    private static void damage(EntryStore store, int record) throws IOException {
        EntryStore.Location entry = store.locate(LEDGER, 0).orElseThrow();
        try (RandomAccessFile file = new RandomAccessFile(entry.file().toFile(), "rw")) {
            file.seek(entry.offset() + (long) record * RECORD_BYTES + RECORD_BYTES / 2);
            file.writeLong(0);
            file.getFD().sync();
        }
    }

    private static byte[] cut(EntryStore store, int record) throws IOException {
        try (ReadAheadBuffer visit = store.beginVisit()) {
            ByteBuf cut = Objects.requireNonNull(new RecordCutter(store, 1 << 20)
                    .cut(visit, new EntryKey(LEDGER, 0), null, record * RECORD_BYTES, 0));
            byte[] bytes = ByteBufUtil.getBytes(cut);
            cut.release();
            return bytes;
        }
    }
}
