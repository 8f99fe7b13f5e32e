package io.cleave.lab.tenants;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.common.Credentials;
import io.cleave.core.ring.Address;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.Optional;
import javax.net.ssl.KeyManager;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.SaslAuthenticateRequestData;
import org.apache.kafka.common.message.SaslHandshakeRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.requests.RequestUtils;
import org.apache.zookeeper.util.PemReader;
import org.jspecify.annotations.Nullable;

/** A connection that has logged in, sends whatever it is told to, and ignores throttle times. */
final class TenantSocket implements AutoCloseable {
    private final Address address;
    private final Opening opening;
    private Socket socket = new Socket();

    private interface Opening {
        void open(TenantSocket tenant) throws IOException, GeneralSecurityException;
    }

    TenantSocket(Address address, Credentials credentials) throws IOException, GeneralSecurityException {
        this(address, tenant -> {
            tenant.socket = secured(address, address.host(), credentials.authority(), null);
            tenant.logIn("PLAIN", "\0test\0" + credentials.token());
        });
    }

    private TenantSocket(Address address, Opening opening) throws IOException, GeneralSecurityException {
        this.address = address;
        this.opening = opening;
        connect();
    }

    static TenantSocket byOAuth(Address address, Path authority, String token)
            throws IOException, GeneralSecurityException {
        return new TenantSocket(address, tenant -> {
            tenant.socket = secured(address, address.host(), authority, null);
            tenant.logInByOAuth(token);
        });
    }

    static TenantSocket byCertificate(Address address, Company company, String name)
            throws IOException, GeneralSecurityException {
        KeyManagerFactory own = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        own.init(
                PemReader.loadKeyStore(
                        company.certificate(name).toFile(), company.key(name).toFile(), Optional.empty()),
                new char[0]);
        return new TenantSocket(address, tenant -> {
            tenant.socket = secured(address, address.host(), company.authority(), own.getKeyManagers());
            tenant.call(new MetadataRequestData(), 12);
        });
    }

    /** @param name which the server's certificate must cover */
    static SSLSocket secured(Address address, String name, Path authority, KeyManager @Nullable [] own)
            throws IOException, GeneralSecurityException {
        SSLContext tls = SSLContext.getInstance("TLS");
        tls.init(own, Credentials.trusting(authority).getTrustManagers(), null);
        Socket plain = new Socket(address.host(), address.port());
        plain.setSoTimeout(60_000);
        plain.setTcpNoDelay(true);
        SSLSocket socket = (SSLSocket) tls.getSocketFactory().createSocket(plain, name, address.port(), true);
        SSLParameters parameters = socket.getSSLParameters();
        parameters.setEndpointIdentificationAlgorithm("HTTPS");
        socket.setSSLParameters(parameters);
        return socket;
    }

    boolean isTo(Address other) {
        return address.equals(other);
    }

    void connect() throws IOException, GeneralSecurityException {
        socket.close();
        opening.open(this);
    }

    void logInByOAuth(String token) throws IOException {
        logIn("OAUTHBEARER", "n,,\1auth=Bearer " + token + "\1\1");
    }

    private void logIn(String mechanism, String message) throws IOException {
        call(new SaslHandshakeRequestData().setMechanism(mechanism), 1);
        byte[] proof = message.getBytes(StandardCharsets.UTF_8);
        assertThat(call(new SaslAuthenticateRequestData().setAuthBytes(proof), 1)
                        .errorCounts())
                .containsOnlyKeys(Errors.NONE);
    }

    AbstractResponse call(ApiMessage request, int version) throws IOException {
        RequestHeader header = new RequestHeader(ApiKeys.forId(request.apiKey()), (short) version, "test", 0);
        ByteBuffer body = RequestUtils.serialize(header.data(), header.headerVersion(), request, (short) version);
        socket.getOutputStream()
                .write(ByteBuffer.allocate(Integer.BYTES + body.remaining())
                        .putInt(body.remaining())
                        .put(body)
                        .array());
        DataInputStream in = new DataInputStream(socket.getInputStream());
        byte[] frame = new byte[in.readInt()];
        in.readFully(frame);
        return AbstractResponse.parseResponse(ByteBuffer.wrap(frame), header);
    }

    /** Waits for the server to say something or to hang up. */
    boolean isClosedByServer() throws IOException {
        try {
            return socket.getInputStream().read() < 0;
        } catch (SocketException reset) {
            return true;
        }
    }

    @Override
    public void close() throws IOException {
        // Or TLS would wait to hear the goodbye of a server that is throttling this connection.
        socket.setSoTimeout(1);
        socket.close();
    }
}
