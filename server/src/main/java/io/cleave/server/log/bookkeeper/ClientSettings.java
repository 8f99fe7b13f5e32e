package io.cleave.server.log.bookkeeper;

import io.cleave.common.TextFile;
import io.cleave.server.config.Config;
import io.cleave.server.config.Setting;
import io.cleave.server.security.Keys;
import io.cleave.server.util.ConfigException;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.nio.file.Path;
import java.util.Properties;
import org.apache.bookkeeper.conf.ClientConfiguration;
import org.apache.bookkeeper.tls.TLSContextFactory;

/** The settings of BookKeeper's client: Cleave's choices, and over those the operator's own file. */
final class ClientSettings {
    private ClientSettings() {}

    /** Throws {@link ConfigException} if they can't work. */
    static ClientConfiguration of(Config config) {
        String uri = config.text(Setting.BOOKKEEPER_URI);
        if (!uri.matches("[\\w+-]+://[^/\\s,]+/\\S+")) {
            throw new ConfigException("%s can't be '%s': it looks like zk://host1:2181;host2:2181/ledgers"
                    .formatted(Setting.BOOKKEEPER_URI.key(), uri));
        }
        int threads = config.flag(Setting.SMALL) ? 1 : 4;
        ClientConfiguration settings = new ClientConfiguration();
        settings.setMetadataServiceUri(uri);
        settings.setNumIOThreads(threads);
        settings.setNumWorkerThreads(threads);
        // Its setter writes the wrong key in BookKeeper 4.18.
        settings.setProperty("allocatorPoolingConcurrency", threads);
        settings.setUseV2WireProtocol(true);
        // The client buffers every entry for a silent bookie until this runs out and the ledger is left.
        settings.setAddEntryTimeout(2);
        settings.setReadEntryTimeout(2);
        settings.setClientConnectTimeoutMillis(2_000);
        // By default a silent bookie costs a recovery two seconds for each entry. Other reads go by CopyReads.
        settings.setFirstSpeculativeReadTimeout(100);
        settings.setMaxSpeculativeReadTimeout(400);
        settings.setRecoveryReadBatchSize(16);
        // Its own retries come a whole session timeout later. Cleave's come at once.
        settings.setZkRetryBackoffMaxRetries(0);
        // Its throttle blocks the calling thread. LedgerAppender has a window instead.
        settings.setThrottleValue(0);
        config.keys().ifPresent(keys -> requireTls(settings, keys));
        overrides(config).forEach((key, value) -> settings.setProperty((String) key, value));
        // A failed bookie ends the ledger, so that the chain says where entries go. A stock ZooKeeper could hide a
        // change of bookies from a closer.
        settings.setMaxAllowedEnsembleChanges(0);
        // BookieConnections needs the statistics of each bookie.
        settings.setLimitStatsLogging(false);
        return settings;
    }

    private static void requireTls(ClientConfiguration settings, Keys keys) {
        settings.setTLSProviderFactoryClass(TLSContextFactory.class.getName());
        settings.setTLSProvider("JDK");
        settings.setTLSClientAuthentication(true);
        settings.setTLSKeyStoreType("PEM");
        settings.setTLSKeyStore(keys.identityFile().toString());
        settings.setTLSCertificatePath(keys.identityFile().toString());
        settings.setTLSTrustStoreType("PEM");
        settings.setTLSTrustStore(keys.authorityFile().toString());
    }

    private static Properties overrides(Config config) {
        Properties overrides = new Properties();
        String file = config.text(Setting.BOOKKEEPER_CLIENT_FILE);
        if (!file.isEmpty()) {
            try (Reader reader = new StringReader(TextFile.read(Path.of(file)))) {
                overrides.load(reader);
            } catch (IOException | IllegalArgumentException e) {
                throw new ConfigException("can't read " + Setting.BOOKKEEPER_CLIENT_FILE.key() + " " + file + ": " + e);
            }
        }
        return overrides;
    }
}
