package io.cleave.server.kafka.login;

import io.cleave.core.access.Identity;
import io.cleave.server.identity.UnprovenException;
import io.cleave.server.security.Authenticator;
import io.cleave.server.security.ScramVerifier;
import java.security.NoSuchAlgorithmException;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.security.auth.callback.Callback;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.errors.AuthenticationException;
import org.apache.kafka.common.security.scram.ScramCredentialCallback;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramSaslServer;
import org.jspecify.annotations.Nullable;

/** SCRAM, by Kafka's own implementation. The user is a token's name, and the password is its secret. */
final class ScramExchange implements Exchange {
    /** Kafka's parser would overflow the stack on a long one. */
    private static final int MAX_MESSAGE_BYTES = 512;

    private final ScramMechanism mechanism;
    private final Authenticator authenticator;
    private final Function<Identity, CompletableFuture<Entry>> enter;
    private final ScramSaslServer server;
    private volatile @Nullable Identity verifier;

    ScramExchange(
            ScramMechanism mechanism, Authenticator authenticator, Function<Identity, CompletableFuture<Entry>> enter) {
        this.mechanism = mechanism;
        this.authenticator = authenticator;
        this.enter = enter;
        try {
            server = new ScramSaslServer(mechanism, Map.of(), this::giveCredential);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public CompletableFuture<Step> next(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            return CompletableFuture.failedFuture(refusal());
        }
        Identity known = verifier;
        if (known == null) {
            return CompletableFuture.completedFuture(message)
                    .thenApply(ScramExchange::userIn)
                    .thenCompose(authenticator::scramVerifierOf)
                    .thenApply(found -> {
                        verifier = found.orElseThrow(ScramExchange::refusal);
                        return new Step(evaluate(message), Optional.empty());
                    });
        }
        return CompletableFuture.completedFuture(message)
                .thenApply(this::evaluate)
                .thenCompose(reply -> server.isComplete()
                        ? enter.apply(known).thenApply(entry -> new Step(reply, Optional.of(entry)))
                        : CompletableFuture.failedFuture(refusal()));
    }

    private static String userIn(byte[] first) {
        try {
            return ScramFormatter.username(new ClientFirstMessage(first).saslName());
        } catch (SaslException | IllegalArgumentException malformed) {
            throw refusal();
        }
    }

    private byte[] evaluate(byte[] message) {
        try {
            return server.evaluateResponse(message);
        } catch (SaslException | AuthenticationException | IllegalArgumentException wrong) {
            throw refusal();
        }
    }

    private void giveCredential(Callback[] questions) {
        for (Callback question : questions) {
            if (question instanceof ScramCredentialCallback wanted) {
                wanted.scramCredential(ScramVerifier.credentialIn(Objects.requireNonNull(verifier), mechanism));
            }
        }
    }

    /** It doesn't quote the user, which may be a password in the wrong place. */
    private static UnprovenException refusal() {
        return new UnprovenException("the user and the password are not those of a token that allows SCRAM");
    }
}
