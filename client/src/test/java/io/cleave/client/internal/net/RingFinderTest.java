package io.cleave.client.internal.net;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.cleave.client.ClientListener;
import io.cleave.core.ring.Address;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.kafka.common.requests.ResponseHeader;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A node on a real socket that never has news. The test makes up the finder's clock. */
class RingFinderTest {
    private static final long MS = 1_000_000;

    private final ServerSocket node = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));
    private final ExecutorService serving = Executors.newCachedThreadPool();
    private final AtomicInteger opened = new AtomicInteger();
    private final AtomicInteger closed = new AtomicInteger();
    private final AtomicInteger answers = new AtomicInteger();
    private final EventLoopGroup threads = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final EventLoop thread = threads.next();

    /** Its own finder asks a socket that nobody serves. */
    private final ServerSocket silent = new ServerSocket(0, 50, InetAddress.getByName("127.0.0.1"));

    private final ClientLoop engine = new ClientLoop(thread, List.of(addressOf(silent)), ClientListener.NONE, null);
    private final RingFinder finder = new RingFinder(engine, List.of(addressOf(node)));
    private volatile boolean frozen;
    private long now = System.nanoTime();

    RingFinderTest() throws IOException {
        serving.execute(this::accept);
    }

    @AfterEach
    void stop() throws IOException {
        thread.submit(finder::close).syncUninterruptibly();
        engine.close().join();
        threads.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        node.close();
        silent.close();
        serving.shutdown();
    }

    @Test
    void doubtAfterDoubtUsesOneSocketWhichIsClosedOnceTheyHaveEnded() {
        for (int doubt = 0; doubt < 20; doubt++) {
            doubtBriefly();
        }
        assertThat(answers).hasValue(20);
        assertThat(opened).hasValue(1);

        now += 11_000 * MS;
        until(() -> !finder.poll(now) && closed.get() == 1);
    }

    @Test
    void ifTheNodeThatWasKeptHasFrozenAnotherIsAskedAsSoonAsEver() {
        doubtBriefly();
        frozen = true;
        doubt();
        now += 50 * MS;
        doubt();

        until(() -> opened.get() == 2);
    }

    private void doubtBriefly() {
        doubt();
        now += 400 * MS;
        until(() -> !finder.poll(now));
    }

    private void doubt() {
        until(() -> {
            finder.doubt(now);
            return finder.poll(now);
        });
    }

    private void until(BooleanSupplier onClientsThread) {
        await().pollInterval(Duration.ofMillis(5))
                .atMost(Duration.ofSeconds(60))
                .until(() -> thread.submit(onClientsThread::getAsBoolean).get());
    }

    private static Address addressOf(ServerSocket socket) {
        return new Address("127.0.0.1", socket.getLocalPort());
    }

    private void accept() {
        try {
            while (true) {
                Socket socket = node.accept();
                opened.incrementAndGet();
                serving.execute(() -> answer(socket));
            }
        } catch (IOException stopped) {
            serving.shutdown();
        }
    }

    private void answer(Socket socket) {
        try (socket) {
            DataInputStream in = new DataInputStream(socket.getInputStream());
            DataOutputStream out = new DataOutputStream(socket.getOutputStream());
            while (true) {
                RequestHeader asked = RequestHeader.parse(ByteBuffer.wrap(in.readNBytes(in.readInt())));
                ResponseHeader header = asked.toResponseHeader();
                ByteBuffer answer = RequestUtils.serialize(
                        header.data(), header.headerVersion(), new MetadataResponseData(), asked.apiVersion());
                if (!frozen) {
                    answers.incrementAndGet();
                    out.writeInt(answer.remaining());
                    out.write(answer.array(), 0, answer.remaining());
                }
            }
        } catch (IOException hungUp) {
            closed.incrementAndGet();
        }
    }
}
