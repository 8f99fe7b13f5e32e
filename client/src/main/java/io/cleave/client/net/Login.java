package io.cleave.client.net;

import io.cleave.client.Credentials;
import io.cleave.core.ring.Address;
import io.netty.channel.Channel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import javax.net.ssl.SSLException;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;

/** How a connection to a secure cluster begins: TLS, and then the token by SASL PLAIN. */
public final class Login {
    private final SslContext tls;
    private final byte[] proof;

    public Login(Credentials credentials) {
        try {
            tls = SslContextBuilder.forClient()
                    .trustManager(Credentials.trusting(credentials.authority()))
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("can't set up TLS with " + credentials.authority(), e);
        }
        proof = ("\0cleave\0" + credentials.token()).getBytes(StandardCharsets.UTF_8);
    }

    SslHandler encryption(Channel channel, Address node) {
        return tls.newHandler(channel.alloc(), node.host(), node.port());
    }

    ApiMessage offer() {
        return new SaslHandshakeRequestData().setMechanism("PLAIN");
    }

    ApiMessage proof() {
        return new SaslAuthenticateRequestData().setAuthBytes(proof);
    }
}
