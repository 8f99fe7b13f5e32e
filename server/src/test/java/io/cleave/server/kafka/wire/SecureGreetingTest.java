package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.audit.AuditLog;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.clients.Client;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.login.SaslAuthenticator;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** On a secure port a client may name its software only before it has shown its token. */
class SecureGreetingTest {
    private static Identities identities;

    @BeforeAll
    static void makeKeys(@TempDir Path folder) {
        identities = Identities.ofClusterAlone(
                new Keys(new KeyFolder(folder).create().addHost("127.0.0.1")));
    }

    @Test
    void theConnectionKnowsWhatItsClientCalledItselfBeforeLoggingIn() {
        assertThat(connectionOf("librdkafka").clientKind().client().takesAnswersOutOfOrder())
                .isTrue();
        assertThat(connectionOf("apache-kafka-java").clientKind().client().renumbersTimedOutBatches())
                .isTrue();
        assertThat(connectionOf("other").clientKind().client().takesAnswersOutOfOrder())
                .isFalse();
    }

    /** aiokafka greets in version 0, and then asks as Sarama does. */
    @Test
    void theVersionOfAGreetingBeforeTheLoginCountsToo() {
        assertThat(isTakenForSarama(connectionOf("", (short) 0))).isFalse();
        assertThat(isTakenForSarama(connectionOf("", (short) 2))).isTrue();
    }

    private static boolean isTakenForSarama(Connection connection) {
        return new Client(connection.clientKind(), ApiKeys.METADATA, (short) 5, () -> "billing")
                .needsEvictedNodesListed();
    }

    private static Connection connectionOf(String software) {
        return connectionOf(software, (short) 3);
    }

    private static Connection connectionOf(String software, short version) {
        var login = new SaslAuthenticator(
                new Logins(secret -> new CompletableFuture<>(), identities),
                AuditLog.NONE,
                () -> {},
                (entry, greeted) -> {});
        var channel = new EmbeddedChannel(login);
        var greeting =
                new ApiVersionsRequestData().setClientSoftwareName(software).setClientSoftwareVersion("1");
        RequestHeader header = new RequestHeader(ApiKeys.API_VERSIONS, version, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), greeting, version);
        channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));
        channel.releaseOutbound();
        return new Connection(channel, Limits.SMALL, MemoryPools.of(Limits.SMALL), new LoneNode())
                .afterLogin(login.greeting());
    }
}
