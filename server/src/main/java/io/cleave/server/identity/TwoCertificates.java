package io.cleave.server.identity;

import io.cleave.server.security.CertifiedKey;
import java.net.Socket;
import java.security.Principal;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.X509ExtendedKeyManager;
import org.jspecify.annotations.Nullable;

/** Shows the cluster's certificate to a caller that has asked for it, as gateways do, and the other one to all the rest. */
final class TwoCertificates extends X509ExtendedKeyManager {
    private static final String FOR_CLIENTS = "clients";

    private final String request;
    private final CertifiedKey ofCluster;
    private final CertifiedKey forClients;

    /** @param request the application protocol by which a caller asks */
    TwoCertificates(String request, CertifiedKey ofCluster, CertifiedKey forClients) {
        this.request = request;
        this.ofCluster = ofCluster;
        this.forClients = forClients;
    }

    @Override
    public @Nullable String chooseEngineServerAlias(String keyType, Principal[] issuers, SSLEngine engine) {
        String alias = request.equals(engine.getHandshakeApplicationProtocol()) ? request : FOR_CLIENTS;
        return named(alias).key().getAlgorithm().equals(keyType) ? alias : null;
    }

    @Override
    public X509Certificate[] getCertificateChain(String alias) {
        return named(alias).chain().toArray(X509Certificate[]::new);
    }

    @Override
    public PrivateKey getPrivateKey(String alias) {
        return named(alias).key();
    }

    @Override
    public String[] getServerAliases(String keyType, Principal[] issuers) {
        return new String[] {request, FOR_CLIENTS};
    }

    @Override
    public @Nullable String chooseServerAlias(String keyType, Principal[] issuers, Socket socket) {
        return null;
    }

    @Override
    public String[] getClientAliases(String keyType, Principal[] issuers) {
        return new String[0];
    }

    @Override
    public @Nullable String chooseClientAlias(String[] keyTypes, Principal[] issuers, Socket socket) {
        return null;
    }

    private CertifiedKey named(String alias) {
        return alias.equals(FOR_CLIENTS) ? forClients : ofCluster;
    }
}
