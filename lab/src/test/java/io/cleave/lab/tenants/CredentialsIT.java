package io.cleave.lab.tenants;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.UnprovenException;
import io.cleave.lab.kafka.Stock;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.identity.Identities;
import io.cleave.server.security.CertifiedKey;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Vouchers;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jose4j.jws.JsonWebSignature;
import org.jose4j.jwt.NumericDate;
import org.jose4j.keys.HmacKey;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** How one process judges OAuth's tokens, certificates, vouchers and the files that it is given. There is no cluster. */
class CredentialsIT {
    private static final List<Identity> BILLING = List.of(new Identity(Identity.Kind.OAUTH, "billing"));

    private final MockProvider provider = new MockProvider();

    @TempDir
    Path folder;

    private KeyFolder cluster;
    private Keys keys;

    CredentialsIT() throws IOException {}

    @BeforeEach
    void makeKeys() {
        cluster = new KeyFolder(folder.resolve("keys")).create();
        keys = new Keys(cluster.addHost("127.0.0.1"));
    }

    @AfterEach
    void stop() {
        provider.close();
    }

    @Test
    void aTokenThatIsWrongInAnyWayIsRefusedWithTheReason() throws Exception {
        String[] good = provider.token(claims -> {}).split("\\.", -1);
        String[] other = provider.token("intruder", Duration.ofHours(1)).split("\\.", -1);
        JsonWebSignature bySharedKey = new JsonWebSignature();
        bySharedKey.setAlgorithmHeaderValue("HS256");
        bySharedKey.setKey(new HmacKey(new byte[32]));
        bySharedKey.setEncodedPayload(good[1]);
        String unsigned = Base64.getUrlEncoder().encodeToString("{\"alg\":\"none\"}".getBytes(StandardCharsets.UTF_8));
        Map<String, String> reasons = Map.of(
                provider.token(claims -> claims.setIssuer("https://other.test")),
                "issuer",
                provider.token(claims -> claims.setAudience("other")),
                "audience",
                provider.token(claims -> claims.unsetClaim("exp")),
                "with an expiry",
                provider.token("billing", Duration.ofSeconds(-2)),
                "has expired",
                provider.token(claims -> {
                    claims.setNotBefore(NumericDate.fromSeconds(1L << 33));
                    claims.setExpirationTime(NumericDate.fromSeconds((1L << 33) + 60));
                }),
                "valid yet",
                provider.token(claims -> claims.unsetClaim("sub")),
                "no claim sub",
                String.join(".", good[0], good[1], other[2]),
                "has signed",
                String.join(".", unsigned, good[1], ""),
                "signed",
                bySharedKey.getCompactSerialization(),
                "signed",
                "opaque",
                "not a JWT");

        try (Identities identities = with(provider.settings())) {
            assertThat(identities.proveByOAuth(String.join(".", good)).get().identities())
                    .isEqualTo(BILLING);
            reasons.forEach((token, reason) -> assertThatThrownBy(identities.proveByOAuth(token)::join)
                    .cause()
                    .isInstanceOf(UnprovenException.class)
                    .hasMessageContaining(reason)
                    .hasMessageNotContaining(token));
        }
    }

    @Test
    void aClaimMayListSeveralIdentities() throws Exception {
        Map<Setting, String> settings = new HashMap<>(provider.settings());
        settings.put(Setting.OAUTH_CLAIM, "groups");
        String token = provider.token(claims -> claims.setStringListClaim("groups", "b", "a\noauth:admin", "a"));

        try (Identities identities = with(settings)) {
            assertThat(identities.proveByOAuth(token).get().identities())
                    .map(Identity::name)
                    .containsExactly("a", "b");
        }
    }

    @Test
    void knownKeysOutlastTheProviderAndARestart_untilTheyAreWithdrawn() throws Exception {
        String early = provider.token(claims -> {});
        try (Identities first = with(provider.settings())) {
            first.proveByOAuth(early).get();
        }
        provider.isDown = true;
        provider.replaceKey();
        String late = provider.token(claims -> {});

        try (Identities restarted = with(provider.settings())) {
            Proof proof = restarted.proveByOAuth(early).get();
            assertThatThrownBy(restarted.proveByOAuth(late)::join).cause().isNotInstanceOf(UnprovenException.class);
            assertThat(proof.holds()).isTrue();

            provider.isDown = false;
            assertThat(restarted.proveByOAuth(late).get().holds()).isTrue();
            assertThat(proof.holds()).isFalse();
        }
    }

    @Test
    void aRevocationEndsAProof_andAnUnusableListUndoesNone() throws Exception {
        Company company = Company.found(folder.resolve("acme")).issue("billing").issue("other");
        X509Certificate[] billing = chainOf(company, "billing");
        X509Certificate[] foreign =
                chainOf(Company.found(folder.resolve("foreign")).issue("billing"), "billing");

        try (Identities identities = with(Map.of(
                Setting.CLIENTS_AUTHORITY, company.authority().toString(),
                Setting.CLIENTS_REVOKED, company.revocations().toString()))) {
            Proof proof = identities.proveByCertificate(billing).get();
            Proof other =
                    identities.proveByCertificate(chainOf(company, "other")).get();
            assertThat(proof.identities()).map(Identity::text).containsExactly("certificate:CN=billing,O=Acme");
            assertThat(proof.expiry()).isEqualTo(billing[0].getNotAfter().toInstant());
            assertThatThrownBy(identities.proveByCertificate(foreign)::join)
                    .hasCauseInstanceOf(UnprovenException.class);

            company.revoke("billing");
            await().atMost(Stock.TIMEOUT).until(() -> !proof.holds());
            Files.writeString(company.revocations(), "");
            await().during(Duration.ofSeconds(2))
                    .atMost(Stock.TIMEOUT)
                    .until(() -> identities
                            .proveByCertificate(billing)
                            .handle((proven, refusal) -> refusal != null)
                            .get());
            assertThat(other.holds()).isTrue();
        }
    }

    @Test
    void noListOfRevocationsIsPassedOver_howeverTheyWereJoined() throws Exception {
        Company company = Company.found(folder.resolve("acme")).issue("billing");
        company.revoke("billing");
        company.openssl("crl -in @revoked.crl -outform der -out @revoked.der");
        Company another = Company.found(folder.resolve("another"));
        another.openssl("crl -in @revoked.crl -outform der -out @revoked.der");
        String pem = Files.readString(company.revocations());
        String der = Files.readString(company.folder().resolve("revoked.der"), ISO_8859_1);
        String otherPem = Files.readString(another.revocations());
        String otherDer = Files.readString(another.folder().resolve("revoked.der"), ISO_8859_1);
        String mark = new String("\uFEFF".getBytes(UTF_8), ISO_8859_1);
        Path file = folder.resolve("joined.crl");
        Map<Setting, String> settings = Map.of(
                Setting.CLIENTS_AUTHORITY, company.authority().toString(), Setting.CLIENTS_REVOKED, file.toString());

        for (String joined : List.of(
                otherPem + pem.indent(2),
                otherPem.strip() + pem,
                mark + otherPem + mark + pem.replace("\n", "\r\n"),
                otherPem + Files.readString(company.authority()) + pem,
                otherDer + der + "\n")) {
            Files.writeString(file, joined, ISO_8859_1);
            try (Identities identities = with(settings)) {
                assertThatThrownBy(identities.proveByCertificate(chainOf(company, "billing"))::join)
                        .hasMessageContaining("is revoked");
            }
        }
        for (String joined : List.of(
                otherPem + new String(pem.getBytes(UTF_16), ISO_8859_1),
                otherPem + pem.substring(0, 100),
                otherPem + pem.substring(0, 12),
                der + otherPem,
                otherDer + "\n" + der)) {
            Files.writeString(file, joined, ISO_8859_1);
            assertThatThrownBy(() -> with(settings)).hasMessageContaining("can't use");
        }
    }

    @Test
    void keysAreReadInEveryUsualForm_andOthersAreExplained() throws Exception {
        Company company = Company.found(folder.resolve("acme")).issue("curve").issueWithRsa("rsa");
        company.openssl("pkey -traditional -in @curve.key -out @sec1.key");
        company.openssl("pkey -traditional -in @rsa.key -out @pkcs1.key");
        company.openssl("pkey -aes128 -passout pass:word -in @rsa.key -out @locked.key");
        company.openssl("pkey -traditional -aes128 -passout pass:word -in @rsa.key -out @old-locked.key");
        String both = "\uFEFFBag Attributes\n" + Files.readString(company.key("rsa"))
                + Files.readString(company.certificate("rsa")) + Files.readString(company.authority());
        Path fromWindows = Files.writeString(folder.resolve("both.pem"), both.replace("\n", "\r\n"));

        with(Map.of(Setting.CLIENTS_CERTIFICATE, fromWindows.toString())).close();
        withPair(company, "curve", "sec1").close();
        withPair(company, "rsa", "pkcs1").close();
        Map.of(
                        "locked",
                        "not be encrypted",
                        "old-locked",
                        "not be encrypted",
                        "curve",
                        "not that of",
                        "none",
                        "NoSuchFile")
                .forEach((key, reason) -> assertThatThrownBy(() -> withPair(company, "rsa", key))
                        .isInstanceOf(ConfigException.class)
                        .hasMessageContaining(reason));
        assertThatThrownBy(() -> withPair(company, "curve", "ca")).hasMessageContaining("not that of");
    }

    @Test
    void unsafeOrIncompleteSettingsAreRefused() {
        Map<Setting, String> inTheClear = new HashMap<>(provider.settings());
        inTheClear.put(Setting.OAUTH_JWKS_URI, "http://127.0.0.1.provider.test/keys");

        assertThatThrownBy(() -> with(inTheClear)).hasMessageContaining("https");
        assertThatThrownBy(() -> with(Map.of(Setting.OAUTH_JWKS_URI, provider.address("keys"))))
                .hasMessage("oauth.jwks.uri needs oauth.issuer");
        assertThatThrownBy(() -> with(Map.of(Setting.CLIENTS_REVOKED, "list")))
                .hasMessageContaining("clients.authority");
        assertThatThrownBy(() -> Identities.of(configOf(provider.settings()), Optional.empty(), Optional.empty()))
                .hasMessageContaining("needs security.dir");
    }

    @Test
    void onlyAMembersOrAListedGatewaysVoucherIsBelieved() {
        Vouchers node = new Vouchers(keys, List.of("listed.test"));
        KeyFolder another = new KeyFolder(folder.resolve("another")).create();
        String[] genuine = voucherBy(cluster.addHost("member.test")).split("\\.", -1);
        String[] forOthers = node.signFor(List.of()).split("\\.", -1);

        assertThat(node.read(String.join(".", genuine))).contains(BILLING);
        assertThat(node.read(voucherBy(cluster.addGateway("listed.test")))).contains(BILLING);
        assertThat(node.read(voucherBy(cluster.addGateway("unlisted.test")))).isEmpty();
        assertThat(node.read(voucherBy(another.addHost("listed.test")))).isEmpty();
        forOthers[2] = genuine[2];
        assertThat(node.read(String.join(".", forOthers))).isEmpty();
        assertThat(node.read(genuine[0] + ".")).isEmpty();
    }

    private static String voucherBy(Path keyFolder) {
        return new Vouchers(new Keys(keyFolder), List.of()).signFor(BILLING);
    }

    private static X509Certificate[] chainOf(Company company, String name) throws Exception {
        return CertifiedKey.certificatesIn(Files.readString(company.certificate(name)))
                .toArray(X509Certificate[]::new);
    }

    private Identities withPair(Company company, String certificate, String key) {
        return with(Map.of(
                Setting.CLIENTS_CERTIFICATE, company.certificate(certificate).toString(),
                Setting.CLIENTS_KEY, company.key(key).toString()));
    }

    private Identities with(Map<Setting, String> settings) {
        return Identities.of(configOf(settings), Optional.of(keys), Optional.of(folder))
                .orElseThrow();
    }

    private static Config configOf(Map<Setting, String> settings) {
        Map<String, String> byKey = new HashMap<>();
        settings.forEach((setting, value) -> byKey.put(setting.key(), value));
        return new Config(byKey);
    }
}
