package io.cleave.server.security;

import java.io.IOException;
import java.io.InputStream;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.bouncycastle.asn1.ASN1Primitive;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.x509.SubjectPublicKeyInfo;

/** A private key, and the certificates that go with it, its own first. */
public record CertifiedKey(PrivateKey key, List<X509Certificate> chain) {
    private static final Pattern KEY = Pattern.compile("-----BEGIN (RSA |EC )?PRIVATE KEY-----([^-]+)-----END");

    /** Takes PEM, with the key as PKCS #8, PKCS #1 or SEC 1. No complaint quotes the text. */
    public static CertifiedKey parse(String certificates, String key) throws GeneralSecurityException {
        List<X509Certificate> chain = certificatesIn(certificates);
        PublicKey certified = chain.get(0).getPublicKey();
        Matcher block = KEY.matcher(key);
        if (!block.find()) {
            throw new GeneralSecurityException(
                    key.contains("ENCRYPTED")
                            ? "the key must not be encrypted"
                            : "there is no private key in PEM, as ASCII or UTF-8");
        }
        try {
            PrivateKey parsed = KeyFactory.getInstance(certified.getAlgorithm())
                    .generatePrivate(new PKCS8EncodedKeySpec(asPkcs8(block, certified)));
            if (arePair(parsed, certified)) {
                return new CertifiedKey(parsed, chain);
            }
        } catch (IOException | GeneralSecurityException | IllegalArgumentException unfit) {
            // It is of another kind than the certificate's, or damaged.
        }
        throw new GeneralSecurityException("the key is not that of the first certificate");
    }

    /** At least one. */
    public static List<X509Certificate> certificatesIn(String pem) throws GeneralSecurityException {
        List<X509Certificate> found = new ArrayList<>();
        for (InputStream block : Pem.blocksIn(pem, "CERTIFICATE")) {
            found.add((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(block));
        }
        if (found.isEmpty()) {
            throw new GeneralSecurityException("there is no certificate in PEM");
        }
        return found;
    }

    private static byte[] asPkcs8(Matcher block, PublicKey certified) throws IOException {
        byte[] bytes = Base64.getMimeDecoder().decode(block.group(2));
        if (block.group(1) == null) {
            return bytes;
        }
        var algorithm = SubjectPublicKeyInfo.getInstance(certified.getEncoded()).getAlgorithm();
        return new PrivateKeyInfo(algorithm, ASN1Primitive.fromByteArray(bytes)).getEncoded();
    }

    private static boolean arePair(PrivateKey key, PublicKey certified) throws GeneralSecurityException {
        Signature signature = Signature.getInstance(
                switch (key.getAlgorithm()) {
                    case "RSA" -> "SHA256withRSA";
                    case "EC" -> "SHA256withECDSA";
                    default -> key.getAlgorithm();
                });
        signature.initSign(key);
        byte[] sample = signature.sign();
        signature.initVerify(certified);
        return signature.verify(sample);
    }

    @Override
    public String toString() {
        return chain.get(0).getSubjectX500Principal().toString();
    }
}
