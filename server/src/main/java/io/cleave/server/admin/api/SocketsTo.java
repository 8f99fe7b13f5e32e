package io.cleave.server.admin.api;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketAddress;
import javax.net.ssl.SSLSocketFactory;

/**
 * Has the JDK's HTTPS client connect to a chosen address of a name, and still check the certificate against the name. That
 * client asks for an unconnected socket first, and puts TLS on top of it if it is a plain one.
 */
final class SocketsTo extends SSLSocketFactory {
    private final InetSocketAddress chosen;
    private final SSLSocketFactory tls;

    SocketsTo(InetSocketAddress chosen, SSLSocketFactory tls) {
        this.chosen = chosen;
        this.tls = tls;
    }

    @Override
    public Socket createSocket() {
        return new Socket() {
            @Override
            public void connect(SocketAddress first, int timeoutMs) throws IOException {
                super.connect(chosen, timeoutMs);
            }
        };
    }

    @Override
    public Socket createSocket(Socket connected, String host, int port, boolean autoClose) throws IOException {
        return tls.createSocket(connected, host, port, autoClose);
    }

    @Override
    public Socket createSocket(String host, int port) throws IOException {
        return createSocket(new Socket(chosen.getAddress(), chosen.getPort()), host, port, true);
    }

    @Override
    public Socket createSocket(String host, int port, InetAddress local, int localPort) throws IOException {
        return tls.createSocket(host, port, local, localPort);
    }

    @Override
    public Socket createSocket(InetAddress host, int port) throws IOException {
        return tls.createSocket(host, port);
    }

    @Override
    public Socket createSocket(InetAddress host, int port, InetAddress local, int localPort) throws IOException {
        return tls.createSocket(host, port, local, localPort);
    }

    @Override
    public String[] getDefaultCipherSuites() {
        return tls.getDefaultCipherSuites();
    }

    @Override
    public String[] getSupportedCipherSuites() {
        return tls.getSupportedCipherSuites();
    }
}
