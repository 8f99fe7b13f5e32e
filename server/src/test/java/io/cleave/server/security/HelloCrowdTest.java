package io.cleave.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.http.Authorizer;
import io.cleave.server.admin.http.HttpCall;
import io.cleave.server.admin.http.HttpServer;
import io.cleave.server.admin.http.HttpService;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.net.Handshake;
import io.cleave.server.net.Hello;
import io.cleave.server.net.PendingChannels;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.internal.ThreadExecutorMap;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLEngine;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** At each kind of port, a crowd's TLS hellos that have all come at once don't all go before the other work of the port's one thread. */
@Timeout(120)
class HelloCrowdTest implements HttpService, ConnectionHandler {
    private static final int CROWD = 100;

    private final String host = "127.%d.%d.%d".formatted(octet(), octet(), octet());
    private final CompletableFuture<EventExecutor> portsThread = new CompletableFuture<>();
    private final List<Socket> crowd = new ArrayList<>();
    private Keys keys;

    @BeforeEach
    void makeKeys(@TempDir Path folder) {
        keys = new Keys(new KeyFolder(folder.resolve("keys")).create().addHost(host));
    }

    @AfterEach
    void hangUp() throws IOException {
        for (Socket socket : crowd) {
            socket.close();
        }
    }

    @Test
    void atTheKafkaPort() throws Exception {
        Limits limits = new Limits(1, 2048, 1 << 20, 1 << 20, 1 << 20, 1);
        var security = new Logins(
                secret -> CompletableFuture.completedFuture(Optional.empty()), Identities.ofClusterAlone(keys));
        try (KafkaPort port = new KafkaPort(limits, MemoryPools.of(limits), Optional.of(security), () -> {
            noteThread();
            return this;
        })) {
            port.listen(new Address(host, 12_100));
            demandTurnsAt(12_100);
        }
    }

    @Test
    void atTheAdminAndMetricsPorts() throws Exception {
        var guard = new Authorizer(Optional.empty(), Optional.empty(), AuditLog.NONE);
        try (HttpServer server = new HttpServer("test", 1, List.of(), Optional.of(keys), guard, this)) {
            server.listen(new Address(host, 0), "port");
            try (Socket caller = keys.context().getSocketFactory().createSocket(host, server.port())) {
                caller.getOutputStream().write("GET / HTTP/1.1\r\n\r\n".getBytes(StandardCharsets.UTF_8));
                demandTurnsAt(server.port());
            }
        }
    }

    @Test
    void whereAPeerOrABookieAnswers() throws Exception {
        EventLoopGroup thread = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        PendingChannels pending = new PendingChannels(Handshake.MAX_PENDING);
        try {
            Channel listening = new ServerBootstrap()
                    .group(thread)
                    .channel(NioServerSocketChannel.class)
                    .childHandler(new ChannelInitializer<Channel>() {
                        @Override
                        protected void initChannel(Channel channel) {
                            noteThread();
                            Handshake.answer(
                                    channel, Optional.of(keys), new Hello("", Hello.ANYBODY, Hello.ANYBODY), pending);
                        }
                    })
                    .bind(host, 0)
                    .sync()
                    .channel();
            demandTurnsAt(((InetSocketAddress) listening.localAddress()).getPort());
        } finally {
            thread.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
        }
    }

    private void demandTurnsAt(int port) throws Exception {
        byte[] hello = hello();
        for (int i = 0; i <= CROWD; i++) {
            crowd.add(new Socket(host, port));
        }
        // Once the last caller has an answer, all have been accepted.
        try (Socket last = crowd.remove(CROWD)) {
            last.getOutputStream().write(hello);
            assertThat(last.getInputStream().read()).isNotNegative();
        }

        EventExecutor thread = portsThread.get();
        CompletableFuture<Long> answeredFirst = new CompletableFuture<>();
        thread.submit(() -> {
                    for (Socket socket : crowd) {
                        socket.getOutputStream().write(hello);
                    }
                    countOnceSomeAreAnswered(thread, answeredFirst);
                    return true;
                })
                .get();

        assertThat(answeredFirst.get()).isLessThan(CROWD);
        for (Socket socket : crowd) {
            assertThat(socket.getInputStream().read()).isNotNegative();
        }
    }

    /** This is the thread's other work. */
    private void countOnceSomeAreAnswered(EventExecutor thread, CompletableFuture<Long> result) {
        long answered = crowd.stream().filter(HelloCrowdTest::hasAnswer).count();
        if (answered > 0) {
            result.complete(answered);
        } else {
            var unused = thread.schedule(() -> countOnceSomeAreAnswered(thread, result), 1, TimeUnit.NANOSECONDS);
        }
    }

    private static boolean hasAnswer(Socket socket) {
        try {
            return socket.getInputStream().available() > 0;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private byte[] hello() throws IOException {
        SSLEngine engine = keys.context().createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer out = ByteBuffer.allocate(engine.getSession().getPacketBufferSize());
        engine.wrap(ByteBuffer.allocate(0), out);
        return Arrays.copyOf(out.array(), out.position());
    }

    private void noteThread() {
        portsThread.complete(ThreadExecutorMap.currentExecutor());
    }

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(2, 255);
    }

    @Override
    public boolean isPublic(HttpCall call) {
        noteThread();
        return true;
    }

    @Override
    public Http.Reply answer(HttpCall call) {
        return new Http.Reply(200, "text/plain", new byte[0]);
    }

    @Override
    public void handle(KafkaRequest request) {}

    @Override
    public void end() {}
}
