package io.cleave.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.ClientListener;
import io.cleave.client.internal.net.ClientLoop;
import io.cleave.client.internal.net.Login;
import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A real gateway, in front of a port that refuses every token. */
@Timeout(120)
class StrangersLoginsTest implements ConnectionHandler {
    private final String host = "127.%d.%d.%d".formatted(octet(), octet(), octet());
    private final Address node = new Address(host, 12_100);
    private final Address front = new Address(host, 12_101);
    private final EventLoopGroup stranger = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final List<String> threadsThatComplained = new CopyOnWriteArrayList<>();

    @Test
    void theyAreCheckedAwayFromClientsQueriesAndSeldomLogged(@TempDir Path folder) throws Exception {
        Keys keys = new Keys(new KeyFolder(folder.resolve("keys")).create().addHost(host));
        var refusesAll = new Logins(
                secret -> CompletableFuture.completedFuture(Optional.empty()), Identities.ofClusterAlone(keys));
        PrintStream usual = System.err;
        long began = System.nanoTime();

        System.setErr(notingComplaints());
        try (KafkaPort port =
                        new KafkaPort(Limits.SMALL, MemoryPools.of(Limits.SMALL), Optional.of(refusesAll), () -> this);
                Gateway gateway =
                        new Gateway(new GatewayOptions(List.of(node), front, front, Optional.of(keys), Limits.SMALL))) {
            port.listen(node);
            gateway.start();
            Login login = new Login(new Credentials(keys.authorityFile(), "none"));
            for (int attempt = 0; attempt < 20; attempt++) {
                assertThat(isAccepted(login, "wrong" + attempt)).isFalse();
            }
        } finally {
            System.setErr(usual);
            stranger.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        }

        int seconds = (int) TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - began);
        assertThat(threadsThatComplained)
                .hasSizeBetween(1, seconds + 1)
                .noneMatch(name -> name.startsWith("gateway-query") || name.startsWith("gateway-append"));
    }

    private boolean isAccepted(Login login, String token) throws Exception {
        CompletableFuture<Boolean> accepted = new CompletableFuture<>();
        ClientLoop client = new ClientLoop(
                stranger.next(),
                List.of(front),
                ClientListener.NONE,
                login.withToken(token, verdict -> accepted.complete(verdict.accepted())));
        client.stepSoon();
        boolean verdict = accepted.get();
        client.close().get();
        return verdict;
    }

    private PrintStream notingComplaints() {
        return new PrintStream(OutputStream.nullOutputStream(), true, StandardCharsets.UTF_8) {
            @Override
            public void println(@Nullable String line) {
                if (String.valueOf(line).contains(node + " refused this client")) {
                    threadsThatComplained.add(Thread.currentThread().getName());
                }
            }
        };
    }

    private static int octet() {
        return ThreadLocalRandom.current().nextInt(2, 255);
    }

    @Override
    public void handle(KafkaRequest request) {}

    @Override
    public void end() {}
}
