package io.cleave.server.security;

import io.cleave.client.Credentials;
import io.cleave.server.config.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.cert.X509Certificate;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLServerSocket;
import javax.net.ssl.TrustManagerFactory;
import org.apache.zookeeper.util.PemReader;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One server's certificate, the authority that it trusts, and the tokens that it accepts. Whoever has a certificate
 * from that authority is a member of the cluster, and members trust each other fully. Any thread may use it.
 */
public final class Keys {
    static final String AUTHORITY = "ca.pem";
    static final String IDENTITY = "server.pem";
    static final String TOKENS = "tokens";

    private static final Logger LOG = LoggerFactory.getLogger(Keys.class);
    private static final String AMONG_MEMBERS = "TLSv1.3";

    private final Path folder;
    private final KeyManagerFactory own;
    private final TrustManagerFactory trust;
    private final SSLContext blocking;
    private final Map<Side, SslContext> contexts = new ConcurrentHashMap<>();
    private Tokens tokens;
    private FileTime tokensWritten;

    /** Which end of which kind of connection this process is. */
    public enum Side {
        SERVING_CLIENTS,
        SERVING_MEMBERS,
        /** BookKeeper answers once in plain text, to agree to TLS. */
        SERVING_MEMBERS_AFTER_ONE_ANSWER,
        CALLING_MEMBERS
    }

    /** Reads one of the folders that {@link KeyFolder} makes for servers. */
    public Keys(Path folder) {
        this.folder = folder.toAbsolutePath();
        try {
            KeyStore identity = PemReader.loadKeyStore(
                    identityFile().toFile(), identityFile().toFile(), Optional.empty());
            ((X509Certificate) identity.getCertificate(identity.aliases().nextElement())).checkValidity();
            own = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            own.init(identity, new char[0]);
            trust = Credentials.trusting(authorityFile());
            blocking = SSLContext.getInstance("TLS");
            blocking.init(own.getKeyManagers(), trust.getTrustManagers(), null);
            tokensWritten = Files.getLastModifiedTime(folder.resolve(TOKENS));
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigException(
                    "can't use security.dir %s, which must be one of the folders that 'cleave keys create' makes under servers/: %s"
                            .formatted(folder, e));
        }
        tokens = Tokens.read(folder.resolve(TOKENS));
    }

    public Path authorityFile() {
        return folder.resolve(AUTHORITY);
    }

    /** The private key and the certificate. */
    public Path identityFile() {
        return folder.resolve(IDENTITY);
    }

    /** Loads TLS now, so that no connection has to wait for that. */
    public void prepare(Side side) {
        contexts.computeIfAbsent(side, this::build);
    }

    public SslHandler handler(Side side, ByteBufAllocator allocator) {
        return contexts.computeIfAbsent(side, this::build).newHandler(allocator);
    }

    /** For the JDK's own sockets and HTTP. */
    public SSLContext context() {
        return blocking;
    }

    /** Unconnected, and plain without keys. */
    public static Socket socketToMember(Optional<Keys> keys) throws IOException {
        return keys.isPresent() ? keys.get().blocking.getSocketFactory().createSocket() : new Socket();
    }

    /** Unbound. */
    public ServerSocket listenerForMembers() throws IOException {
        SSLServerSocket listener =
                (SSLServerSocket) blocking.getServerSocketFactory().createServerSocket();
        listener.setNeedClientAuth(true);
        listener.setEnabledProtocols(new String[] {AMONG_MEMBERS});
        return listener;
    }

    /** Notices a replaced file, so that tokens are given and revoked without a restart. */
    public synchronized Optional<Tokens.Holder> holderOf(String token) {
        try {
            FileTime written = Files.getLastModifiedTime(folder.resolve(TOKENS));
            if (!written.equals(tokensWritten)) {
                tokensWritten = written;
                tokens = Tokens.read(folder.resolve(TOKENS));
            }
        } catch (ConfigException damaged) {
            LOG.error("keeping the tokens from before: {}", damaged.getMessage());
        } catch (IOException beingReplaced) {
            LOG.debug("keeping the tokens from before", beingReplaced);
        }
        return tokens.holderOf(token);
    }

    private SslContext build(Side side) {
        SslContextBuilder builder = switch (side) {
            case SERVING_CLIENTS -> SslContextBuilder.forServer(own).protocols("TLSv1.3", "TLSv1.2");
            case SERVING_MEMBERS, SERVING_MEMBERS_AFTER_ONE_ANSWER ->
                SslContextBuilder.forServer(own)
                        .clientAuth(ClientAuth.REQUIRE)
                        .protocols(AMONG_MEMBERS)
                        .startTls(side == Side.SERVING_MEMBERS_AFTER_ONE_ANSWER);
            case CALLING_MEMBERS ->
                SslContextBuilder.forClient()
                        .keyManager(own)
                        .protocols(AMONG_MEMBERS)
                        .endpointIdentificationAlgorithm(null);
        };
        try {
            return builder.trustManager(trust).build();
        } catch (SSLException e) {
            throw new ConfigException("can't set up TLS with the keys in " + folder + ": " + e);
        }
    }
}
