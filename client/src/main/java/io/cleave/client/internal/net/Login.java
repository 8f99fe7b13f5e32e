package io.cleave.client.internal.net;

import io.cleave.common.ClusterCertificate;
import io.cleave.common.Credentials;
import io.cleave.common.Tags;
import io.cleave.core.ring.Address;
import io.netty.channel.Channel;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolConfig.Protocol;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectedListenerFailureBehavior;
import io.netty.handler.ssl.ApplicationProtocolConfig.SelectorFailureBehavior;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** How a connection to a secure cluster begins: TLS, and then the token by SASL PLAIN. */
public final class Login {
    private static final long COMPLAINT_GAP_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final SslContext tls;

    /** Shared with the logins made from this one, since a gateway makes one for each token that a stranger shows. */
    private final AtomicLong complainedAtNanos;

    private final byte[] proof;
    private final Consumer<Verdict> verdicts;

    /**
     * A node's answer to the token.
     *
     * @param scope a digest of what the token opens there, or empty if the node didn't say
     */
    public record Verdict(Address node, boolean accepted, String scope) {}

    public Login(Credentials credentials) {
        this(
                trusting(credentials),
                new AtomicLong(System.nanoTime() - COMPLAINT_GAP_NANOS),
                credentials.token(),
                verdict -> {});
    }

    private Login(SslContext tls, AtomicLong complainedAtNanos, String token, Consumer<Verdict> verdicts) {
        this.complainedAtNanos = complainedAtNanos;
        this.tls = tls;
        this.verdicts = verdicts;
        proof = ("\0cleave\0" + token).getBytes(StandardCharsets.UTF_8);
    }

    /** @param onVerdict is told, on the client's thread, each time that a node accepts or refuses the token */
    public Login withToken(String token, Consumer<Verdict> onVerdict) {
        return new Login(tls, complainedAtNanos, token, onVerdict);
    }

    /** Whether a refusal is to be logged now. */
    boolean mayComplain() {
        long last = complainedAtNanos.get();
        long now = System.nanoTime();
        return now - last >= COMPLAINT_GAP_NANOS && complainedAtNanos.compareAndSet(last, now);
    }

    void answered(Address node, SaslAuthenticateResponseData answer) {
        String scope = answer.unknownTaggedFields().stream()
                .filter(field -> field.tag() == Tags.SCOPE_DIGEST)
                .map(field -> HexFormat.of().formatHex(field.data()))
                .findFirst()
                .orElse("");
        verdicts.accept(new Verdict(node, answer.errorCode() == 0, scope));
    }

    private static SslContext trusting(Credentials credentials) {
        TrustManagerFactory trust = Credentials.trusting(credentials.authority());
        ApplicationProtocolConfig request = ClusterCertificate.requestOf((X509TrustManager) trust.getTrustManagers()[0])
                .map(name -> new ApplicationProtocolConfig(
                        Protocol.ALPN,
                        SelectorFailureBehavior.NO_ADVERTISE,
                        SelectedListenerFailureBehavior.ACCEPT,
                        name))
                .orElse(ApplicationProtocolConfig.DISABLED);
        try {
            return SslContextBuilder.forClient()
                    .trustManager(trust)
                    .applicationProtocolConfig(request)
                    .endpointIdentificationAlgorithm("HTTPS")
                    .build();
        } catch (SSLException e) {
            throw new IllegalArgumentException("can't set up TLS with " + credentials.authority(), e);
        }
    }

    SslHandler encryption(Channel channel, Address node) {
        return tls.newHandler(channel.alloc(), node.host(), node.port());
    }

    ApiMessage offer() {
        return new SaslHandshakeRequestData().setMechanism("PLAIN");
    }

    ApiMessage proof() {
        SaslAuthenticateRequestData request = new SaslAuthenticateRequestData().setAuthBytes(proof);
        request.unknownTaggedFields().add(new RawTaggedField(Tags.SCOPE_DIGEST, new byte[0]));
        return request;
    }
}
