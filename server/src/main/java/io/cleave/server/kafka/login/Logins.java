package io.cleave.server.kafka.login;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.UnprovenException;
import io.cleave.server.identity.Identities;
import io.cleave.server.net.PendingChannels;
import io.cleave.server.security.Authenticator;
import io.netty.channel.Channel;
import java.nio.charset.StandardCharsets;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import org.apache.kafka.common.security.scram.internals.ScramMechanism;

/**
 * The ways in which a client can log in to a secure port. Each but PLAIN ends in a voucher for what the client has proved, which the
 * nodes map to a token. Every result fails as {@link Exchange#next} does.
 */
public record Logins(Authenticator authenticator, Identities identities) {
    static final String PLAIN = "PLAIN";
    static final String OAUTHBEARER = "OAUTHBEARER";

    /** For a message of a mechanism. A provider's token may list hundreds of groups. */
    static final int MAX_MESSAGE_BYTES = 16 << 10;

    private static final String BEARER = "auth=Bearer ";
    private static final int IDENTITIES_SHOWN = 3;

    /** Empty if there was no telling. */
    static Optional<String> refusalIn(Throwable failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        return cause instanceof UnprovenException ? Optional.ofNullable(cause.getMessage()) : Optional.empty();
    }

    List<String> mechanisms() {
        List<String> all = new ArrayList<>(List.of(PLAIN));
        Arrays.stream(ScramMechanism.values()).forEach(each -> all.add(each.mechanismName()));
        if (identities.takesOAuth()) {
            all.add(OAUTHBEARER);
        }
        return all;
    }

    /** See {@link Authenticator#canJudge}. */
    boolean canJudge(String mechanism) {
        return authenticator.canJudge()
                && (!mechanism.equals(OAUTHBEARER) || !identities.takesOAuth() || identities.canJudgeOAuth());
    }

    /** @param mechanism one of {@link #mechanisms} */
    Exchange begin(String mechanism, Channel channel) {
        return switch (mechanism) {
            case PLAIN -> message -> byToken(message, channel).thenApply(Exchange.Step::admitting);
            case OAUTHBEARER ->
                message -> proveByOAuth(message)
                        .thenCompose(proof -> enter(proof.identities(), Optional.of(proof), channel))
                        .thenApply(Exchange.Step::admitting);
            default ->
                new ScramExchange(
                        ScramMechanism.forMechanismName(mechanism),
                        authenticator,
                        verifier -> enter(List.of(verifier), Optional.empty(), channel));
        };
    }

    CompletableFuture<Entry> byCertificate(X509Certificate[] chain, Channel channel) {
        return identities
                .proveByCertificate(chain)
                .thenCompose(proof -> enter(proof.identities(), Optional.of(proof), channel));
    }

    /** The message has pairs of keys and values, each of which ends in the byte 1 (RFC 7628). */
    CompletableFuture<Proof> proveByOAuth(byte[] message) {
        return Arrays.stream(new String(message, StandardCharsets.UTF_8).split("\u0001", -1))
                .filter(pair -> pair.regionMatches(true, 0, BEARER, 0, BEARER.length()))
                .findFirst()
                .map(pair ->
                        identities.proveByOAuth(pair.substring(BEARER.length()).strip()))
                .orElseGet(() -> refusal("it has shown no bearer token"));
    }

    /** PLAIN sends two names and a password, with zeros between. The token says who calls, so the names don't count. */
    private CompletableFuture<Entry> byToken(byte[] message, Channel channel) {
        String[] parts = new String(message, StandardCharsets.UTF_8).split("\0", -1);
        String why = "the password is not a client token of this cluster";
        return parts.length == 3 ? ask(parts[2], Optional.empty(), channel, why) : refusal(why);
    }

    private CompletableFuture<Entry> enter(List<Identity> proven, Optional<Proof> proof, Channel channel) {
        String why = "no token allows %s%s"
                .formatted(
                        proven.subList(0, Math.min(proven.size(), IDENTITIES_SHOWN)),
                        proven.size() > 1 ? " or the rest, or more than one does" : "");
        return identities
                .vouchFor(proven)
                .thenCompose(voucher -> voucher.length() > MAX_MESSAGE_BYTES - 256
                        ? refusal("its token's claim has too many values")
                        : ask(voucher, proof, channel, why));
    }

    private CompletableFuture<Entry> ask(String secret, Optional<Proof> proof, Channel channel, String whyNot) {
        var verdict = authenticator.authenticate(secret, PendingChannels.sourceOf(channel));
        channel.closeFuture().addListener(closed -> verdict.cancel(false));
        return verdict.thenApply(
                principal -> new Entry(secret, principal.orElseThrow(() -> new UnprovenException(whyNot)), proof));
    }

    private static <T> CompletableFuture<T> refusal(String why) {
        return CompletableFuture.failedFuture(new UnprovenException(why));
    }
}
