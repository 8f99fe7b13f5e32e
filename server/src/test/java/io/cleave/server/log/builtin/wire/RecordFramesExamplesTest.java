package io.cleave.server.log.builtin.wire;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.core.Examples;
import io.cleave.core.bytes.MalformedException;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Pins what passes on a link for bulk reads. */
class RecordFramesExamplesTest {
    private static final String FILE = "bulk-reads.txt";
    private static final ByteBufAllocator MEMORY = ByteBufAllocator.DEFAULT;
    private static final RecordOrder ORDER =
            new RecordOrder(new long[] {5, 6}, new long[] {EntryIds.record(1, 2), EntryIds.record(3, 4)}, 1, 300);

    @Test
    void theBytesAreThoseCheckedInAndEveryVersionIsRead() throws IOException {
        new Examples(FILE)
                .add("ready", bytesOf(RecordFrames.ready(MEMORY)))
                .add("order", bytesOf(RecordFrames.of(MEMORY, 7, ORDER)))
                .add("more", answer(null))
                .add("enough", answer(RecordOrder.End.ENOUGH))
                .add("lacking", answer(RecordOrder.End.LACKING))
                .add("unavailable", answer(RecordOrder.End.UNAVAILABLE))
                .check();

        for (Path version : Examples.everyVersionOf(FILE)) {
            ByteBuf frame = Unpooled.wrappedBuffer(Examples.readBytes(version).get("order"));
            assertThat(RecordFrames.check(frame).asOrder())
                    .usingRecursiveComparison()
                    .isEqualTo(ORDER);
        }
    }

    @Test
    void damageToAnyByteAfterTheLengthIsNoticed() {
        for (int at = Integer.BYTES; at < answer(null).length; at++) {
            byte[] frame = answer(null);
            frame[at]++;
            assertThatThrownBy(() -> RecordFrames.check(Unpooled.wrappedBuffer(frame)))
                    .isInstanceOf(MalformedException.class);
        }
    }

    private static byte[] answer(RecordOrder.@Nullable End end) {
        ByteBuf frame = RecordFrames.begin(MEMORY, 7, 100);
        RecordFrames.add(frame, ByteBuffer.wrap(new byte[] {1, 2, 3}));
        return bytesOf(RecordFrames.sealAnswer(frame, end));
    }

    private static byte[] bytesOf(ByteBuf frame) {
        byte[] bytes = ByteBufUtil.getBytes(frame);
        frame.release();
        return bytes;
    }
}
