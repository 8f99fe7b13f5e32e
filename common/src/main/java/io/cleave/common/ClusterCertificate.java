package io.cleave.common;

import java.security.cert.X509Certificate;
import java.util.Optional;
import javax.net.ssl.X509TrustManager;
import javax.security.auth.x500.X500Principal;

/**
 * A Kafka port may show clients a company's certificate. A caller that trusts only the cluster's authority asks for the cluster's
 * instead, by naming that authority as its application protocol (ALPN). Any other server ignores that.
 */
public final class ClusterCertificate {
    private ClusterCertificate() {}

    /** Empty for a caller that trusts several authorities. */
    public static Optional<String> requestOf(X509TrustManager trust) {
        X509Certificate[] authorities = trust.getAcceptedIssuers();
        return authorities.length == 1
                ? Optional.of(requestFor(authorities[0].getSubjectX500Principal()))
                : Optional.empty();
    }

    public static String requestFor(X500Principal authority) {
        return "cleave-%08x".formatted(authority.getName().hashCode());
    }
}
