package io.cleave.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import io.netty.util.concurrent.MockTicker;
import io.netty.util.concurrent.Ticker;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each piece of a handshake takes half a turn. */
class HandshakeTurnsTest {
    private final MockTicker ticker = Ticker.newMockTicker();
    private final EmbeddedChannel thread =
            EmbeddedChannel.builder().ticker(ticker).build();
    private final List<String> handled = new ArrayList<>();
    private final HandshakeTurns turns = new HandshakeTurns(
            thread.eventLoop(), () -> handled.size() * HandshakeTurns.TURN_NANOS / 2, HandshakeTurns.FEW);

    @Test
    void aFewCallersNeverWait() {
        connect("peer", HandshakeTurns.FEW).forEach(HandshakeTurnsTest::send);

        assertThat(handled).hasSize(HandshakeTurns.FEW);
    }

    @Test
    void aClientWhoseTlsIsSetUpNeverWaits() {
        EmbeddedChannel client = connect("client", 1).get(0);
        client.pipeline().fireUserEventTriggered(SslHandshakeCompletionEvent.SUCCESS);
        connect("stranger", 500).forEach(HandshakeTurnsTest::send);
        send(client);

        assertThat(handled).containsExactly("client");
    }

    @Test
    void aCrowdIsHandledInTurnsAndAnotherAddressDoesNotWaitBehindIt() {
        List<EmbeddedChannel> crowd = connect("stranger", 500);
        crowd.forEach(HandshakeTurnsTest::send);
        connect("peer", 1).forEach(HandshakeTurnsTest::send);
        assertThat(handled).isEmpty();

        takeTurns(1);
        assertThat(handled).containsExactly("stranger", "peer");

        takeTurns(250);
        assertThat(handled).hasSize(501);
        assertThat(crowd).allMatch(channel -> channel.config().isAutoRead());
    }

    @Test
    void aPeerThatHasProvedItselfNeverWaits() {
        EmbeddedChannel peer = connect("peer", 1).get(0);
        peer.pipeline().fireUserEventTriggered(new Hello("", Hello.ANYBODY, Hello.ANYBODY));
        connect("stranger", 500).forEach(HandshakeTurnsTest::send);

        send(peer);

        assertThat(handled).containsExactly("peer");
    }

    @Test
    void thoseThatHaveClosedHoldNothingAndCountNoLonger() {
        List<EmbeddedChannel> crowd = connect("stranger", 500);
        List<ByteBuf> sent = crowd.stream().map(HandshakeTurnsTest::send).toList();

        crowd.forEach(EmbeddedChannel::close);
        send(connect("peer", 1).get(0));
        takeTurns(1);

        assertThat(handled).containsExactly("peer");
        assertThat(sent).allMatch(bytes -> bytes.refCnt() == 0);
    }

    private List<EmbeddedChannel> connect(String source, int count) {
        return IntStream.range(0, count).mapToObj(i -> connect(source)).toList();
    }

    private EmbeddedChannel connect(String source) {
        EmbeddedChannel channel = new EmbeddedChannel();
        turns.install(
                channel,
                source,
                () -> channel.pipeline().addFirst(new SimpleChannelInboundHandler<ByteBuf>() {
                    @Override
                    protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                        handled.add(source);
                    }
                }));
        return channel;
    }

    private static ByteBuf send(EmbeddedChannel channel) {
        ByteBuf bytes = Unpooled.buffer().writeByte(1);
        channel.writeInbound(bytes);
        return bytes;
    }

    private void takeTurns(int count) {
        for (int i = 0; i < count; i++) {
            ticker.advance(1, TimeUnit.MILLISECONDS);
            thread.runScheduledPendingTasks();
        }
    }
}
