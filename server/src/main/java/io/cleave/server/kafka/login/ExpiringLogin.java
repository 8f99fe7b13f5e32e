package io.cleave.server.kafka.login;

import io.cleave.core.Bugs;
import io.cleave.core.access.Proof;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslAuthenticateResponseData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.message.SaslHandshakeResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes a connection once its client's certificate or OAuth token no longer holds. Before that, the client may show a new token
 * for the same identities (KIP-368), so that it has no request to send again. For the connection's I/O thread.
 */
public final class ExpiringLogin implements ConnectionHandler {
    private static final Logger LOG = LoggerFactory.getLogger(ExpiringLogin.class);
    private static final String ENDED = "its credential has expired or is revoked";

    private final Channel channel;
    private final ConnectionHandler inner;
    private final Logins logins;
    private Proof proof;
    private boolean hasAgreed;
    private boolean isRenewing;

    ExpiringLogin(Channel channel, ConnectionHandler inner, Logins logins, Proof proof) {
        this.channel = channel;
        this.inner = inner;
        this.logins = logins;
        this.proof = proof;
        var timer = channel.eventLoop().scheduleWithFixedDelay(Bugs.guarded(this::check), 1, 1, TimeUnit.SECONDS);
        channel.closeFuture().addListener(closed -> timer.cancel(false));
    }

    /** For a SASL request on a port without security, or from a client that is logged in and has nothing to renew. */
    public static void refuse(KafkaRequest request) {
        short error = Errors.ILLEGAL_SASL_STATE.code();
        request.answerAndClose(
                request.api() == Api.SASL_HANDSHAKE
                        ? new SaslHandshakeResponseData().setErrorCode(error)
                        : new SaslAuthenticateResponseData().setErrorCode(error));
    }

    @Override
    public void handle(KafkaRequest request) {
        boolean mayRenew = !isRenewing && proof.isRenewable();
        if (proof.hasExpired()) {
            request.hangUp(ENDED);
        } else if (request.api() == Api.SASL_HANDSHAKE && mayRenew) {
            agree(request);
        } else if (request.api() == Api.SASL_AUTHENTICATE && hasAgreed) {
            renew(request);
        } else {
            inner.handle(request);
        }
    }

    @Override
    public void hurry() {
        inner.hurry();
    }

    @Override
    public void end() {
        inner.end();
    }

    private void agree(KafkaRequest request) {
        hasAgreed = request.version() > 0
                && request.parse(new SaslHandshakeRequestData()).mechanism().equals(Logins.OAUTHBEARER);
        if (hasAgreed) {
            // Its answer waits behind a long poll's.
            inner.hurry();
            request.answer(new SaslHandshakeResponseData().setMechanisms(List.of(Logins.OAUTHBEARER)));
        } else {
            refuse(request);
        }
    }

    private void renew(KafkaRequest request) {
        hasAgreed = false;
        byte[] message = request.parse(new SaslAuthenticateRequestData()).authBytes();
        if (message.length > Logins.MAX_MESSAGE_BYTES) {
            request.hangUp("its new token is too long");
            return;
        }
        isRenewing = true;
        var unused = logins.proveByOAuth(message)
                .whenComplete((next, failure) -> request.onIoThread(() -> {
                    isRenewing = false;
                    if (failure == null && proof.isRenewedBy(next)) {
                        proof = next;
                        request.answer(new SaslAuthenticateResponseData()
                                .setSessionLifetimeMs(Math.max(1, next.millisLeft())));
                    } else {
                        // A new login gets the verdict, which clients may take as final.
                        request.hangUp("its new token can't take the place of its last");
                    }
                }));
    }

    private void check() {
        if (channel.isOpen() && !proof.holds()) {
            LOG.info("Closing the connection from {}: {}", channel.remoteAddress(), ENDED);
            channel.close();
        }
    }
}
