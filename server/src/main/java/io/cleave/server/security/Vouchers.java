package io.cleave.server.security;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.cleave.common.Secrets;
import io.cleave.core.access.Identity;
import io.cleave.server.util.IntervalLimiter;
import java.security.GeneralSecurityException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.jose4j.jwa.AlgorithmConstraints;
import org.jose4j.jws.AlgorithmIdentifiers;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.lang.JoseException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A process's word that a client has proved some identities to it, signed with the key that the cluster's authority gave it. It stands
 * in for the client's token at the nodes, and never leaves the cluster. It doesn't expire: its signer ends the client's connections.
 * Thread-safe.
 */
public final class Vouchers {
    private static final Logger LOG = LoggerFactory.getLogger(Vouchers.class);
    private static final String PREFIX = Secrets.PREFIX + "voucher.";
    private static final String ALGORITHM = AlgorithmIdentifiers.ECDSA_USING_P256_CURVE_AND_SHA256;

    /** In characters. */
    private static final int KEPT = 8 << 20;

    private final Keys keys;
    private final List<String> gateways;
    private final IntervalLimiter warnings = new IntervalLimiter(Duration.ofSeconds(10));

    /** Signatures differ each time, and a gateway has one set of connections for each voucher. */
    private final Cache<List<Identity>, String> signed = CacheBuilder.newBuilder()
            .maximumWeight(KEPT)
            .<List<Identity>, String>weigher((identities, voucher) -> voucher.length())
            .build();

    private final Cache<String, List<Identity>> believed = CacheBuilder.newBuilder()
            .maximumWeight(KEPT)
            .<String, List<Identity>>weigher((voucher, identities) -> voucher.length())
            .build();

    /** @param gateways the hosts of those whose word is taken. A member's always is. */
    public Vouchers(Keys keys, List<String> gateways) {
        this.keys = keys;
        this.gateways = gateways;
    }

    public static boolean isVoucher(String secret) {
        return secret.startsWith(PREFIX);
    }

    /** @param identities which are all legal */
    public String signFor(List<Identity> identities) {
        return signed.asMap().computeIfAbsent(identities, this::sign);
    }

    /** Empty unless its signer is believed. */
    public Optional<List<Identity>> read(String voucher) {
        Optional<List<Identity>> known = Optional.ofNullable(believed.getIfPresent(voucher));
        if (known.isPresent() || !isVoucher(voucher)) {
            return known;
        }
        try {
            Optional<List<Identity>> found = verify(voucher.substring(PREFIX.length()));
            found.ifPresent(identities -> believed.put(voucher, identities));
            return found;
        } catch (JoseException | GeneralSecurityException | RuntimeException malformed) {
            return Optional.empty();
        }
    }

    private String sign(List<Identity> identities) {
        JsonWebSignature voucher = new JsonWebSignature();
        voucher.setAlgorithmHeaderValue(ALGORITHM);
        voucher.setCertificateChainHeaderValue(keys.own().chain().get(0));
        voucher.setPayload(identities.stream().map(Identity::text).collect(Collectors.joining("\n")));
        voucher.setKey(keys.own().key());
        try {
            return PREFIX + voucher.getCompactSerialization();
        } catch (JoseException e) {
            throw new IllegalStateException("can't sign with " + keys.identityFile(), e);
        }
    }

    private Optional<List<Identity>> verify(String text) throws JoseException, GeneralSecurityException {
        JsonWebSignature voucher = new JsonWebSignature();
        voucher.setAlgorithmConstraints(
                new AlgorithmConstraints(AlgorithmConstraints.ConstraintType.PERMIT, ALGORITHM));
        voucher.setCompactSerialization(text);
        X509Certificate signer = voucher.getLeafCertificateHeaderValue();
        keys.trust().checkServerTrusted(new X509Certificate[] {signer}, "ECDHE_ECDSA");
        voucher.setKey(signer.getPublicKey());
        if (!voucher.verifySignature() || !isBelieved(signer)) {
            return Optional.empty();
        }
        return Optional.of(voucher.getPayload()
                .lines()
                .flatMap(line -> Identity.parse(line).stream())
                .toList());
    }

    private boolean isBelieved(X509Certificate signer) throws GeneralSecurityException {
        List<Object> hosts = Objects.requireNonNull(signer.getSubjectAlternativeNames()).stream()
                .<Object>map(name -> name.get(1))
                .toList();
        boolean isMember = signer.getExtendedKeyUsage().contains(KeyPurposeId.id_kp_clientAuth.getId());
        if (isMember || gateways.stream().anyMatch(hosts::contains)) {
            return true;
        }
        if (warnings.isDue()) {
            LOG.warn("refused a client of the gateway at {}, since clients.gateways doesn't list that", hosts.get(0));
        }
        return false;
    }
}
