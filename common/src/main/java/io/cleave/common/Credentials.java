package io.cleave.common;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.Certificate;
import java.security.cert.CertificateFactory;
import java.util.regex.Pattern;
import javax.net.ssl.TrustManagerFactory;

/**
 * What a caller needs to reach a secure cluster.
 *
 * @param authority a PEM file with the certificate that the servers' are signed by
 * @param token the secret that says who is calling
 */
public record Credentials(Path authority, String token) {
    /** What can stand in an HTTP header and in Kafka's login settings. Their parsers quote anything else in their complaints. */
    private static final Pattern TOKEN = Pattern.compile("[!-~&&[^\"\\\\]]+");

    /** Reads the token from a file, which keeps it out of command lines. */
    public static Credentials read(Path authority, Path tokenFile) {
        try {
            String token = TextFile.read(tokenFile).strip();
            if (!TOKEN.matcher(token).matches()) {
                throw new IllegalArgumentException(
                        tokenFile + " doesn't hold a token, which is one word with nothing else in the file");
            }
            return new Credentials(authority, token);
        } catch (IOException e) {
            // The name may be the token itself, and the cause would repeat it.
            throw new IllegalArgumentException(Secrets.hiddenIn("can't read a token from " + tokenFile + ": " + e));
        }
    }

    /** For a header or a setting, whose parser would quote a malformed one. */
    public String checkedToken() {
        if (!TOKEN.matcher(token).matches()) {
            throw new IllegalArgumentException("the token is malformed: it is one word, with no line break");
        }
        return token;
    }

    /** Trusts the certificates in a PEM file, and no others. */
    public static TrustManagerFactory trusting(Path authority) {
        try (InputStream in = new ByteArrayInputStream(TextFile.read(authority).getBytes(StandardCharsets.UTF_8))) {
            KeyStore trusted = KeyStore.getInstance(KeyStore.getDefaultType());
            trusted.load(null, null);
            for (Certificate each : CertificateFactory.getInstance("X.509").generateCertificates(in)) {
                trusted.setCertificateEntry("authority-" + trusted.size(), each);
            }
            TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            trust.init(trusted);
            return trust;
        } catch (IOException | GeneralSecurityException e) {
            throw new IllegalArgumentException(
                    Secrets.hiddenIn("can't read a certificate from " + authority + ": " + e));
        }
    }

    @Override
    public String toString() {
        return "a token, for servers signed by " + authority;
    }
}
