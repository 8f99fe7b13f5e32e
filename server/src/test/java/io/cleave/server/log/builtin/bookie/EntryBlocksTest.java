package io.cleave.server.log.builtin.bookie;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.server.log.builtin.disk.BlockSums;
import io.cleave.server.log.builtin.disk.ReadAheadBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryBlocksTest {
    private static final int OFFSET = 7;

    @TempDir
    Path folder;

    @Test
    void recordsAreReadAcrossBlockBordersAndNeverFromADamagedBlock() throws IOException {
        byte[] file = new byte[OFFSET + 20_000];
        new Random(1).nextBytes(file);
        Map<Integer, Integer> lengthsAt = Map.of(0, 100, 4087, 9_000, 19_990, 6);
        lengthsAt.forEach((position, length) -> ByteBuffer.wrap(file).putInt(OFFSET + position, length));
        Path path = Files.write(folder.resolve("0.log"), file);
        EntryBlocks blocks = new EntryBlocks(
                new EntryBlocks.Place(path, OFFSET, 20_000),
                BlockSums.of(Unpooled.wrappedBuffer(file, OFFSET, 20_000), OFFSET));

        for (Map.Entry<Integer, Integer> record : lengthsAt.entrySet()) {
            int from = OFFSET + record.getKey() + Integer.BYTES;
            assertThat(ByteBufUtil.getBytes(read(blocks, record.getKey())))
                    .isEqualTo(Arrays.copyOfRange(file, from, from + record.getValue()));
        }
        assertThatThrownBy(() -> read(blocks, 19_998)).hasMessageContaining("no record");

        file[OFFSET + 10_000]++;
        Files.write(path, file);
        assertThatThrownBy(() -> read(blocks, 4087)).hasMessageContaining("has changed");
    }

    @Test
    void whatIsRememberedOfSmallEntriesIsNotUndercounted() {
        ByteBuf payload = Unpooled.wrappedBuffer(new byte[100]);
        long before = liveHeapBytes();
        List<EntryBlocks> remembered = IntStream.range(0, 100_000)
                .mapToObj(i -> new EntryBlocks(
                        new EntryBlocks.Place(folder.resolve("d".repeat(200) + i), 0, 100), BlockSums.of(payload, 0)))
                .toList();
        long counted = remembered.stream().mapToLong(EntryBlocks::heapBytes).sum();

        assertThat(liveHeapBytes() - before).isLessThan(counted);
        assertThat(remembered).isNotEmpty();
    }

    private static long liveHeapBytes() {
        System.gc();
        return Runtime.getRuntime().totalMemory() - Runtime.getRuntime().freeMemory();
    }

    private static ByteBuf read(EntryBlocks blocks, int position) throws IOException {
        try (ReadAheadBuffer readAhead = new ReadAheadBuffer(ByteBufAllocator.DEFAULT)) {
            return blocks.readRecord(readAhead, position);
        }
    }
}
