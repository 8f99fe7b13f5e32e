package io.cleave.server.identity;

import io.cleave.core.Bugs;
import io.cleave.core.access.Identity;
import io.cleave.core.access.Proof;
import io.cleave.core.access.UnprovenException;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.Keys;
import io.cleave.server.security.Vouchers;
import io.cleave.server.util.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.SslHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** How one node or gateway shows itself to clients, and checks who they are. Thread-safe. */
public final class Identities implements AutoCloseable {
    private static final Map<Setting, Setting> NEEDS = Map.of(
            Setting.CLIENTS_KEY, Setting.CLIENTS_CERTIFICATE,
            Setting.CLIENTS_REVOKED, Setting.CLIENTS_AUTHORITY,
            Setting.OAUTH_ISSUER, Setting.OAUTH_JWKS_URI,
            Setting.OAUTH_AUDIENCE, Setting.OAUTH_JWKS_URI,
            Setting.OAUTH_AUTHORITY, Setting.OAUTH_JWKS_URI);

    private final Keys keys;
    private final Vouchers vouchers;
    private final Optional<PortTls> tls;
    private final Optional<OAuthTokens> oauth;

    /** It serves no client, since any stranger can give it work. */
    private final ScheduledExecutorService thread =
            Executors.newSingleThreadScheduledExecutor(new DefaultThreadFactory("identities", true));

    private Identities(Config config, Keys keys, Optional<Path> folder) {
        this.keys = keys;
        vouchers = new Vouchers(keys, config.words(Setting.CLIENTS_GATEWAYS));
        tls = config.ifGiven(Setting.CLIENTS_CERTIFICATE)
                .or(() -> config.ifGiven(Setting.CLIENTS_AUTHORITY))
                .map(given -> new PortTls(config, keys));
        oauth = config.ifGiven(Setting.OAUTH_JWKS_URI).map(given -> new OAuthTokens(config, folder, thread));
        keys.prepare(Keys.Side.SERVING_CLIENTS);
        tls.ifPresent(own -> {
            var unused = thread.scheduleWithFixedDelay(Bugs.guarded(own::reread), 0, 1, TimeUnit.SECONDS);
        });
    }

    /** With the cluster's certificate, tokens and SCRAM. */
    public static Identities ofClusterAlone(Keys keys) {
        return new Identities(new Config(Map.of()), keys, Optional.empty());
    }

    /**
     * Empty without keys.
     *
     * @param folder the process's own, if it has one
     */
    public static Optional<Identities> of(Config config, Optional<Keys> keys, Optional<Path> folder) {
        for (Setting setting : config.given().keySet()) {
            if (setting.isAboutIdentities() && config.ifGiven(setting).isPresent()) {
                checkWhatItNeeds(setting, config, keys);
            }
        }
        return keys.map(own -> new Identities(config, own, folder));
    }

    public Vouchers vouchers() {
        return vouchers;
    }

    public SslHandler newTls(ByteBufAllocator allocator) {
        return tls.map(PortTls::newHandler).orElseGet(() -> keys.handler(Keys.Side.SERVING_CLIENTS, allocator));
    }

    public boolean takesOAuth() {
        return oauth.isPresent();
    }

    /** Not until the provider's keys have been fetched. */
    public boolean canJudgeOAuth() {
        return oauth.filter(OAuthTokens::hasKeys).isPresent();
    }

    /** This and the next fail with an {@link UnprovenException} if the credential is no good, and otherwise if there is no telling. */
    public CompletableFuture<Proof> proveByOAuth(String token) {
        return oauth.orElseThrow().prove(token);
    }

    /** @param chain from a handshake of {@link #newTls}, so the client has its key */
    public CompletableFuture<Proof> proveByCertificate(X509Certificate[] chain) {
        return CompletableFuture.supplyAsync(() -> tls.orElseThrow().prove(chain), thread);
    }

    /** The result stands in for a token's secret. */
    public CompletableFuture<String> vouchFor(List<Identity> proven) {
        return CompletableFuture.supplyAsync(() -> vouchers.signFor(proven), thread);
    }

    @Override
    public void close() {
        oauth.ifPresent(OAuthTokens::close);
        thread.shutdownNow();
    }

    private static void checkWhatItNeeds(Setting setting, Config config, Optional<Keys> keys) {
        if (keys.isEmpty()) {
            throw new ConfigException(setting.key() + " needs security.dir, or --security-dir for a gateway");
        }
        Setting needed = NEEDS.getOrDefault(setting, setting);
        if (config.ifGiven(needed).isEmpty()) {
            throw new ConfigException(setting.key() + " needs " + needed.key());
        }
    }
}
