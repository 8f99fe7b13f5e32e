package io.cleave.server.identity;

import io.cleave.core.access.Proof;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.CertifiedKey;
import io.cleave.server.security.ClientTls;
import io.cleave.server.security.Keys;
import io.cleave.server.util.IntervalLimiter;
import io.netty.handler.ssl.SslHandler;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.TrustManager;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A Kafka port's TLS, if it has a certificate of its own for clients, or takes theirs. Open connections outlast a change of its files. */
final class PortTls {
    private static final Logger LOG = LoggerFactory.getLogger(PortTls.class);
    private static final String[] PROTOCOLS = {"TLSv1.3", "TLSv1.2"};

    private final Keys keys;
    private final String requestOfCluster;
    private final Optional<WatchedFiles<CertifiedKey>> certificate;
    private final Optional<WatchedFiles<ClientAuthority>> authority;
    private final IntervalLimiter errors = new IntervalLimiter(Duration.ofMinutes(1));
    private List<Object> builtFrom;
    private volatile SSLContext context;

    PortTls(Config config, Keys keys) {
        this.keys = keys;
        requestOfCluster = keys.requestForOwnCertificate();
        certificate = config.ifGiven(Setting.CLIENTS_CERTIFICATE)
                .map(given -> new WatchedFiles<>(
                        config,
                        List.of(Setting.CLIENTS_CERTIFICATE, Setting.CLIENTS_KEY),
                        files -> CertifiedKey.parse(files.get(0), files.get(files.size() - 1))));
        authority = config.ifGiven(Setting.CLIENTS_AUTHORITY)
                .map(given -> new WatchedFiles<>(
                        config, List.of(Setting.CLIENTS_AUTHORITY, Setting.CLIENTS_REVOKED), ClientAuthority::parse));
        builtFrom = sources();
        context = build();
    }

    SslHandler newHandler() {
        SSLEngine engine = context.createSSLEngine();
        engine.setUseClientMode(false);
        engine.setEnabledProtocols(PROTOCOLS);
        engine.setWantClientAuth(authority.isPresent());
        engine.setHandshakeApplicationProtocolSelector(
                (same, offered) -> offered.contains(requestOfCluster) ? requestOfCluster : "");
        return new ClientTls(engine);
    }

    Proof prove(X509Certificate[] chain) {
        return ClientAuthority.prove(chain, authority.orElseThrow()::current);
    }

    /** For one thread. */
    void reread() {
        certificate.ifPresent(WatchedFiles::reread);
        authority.ifPresent(WatchedFiles::reread);
        if (!sources().equals(builtFrom)) {
            builtFrom = sources();
            context = build();
        }
        Instant expiry = shown().chain().get(0).getNotAfter().toInstant();
        if (expiry.isBefore(Instant.now()) && errors.isDue()) {
            LOG.error("clients refuse the certificate {}, which lapsed at {}", shown(), expiry);
        }
    }

    private CertifiedKey shown() {
        return certificate.map(WatchedFiles::current).orElse(keys.own());
    }

    private List<Object> sources() {
        return List.of(shown(), authority.map(WatchedFiles::current));
    }

    private SSLContext build() {
        try {
            SSLContext built = SSLContext.getInstance("TLS");
            built.init(
                    new KeyManager[] {new TwoCertificates(requestOfCluster, keys.own(), shown())},
                    new TrustManager[] {
                        authority.map(files -> files.current().trust()).orElse(keys.trust())
                    },
                    null);
            return built;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
