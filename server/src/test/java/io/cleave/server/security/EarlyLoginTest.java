package io.cleave.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.table.Table;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.login.SaslAuthenticator;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** kafkajs never tries again if its connection ends after it has sent its token. */
class EarlyLoginTest {
    @Test
    void aNodeWithoutATableHangsUpBeforeItAsksForTheToken(@TempDir Path folder) {
        Keys keys = new Keys(new KeyFolder(folder.resolve("keys")).create().addHost("127.0.0.1"));
        try (var node = new NodeAuthenticator(
                new TokenDirectory(keys, () -> Table.UNSEEDED),
                new Vouchers(keys, List.of()),
                () -> {},
                (to, message) -> {},
                AuditLog.NONE)) {
            var channel = new EmbeddedChannel(new SaslAuthenticator(
                    new Logins(node, Identities.ofClusterAlone(keys)),
                    AuditLog.NONE,
                    () -> {},
                    (entry, greeted) -> {}));
            RequestHeader header = new RequestHeader(ApiKeys.SASL_HANDSHAKE, (short) 1, "kafkajs", 0);
            ByteBuffer body = RequestUtils.serialize(
                    header.data(), header.headerVersion(), new SaslHandshakeRequestData().setMechanism("PLAIN"), (short)
                            1);

            channel.writeInbound(Unpooled.buffer().writeInt(body.remaining()).writeBytes(body));

            assertThat(channel.outboundMessages()).isEmpty();
            assertThat(channel.isOpen()).isFalse();
        }
    }
}
