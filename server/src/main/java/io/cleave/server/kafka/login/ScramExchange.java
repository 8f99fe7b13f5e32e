package io.cleave.server.kafka.login;

import io.cleave.core.access.Identity;
import io.cleave.core.access.UnprovenException;
import io.cleave.server.security.Authenticator;
import io.cleave.server.security.ScramVerifier;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import javax.security.sasl.SaslException;
import org.apache.kafka.common.security.scram.ScramCredential;
import org.apache.kafka.common.security.scram.internals.ScramFormatter;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ClientFirstMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFinalMessage;
import org.apache.kafka.common.security.scram.internals.ScramMessages.ServerFirstMessage;
import org.jspecify.annotations.Nullable;

/** SCRAM (RFC 5802), with Kafka's messages and formulas. The user is a token's name, and the password is its secret. */
final class ScramExchange implements Exchange {
    /** Kafka's parser would overflow the stack on a long one. */
    private static final int MAX_MESSAGE_BYTES = 512;

    private static final SecureRandom RANDOM = new SecureRandom();

    private record Challenge(Identity verifier, ClientFirstMessage asked, ServerFirstMessage told) {}

    private final ScramMechanism mechanism;
    private final Authenticator authenticator;
    private final Function<Identity, CompletableFuture<Entry>> enter;
    private volatile @Nullable Challenge challenge;

    ScramExchange(
            ScramMechanism mechanism, Authenticator authenticator, Function<Identity, CompletableFuture<Entry>> enter) {
        this.mechanism = mechanism;
        this.authenticator = authenticator;
        this.enter = enter;
    }

    @Override
    public CompletableFuture<Step> next(byte[] message) {
        if (message.length > MAX_MESSAGE_BYTES) {
            return CompletableFuture.failedFuture(refusal());
        }
        Challenge made = challenge;
        try {
            return made == null ? begin(new ClientFirstMessage(message)) : end(made, new ClientFinalMessage(message));
        } catch (SaslException | GeneralSecurityException | IllegalArgumentException malformed) {
            return CompletableFuture.failedFuture(refusal());
        }
    }

    private CompletableFuture<Step> begin(ClientFirstMessage asked) {
        return authenticator
                .scramVerifierOf(ScramFormatter.username(asked.saslName()))
                .thenApply(found -> {
                    Identity verifier = found.orElseThrow(ScramExchange::refusal);
                    ScramCredential credential = ScramVerifier.credentialIn(verifier, mechanism);
                    var told = new ServerFirstMessage(
                            asked.nonce(),
                            ScramFormatter.secureRandomString(RANDOM),
                            credential.salt(),
                            credential.iterations());
                    challenge = new Challenge(verifier, asked, told);
                    return new Step(told.toBytes(), Optional.empty());
                });
    }

    /** librdkafka before 2.6.1 puts its own nonce in front once more, which Kafka's server refuses. The proof covers both messages anyway. */
    private CompletableFuture<Step> end(Challenge made, ClientFinalMessage last) throws GeneralSecurityException {
        ScramFormatter formulas = new ScramFormatter(mechanism);
        ScramCredential credential = ScramVerifier.credentialIn(made.verifier(), mechanism);
        byte[] signature = formulas.clientSignature(credential.storedKey(), made.asked(), made.told(), last);
        if (!last.nonce().endsWith(made.told().nonce())
                || !MessageDigest.isEqual(formulas.storedKey(signature, last.proof()), credential.storedKey())) {
            return CompletableFuture.failedFuture(refusal());
        }
        byte[] reply = new ServerFinalMessage(
                        null, formulas.serverSignature(credential.serverKey(), made.asked(), made.told(), last))
                .toBytes();
        return enter.apply(made.verifier()).thenApply(entry -> new Step(reply, Optional.of(entry)));
    }

    /** It doesn't quote the user, which may be a password in the wrong place. */
    private static UnprovenException refusal() {
        return new UnprovenException("the user and the password are not those of a token that allows SCRAM");
    }
}
