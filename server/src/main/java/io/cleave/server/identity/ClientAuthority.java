package io.cleave.server.identity;

import io.cleave.common.SystemClock;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.UnprovenException;
import io.cleave.server.security.CertifiedKey;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Who may sign clients' certificates, and which of those are revoked.
 *
 * @param revocations they only take rights away, and come from the operator, so neither their signatures nor their dates are checked
 */
record ClientAuthority(X509TrustManager trust, List<CRL> revocations) {
    /** A signer's certificate may lapse before the client's own. */
    private static final long RECHECK_NANOS = Duration.ofMinutes(1).toNanos();

    /** @param files the authorities, and then any lists of revocations */
    static ClientAuthority parse(List<String> files) throws GeneralSecurityException, IOException {
        KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
        trusted.load(null, null);
        for (X509Certificate each : CertifiedKey.certificatesIn(files.get(0))) {
            trusted.setCertificateEntry("authority-" + trusted.size(), each);
        }
        TrustManagerFactory factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        factory.init(trusted);
        return new ClientAuthority(
                (X509TrustManager) factory.getTrustManagers()[0],
                files.size() > 1 ? revocationsIn(files.get(1)) : List.of());
    }

    /** @param latest gives the authority at any later time */
    static Proof prove(X509Certificate[] chain, Supplier<ClientAuthority> latest) {
        ClientAuthority first = latest.get();
        Identity subject = new Identity(
                Identity.Kind.CERTIFICATE, chain[0].getSubjectX500Principal().getName());
        if (!subject.isLegal()) {
            throw new UnprovenException("its certificate has no subject that a token could name");
        }
        // A resumed TLS session has had no new check.
        if (!first.accepts(chain)) {
            throw new UnprovenException(subject + " is revoked, or no longer valid");
        }
        BooleanSupplier isStillTrusted = new BooleanSupplier() {
            private ClientAuthority acceptedBy = first;
            private long acceptedAtNanos = System.nanoTime();

            @Override
            public boolean getAsBoolean() {
                ClientAuthority now = latest.get();
                if (now.equals(acceptedBy) && System.nanoTime() - acceptedAtNanos < RECHECK_NANOS) {
                    return true;
                }
                acceptedBy = now;
                acceptedAtNanos = System.nanoTime();
                return now.accepts(chain);
            }
        };
        return new Proof(List.of(subject), chain[0].getNotAfter().toInstant(), isStillTrusted, SystemClock.INSTANCE);
    }

    /** An empty file may be one that is being written, so it doesn't count as a list of none. */
    private static List<CRL> revocationsIn(String file) throws GeneralSecurityException {
        String bare = file.substring(Math.max(0, file.indexOf("-----BEGIN X509 CRL")));
        List<CRL> lists = List.copyOf(CertificateFactory.getInstance("X.509")
                .generateCRLs(new ByteArrayInputStream(bare.getBytes(StandardCharsets.ISO_8859_1))));
        if (lists.isEmpty()) {
            throw new GeneralSecurityException("there is no list of revoked certificates, in PEM or DER");
        }
        return lists;
    }

    private boolean accepts(X509Certificate[] chain) {
        try {
            trust.checkClientTrusted(chain, chain[0].getPublicKey().getAlgorithm());
        } catch (CertificateException untrusted) {
            return false;
        }
        return Arrays.stream(chain).noneMatch(each -> revocations.stream().anyMatch(list -> list.isRevoked(each)));
    }
}
