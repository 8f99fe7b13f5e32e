package io.cleave.server.peer;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What a process keeps of the messages that are arriving. */
class BacklogTest {
    private static final int QUARTER = (int) Backlog.MAX_BYTES / 4;

    private long nanos;
    private final Backlog backlog = new Backlog(() -> nanos);

    @Test
    void framesMayBeCutAnywhere() {
        EmbeddedChannel channel = connection();
        for (byte each : new byte[] {0, 0, 0, 2, 7, 8, 0, 0, 0, 0, 0, 0, 0, 1, 9}) {
            channel.writeInbound(Unpooled.wrappedBuffer(new byte[] {each}));
        }

        assertThat(channel.inboundMessages()).containsExactly(new byte[] {7, 8}, new byte[0], new byte[] {9});
    }

    @Test
    void aLargeMessageWithoutRoomIsSkippedAndASmallOneAfterItArrives() {
        List<EmbeddedChannel> slow = fill();
        EmbeddedChannel late = connection();

        send(late, QUARTER);
        send(late, 100);

        assertThat(late.inboundMessages()).containsExactly((Object) new byte[100]);
        assertThat(slow).allMatch(EmbeddedChannel::isOpen);
    }

    @Test
    void theConnectionThatHasStoodStillForLongestMakesRoom() {
        List<EmbeddedChannel> slow = fill();
        slow.get(0).writeInbound(Unpooled.wrappedBuffer(new byte[1]));
        nanos += Backlog.STALLED_NANOS;
        EmbeddedChannel late = connection();

        send(late, QUARTER);

        assertThat(late.inboundMessages()).hasSize(1);
        assertThat(slow).map(EmbeddedChannel::isOpen).containsExactly(true, false, true, true);
    }

    @Test
    void aClosedConnectionLeavesItsRoom() {
        fill().get(2).close();

        assertThat(backlog.hasRoomFor(QUARTER)).isTrue();
        assertThat(backlog.hasRoomFor(QUARTER + 1)).isFalse();
    }

    private List<EmbeddedChannel> fill() {
        List<EmbeddedChannel> slow = Stream.generate(this::connection).limit(4).toList();
        slow.forEach(channel -> channel.writeInbound(Unpooled.copyInt(QUARTER)));
        return slow;
    }

    private static void send(EmbeddedChannel channel, int bytes) {
        channel.writeInbound(Transport.partOfFrame(new byte[bytes], 0, bytes));
    }

    private EmbeddedChannel connection() {
        EmbeddedChannel channel = new EmbeddedChannel();
        channel.pipeline().addLast(new FrameReader(channel, backlog));
        return channel;
    }
}
