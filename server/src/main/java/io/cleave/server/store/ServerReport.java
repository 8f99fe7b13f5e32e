package io.cleave.server.store;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.IOException;
import java.net.Socket;
import org.apache.zookeeper.client.ZKClientConfig;
import org.apache.zookeeper.common.ClientX509Util;
import org.apache.zookeeper.common.X509Exception;

/** What a ZooKeeper server answers to {@code srvr}, the one question of that kind that it always allows. */
public record ServerReport(String text) {
    private static final int MAX_BYTES = 4_096;

    /** Blocks. */
    public static ServerReport ask(Socket connected) throws IOException {
        connected.getOutputStream().write("srvr".getBytes(US_ASCII));
        return new ServerReport(new String(connected.getInputStream().readNBytes(MAX_BYTES), US_ASCII));
    }

    /** ZooKeeper's own sender of such questions has no timeout in the TLS handshake, so a frozen member would hang it. */
    public static Socket newSocket(ZKClientConfig settings) throws IOException, X509Exception {
        if (!settings.getBoolean(ZKClientConfig.SECURE_CLIENT)) {
            return new Socket();
        }
        try (ClientX509Util tls = new ClientX509Util()) {
            return tls.createSSLContext(settings).getSocketFactory().createSocket();
        }
    }

    public boolean isOutsideQuorum() {
        return text.contains("not currently serving");
    }
}
