package io.cleave.lab.tenants;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import org.jose4j.jwk.JsonWebKeySet;
import org.jose4j.jwk.RsaJsonWebKey;
import org.jose4j.jwk.RsaJwkGenerator;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.JwtClaims;
import org.jose4j.jwt.NumericDate;
import org.jose4j.lang.JoseException;

/** An identity provider on loopback. It gives any client a token for its id, and those whose id ends in "brief" a short-lived one. */
final class MockProvider implements AutoCloseable {
    static final Duration BRIEF = Duration.ofSeconds(8);

    private static final String ISSUER = "https://provider.test";
    private static final String AUDIENCE = "cleave";

    final Queue<String> issued = new ConcurrentLinkedQueue<>();
    volatile boolean isDown;

    private final HttpServer server;
    private volatile RsaJsonWebKey key = newKey();

    MockProvider() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        // As from a file that was saved on Windows.
        server.createContext("/keys", call -> answer(call, "\uFEFF" + new JsonWebKeySet(key).toJson()));
        server.createContext("/token", call -> {
            String basic = call.getRequestHeaders().getFirst("Authorization").substring("Basic ".length());
            String client = new String(Base64.getDecoder().decode(basic), StandardCharsets.UTF_8).split(":", -1)[0];
            Duration life = client.endsWith("brief") ? BRIEF : Duration.ofHours(1);
            answer(call, "{\"access_token\": \"%s\"}".formatted(token(client, life)));
        });
        server.start();
    }

    Map<Setting, String> settings() {
        return Map.of(
                Setting.OAUTH_JWKS_URI,
                address("keys"),
                Setting.OAUTH_ISSUER,
                ISSUER,
                Setting.OAUTH_AUDIENCE,
                AUDIENCE);
    }

    String address(String path) {
        return "http://127.0.0.1:%d/%s".formatted(server.getAddress().getPort(), path);
    }

    /** The earlier key is withdrawn. */
    void replaceKey() {
        key = newKey();
    }

    String token(String subject, Duration life) {
        return token(claims -> {
            claims.setSubject(subject);
            if (life.isNegative()) {
                claims.unsetClaim("iat");
            }
            claims.setExpirationTime(NumericDate.fromMilliseconds(System.currentTimeMillis() + life.toMillis()));
        });
    }

    /** For the subject "billing" and for an hour, unless the edit says otherwise. */
    String token(Consumer<JwtClaims> edit) {
        JwtClaims claims = new JwtClaims();
        claims.setIssuer(ISSUER);
        claims.setAudience(List.of("other", AUDIENCE));
        claims.setSubject("billing");
        claims.setIssuedAtToNow();
        claims.setGeneratedJwtId();
        claims.setExpirationTimeMinutesInTheFuture(60);
        edit.accept(claims);
        RsaJsonWebKey signer = key;
        JsonWebSignature token = new JsonWebSignature();
        token.setAlgorithmHeaderValue("RS256");
        token.setKeyIdHeaderValue(signer.getKeyId());
        token.setKey(signer.getPrivateKey());
        token.setPayload(claims.toJson());
        try {
            String text = token.getCompactSerialization();
            issued.add(text);
            return text;
        } catch (JoseException e) {
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        server.stop(0);
    }

    private void answer(HttpExchange call, String json) throws IOException {
        try (call) {
            byte[] body = json.getBytes(StandardCharsets.UTF_8);
            call.sendResponseHeaders(isDown ? 503 : 200, body.length);
            call.getResponseBody().write(body);
        }
    }

    private static RsaJsonWebKey newKey() {
        try {
            RsaJsonWebKey made = RsaJwkGenerator.generateJwk(2048);
            made.setKeyId(UUID.randomUUID().toString());
            return made;
        } catch (JoseException e) {
            throw new IllegalStateException(e);
        }
    }
}
