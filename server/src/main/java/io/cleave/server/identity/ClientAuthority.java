package io.cleave.server.identity;

import io.cleave.common.SystemClock;
import io.cleave.core.access.CertificateTrust;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.server.security.CertifiedKey;
import io.cleave.server.security.Pem;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.CRL;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;

/**
 * Who may sign clients' certificates, and which of those are revoked.
 *
 * @param revocations they only take rights away, and come from the operator, so neither their signatures nor their dates are checked
 */
record ClientAuthority(X509TrustManager trust, List<CRL> revocations) {
    private static final String START_OF_DER = "0";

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
        Identity subject = new Identity(
                Identity.Kind.CERTIFICATE, chain[0].getSubjectX500Principal().getName());
        return new CertificateTrust<>(latest, authority -> authority.accepts(chain), SystemClock.INSTANCE)
                .prove(subject, chain[0].getNotAfter().toInstant());
    }

    /** An empty file may be one that is being written, so it doesn't count as a list of none. */
    private static List<CRL> revocationsIn(String file) throws GeneralSecurityException {
        CertificateFactory factory = CertificateFactory.getInstance("X.509");
        List<CRL> lists = new ArrayList<>();
        if (file.startsWith(START_OF_DER) && !file.contains("-----BEGIN")) {
            var in = new ByteArrayInputStream(file.getBytes(StandardCharsets.ISO_8859_1));
            while (!file.substring(file.length() - in.available()).isBlank()) {
                lists.add(factory.generateCRL(in));
            }
        } else {
            for (InputStream block : Pem.blocksIn(file, "X509 CRL")) {
                lists.add(factory.generateCRL(block));
            }
        }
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
