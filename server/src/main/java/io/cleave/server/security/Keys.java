package io.cleave.server.security;

import io.cleave.common.ClusterCertificate;
import io.cleave.common.Credentials;
import io.cleave.core.access.Token;
import io.cleave.server.util.ConfigException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.net.Socket;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLSocket;
import javax.net.ssl.TrustManagerFactory;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.util.PemReader;

/**
 * One server's certificate, the authority that it trusts, and the tokens that it accepts. Whoever has a certificate
 * from that authority is a member of the cluster, and members trust each other fully. Any thread may use it.
 */
public final class Keys {
    static final String AUTHORITY = "ca.pem";
    static final String IDENTITY = "server.pem";
    static final String TOKENS = "tokens";

    private static final String AMONG_MEMBERS = "TLSv1.3";

    private final Path folder;
    private final CertifiedKey certified;
    private final KeyManagerFactory own;
    private final TrustManagerFactory trust;
    private final SSLContext blocking;
    private final Map<Side, SslContext> contexts = new ConcurrentHashMap<>();
    private final TokenFile tokens;

    /** Which end of which kind of connection this process is. */
    public enum Side {
        SERVING_CLIENTS,
        SERVING_MEMBERS,

        CALLING_MEMBERS
    }

    /** Reads one of the folders that {@link KeyFolder} makes for servers. */
    public Keys(Path folder) {
        this.folder = folder.toAbsolutePath();
        try {
            KeyStore identity = PemReader.loadKeyStore(
                    identityFile().toFile(), identityFile().toFile(), Optional.empty());
            String alias = identity.aliases().nextElement();
            X509Certificate certificate = (X509Certificate) identity.getCertificate(alias);
            certificate.checkValidity();
            certified = new CertifiedKey((PrivateKey) identity.getKey(alias, new char[0]), List.of(certificate));
            own = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
            own.init(identity, new char[0]);
            trust = Credentials.trusting(authorityFile());
            blocking = SSLContext.getInstance("TLS");
            blocking.init(own.getKeyManagers(), trust.getTrustManagers(), null);
        } catch (IOException | GeneralSecurityException | IllegalArgumentException e) {
            throw new ConfigException(
                    "can't use security.dir %s, which must be one of the folders that 'cleave keys create' makes under servers/: %s"
                            .formatted(folder, e));
        }
        tokens = new TokenFile(folder.resolve(TOKENS));
    }

    public Path authorityFile() {
        return folder.resolve(AUTHORITY);
    }

    /** The private key and the certificate. */
    public Path identityFile() {
        return folder.resolve(IDENTITY);
    }

    public CertifiedKey own() {
        return certified;
    }

    public X509TrustManager trust() {
        return (X509TrustManager) trust.getTrustManagers()[0];
    }

    /** See {@link ClusterCertificate}. */
    public String requestForOwnCertificate() {
        return ClusterCertificate.requestFor(certified.chain().get(0).getIssuerX500Principal());
    }

    /** Loads TLS now, so that no connection has to wait for that. */
    public void prepare(Side side) {
        contexts.computeIfAbsent(side, this::build);
    }

    public SslHandler handler(Side side, ByteBufAllocator allocator) {
        SslContext context = contexts.computeIfAbsent(side, this::build);
        return side == Side.SERVING_CLIENTS
                ? new ClientTls(context.newEngine(allocator))
                : context.newHandler(allocator);
    }

    /** For the JDK's own sockets and HTTP. */
    public SSLContext context() {
        return blocking;
    }

    /** Unconnected, and plain without keys. */
    public static Socket socketToMember(Optional<Keys> keys) throws IOException {
        return keys.isPresent() ? keys.get().blocking.getSocketFactory().createSocket() : new Socket();
    }

    /** Puts TLS on a connection that was accepted. Its handshake fails unless the caller is a member. */
    public SSLSocket servingMember(Socket accepted) throws IOException {
        SSLSocket socket = (SSLSocket) blocking.getSocketFactory().createSocket(accepted, null, /* autoClose= */ true);
        socket.setNeedClientAuth(true);
        socket.setEnabledProtocols(new String[] {AMONG_MEMBERS});
        return socket;
    }

    /** Reads the file. {@link TokenDirectory} adds what the table says. */
    List<Token> fileTokens() {
        return tokens.current().holders();
    }

    private SslContext build(Side side) {
        SslContextBuilder builder = switch (side) {
            case SERVING_CLIENTS -> SslContextBuilder.forServer(own).protocols("TLSv1.3", "TLSv1.2");
            case SERVING_MEMBERS ->
                SslContextBuilder.forServer(own).clientAuth(ClientAuth.REQUIRE).protocols(AMONG_MEMBERS);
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
