package io.cleave.server.identity;

import io.cleave.common.TextFile;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.ProviderKeys.Signed;
import io.cleave.core.access.UnprovenException;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.identity.SigningKeys.SigningKey;
import io.cleave.server.security.CertifiedKey;
import io.cleave.server.security.Tokens;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.Key;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.regex.Pattern;
import org.jose4j.http.Get;
import org.jose4j.jwa.AlgorithmConstraints;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.jwt.MalformedClaimException;
import org.jose4j.jwt.consumer.ErrorCodes;
import org.jose4j.jwt.consumer.InvalidJwtException;
import org.jose4j.jwt.consumer.JwtConsumerBuilder;
import org.jose4j.jwt.consumer.JwtContext;
import org.jose4j.keys.resolvers.JwksVerificationKeyResolver;
import org.jose4j.lang.UnresolvableKeyException;

/** Checks the signed tokens (JWTs) of one identity provider. Thread-safe. */
final class OAuthTokens implements AutoCloseable {
    private static final Pattern SAFE_ADDRESS =
            Pattern.compile("https://.+|http://(localhost|127(\\.\\d+){3}|\\[::1])(:\\d+)?(/.*)?");
    private static final AlgorithmConstraints WITH_PUBLIC_KEYS = new AlgorithmConstraints(
            AlgorithmConstraints.ConstraintType.PERMIT,
            "RS256 RS384 RS512 PS256 PS384 PS512 ES256 ES384 ES512 EdDSA".split(" "));
    private static final int FETCH_TIMEOUT_MS = 3000;

    /** For a token that isn't valid yet. An expired one gets no grace. */
    private static final int CLOCK_SKEW_SECONDS = 60;

    /** Keeps any sum with it from overflowing. */
    private static final long LATEST_EXPIRY_SECONDS = 1L << 40;

    private final String issuer;
    private final String audience;
    private final String claim;
    private final Executor thread;
    private final SigningKeys keys;

    /** @param folder for a copy of the provider's keys */
    OAuthTokens(Config config, Optional<Path> folder, Executor thread) {
        this.thread = thread;
        issuer = required(config, Setting.OAUTH_ISSUER);
        audience = required(config, Setting.OAUTH_AUDIENCE);
        claim = config.text(Setting.OAUTH_CLAIM);
        String address = config.text(Setting.OAUTH_JWKS_URI);
        if (!isSafe(address)) {
            throw new ConfigException(
                    "oauth.jwks.uri must be an https address without a user's name, or one on loopback");
        }
        Get get = newGet(config);
        keys = new SigningKeys(
                () -> get.get(address).getBody(),
                folder.map(own ->
                        own.resolve("oauth-keys-" + Tokens.digest(address).substring(0, 16))));
    }

    boolean hasKeys() {
        return keys.known().canJudge();
    }

    /** It fails with an {@link UnprovenException} if the token is no good, and otherwise if there is no telling. */
    CompletableFuture<Proof> prove(String token) {
        return keys.known().prove(known -> verify(token, known), thread);
    }

    @Override
    public void close() {
        keys.close();
    }

    private static String required(Config config, Setting setting) {
        return config.ifGiven(setting).orElseThrow(() -> new ConfigException("oauth.jwks.uri needs " + setting.key()));
    }

    private static boolean isSafe(String address) {
        try {
            return SAFE_ADDRESS.matcher(address).matches()
                    && URI.create(address).getUserInfo() == null;
        } catch (IllegalArgumentException malformed) {
            return false;
        }
    }

    private static Get newGet(Config config) {
        Get get = new Get();
        get.setConnectTimeout(FETCH_TIMEOUT_MS);
        get.setReadTimeout(FETCH_TIMEOUT_MS);
        get.setRetries(0);
        config.ifGiven(Setting.OAUTH_AUTHORITY).ifPresent(file -> {
            try {
                get.setTrustedCertificates(CertifiedKey.certificatesIn(TextFile.read(Path.of(file))));
            } catch (IOException | GeneralSecurityException e) {
                throw new ConfigException("can't use oauth.authority " + file + ": " + e);
            }
        });
        return get;
    }

    /** Empty if none of them has signed it. */
    private Optional<Signed<SigningKey>> verify(String token, List<SigningKey> known) {
        JwksVerificationKeyResolver signers = new JwksVerificationKeyResolver(
                known.stream().map(SigningKey::published).toList());
        signers.setDisambiguateWithVerifySignature(true);
        try {
            return Optional.of(contentsOf(
                    known,
                    new JwtConsumerBuilder()
                            .setJwsAlgorithmConstraints(WITH_PUBLIC_KEYS)
                            .setVerificationKeyResolver(signers)
                            .setRequireExpirationTime()
                            .setAllowedClockSkewInSeconds(CLOCK_SKEW_SECONDS)
                            .setExpectedIssuer(issuer)
                            .setExpectedAudience(audience)
                            .build()
                            .process(token)));
        } catch (InvalidJwtException e) {
            if (e.getCause() instanceof UnresolvableKeyException || e.hasErrorCode(ErrorCodes.SIGNATURE_INVALID)) {
                return Optional.empty();
            }
            throw new UnprovenException(explain(e));
        } catch (MalformedClaimException e) {
            throw new UnprovenException("its token's claim " + claim + " is neither a string nor a list of them");
        }
    }

    /** The library's own messages quote the token. */
    private String explain(InvalidJwtException refusal) {
        if (refusal.hasErrorCode(ErrorCodes.ISSUER_INVALID) || refusal.hasErrorCode(ErrorCodes.ISSUER_MISSING)) {
            return "its token's issuer is not " + issuer;
        }
        if (refusal.hasErrorCode(ErrorCodes.AUDIENCE_INVALID) || refusal.hasErrorCode(ErrorCodes.AUDIENCE_MISSING)) {
            return "its token's audience is not " + audience;
        }
        if (refusal.hasErrorCode(ErrorCodes.NOT_YET_VALID)) {
            return "its token isn't valid yet";
        }
        return refusal.hasExpired()
                ? "its token has expired"
                : "its token is not a JWT with an expiry, signed with RSA, ECDSA or EdDSA";
    }

    private Signed<SigningKey> contentsOf(List<SigningKey> known, JwtContext verified) throws MalformedClaimException {
        JwtClaims claims = verified.getJwtClaims();
        List<String> names = claims.isClaimValueString(claim)
                ? List.of(claims.getStringClaimValue(claim))
                : claims.getStringListClaimValue(claim);
        List<Identity> identities = names.stream()
                .sorted()
                .distinct()
                .map(name -> new Identity(Identity.Kind.OAUTH, name))
                .filter(Identity::isLegal)
                .toList();
        if (identities.isEmpty()) {
            throw new UnprovenException("its token has no claim " + claim);
        }
        Key signer = verified.getJoseObjects().get(0).getKey();
        return new Signed<>(
                identities,
                Instant.ofEpochSecond(Math.min(
                        LATEST_EXPIRY_SECONDS, claims.getExpirationTime().getValue())),
                known.stream()
                        .filter(key -> key.published().getKey().equals(signer))
                        .findFirst()
                        .orElseThrow());
    }
}
