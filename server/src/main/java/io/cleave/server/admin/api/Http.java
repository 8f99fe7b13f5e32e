package io.cleave.server.admin.api;

import io.cleave.common.HostNames;
import io.cleave.core.ring.Address;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.HttpURLConnection;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.URI;
import java.time.Duration;
import java.util.Map;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLSocketFactory;
import org.jspecify.annotations.Nullable;

/** One HTTP exchange with an admin API. It uses the JDK's older client, which starts faster and needs no threads. */
public final class Http {
    /** On a store member's metrics port. */
    public static final String FOUND = "/found";

    /** The one path that a member may call with its own voucher. */
    public static final String OBSTACLES = "/v1/obstacles-to-restart";

    /** Names the caller, for the table's history. */
    public static final String CALLER = "Cleave-Caller";

    /** Says what a change is based on, as {@link BasisView} gives it. */
    public static final String BASIS = "Cleave-Basis";

    public static final String AUTHORIZATION = "Authorization";
    public static final String BEARER = "Bearer ";
    public static final String JSON = "application/json";

    private static final int CONNECT_TIMEOUT_MS = 1000;

    static {
        // When a connection breaks, the JDK would send a change again unseen, and only the copy's refusal would be
        // heard.
        System.setProperty("sun.net.http.retryPost", "false");
    }

    /** @param location where a redirect leads, or empty */
    public record Reply(int status, String contentType, byte[] body, String location) {
        public Reply(int status, String contentType, byte[] body) {
            this(status, contentType, body, "");
        }

        /** Throws the {@link AdminException} that it carries, if it is an error. */
        public <T> T read(Class<T> type) {
            if (status >= 400) {
                ErrorView error = Json.readAnswer(body, ErrorView.class);
                throw new AdminException(status, error.code(), error.message());
            }
            return Json.readAnswer(body, type);
        }
    }

    private Http() {}

    /** @param tls null for plain HTTP */
    public static Reply send(
            @Nullable SSLSocketFactory tls,
            Address to,
            String method,
            String path,
            Map<String, String> headers,
            byte[] body,
            Duration timeout)
            throws IOException {
        HttpURLConnection connection = open(tls, to, path);
        connection.setInstanceFollowRedirects(false);
        connection.setRequestMethod(method);
        connection.setConnectTimeout(CONNECT_TIMEOUT_MS);
        connection.setReadTimeout((int) Math.max(1, timeout.toMillis()));
        headers.forEach(connection::setRequestProperty);
        if (method.equals("POST")) {
            connection.setRequestProperty("Content-Type", JSON);
            connection.setDoOutput(true);
            try (OutputStream out = connection.getOutputStream()) {
                out.write(body);
            }
        }
        int status = connection.getResponseCode();
        try (InputStream in = status < 400 ? connection.getInputStream() : connection.getErrorStream()) {
            return new Reply(
                    status, String.valueOf(connection.getContentType()), in == null ? new byte[0] : in.readAllBytes());
        }
    }

    /** The JDK would take only the first address of a name. Plain HTTP goes to any other by its number. */
    private static HttpURLConnection open(@Nullable SSLSocketFactory tls, Address to, String path) throws IOException {
        InetSocketAddress chosen = HostNames.SYSTEM.resolve(to);
        boolean isFirst = HostNames.SYSTEM.count(to) == 1 || chosen.equals(new InetSocketAddress(to.host(), to.port()));
        Address inUrl =
                isFirst || tls != null ? to : new Address(chosen.getAddress().getHostAddress(), to.port());
        HttpURLConnection connection =
                (HttpURLConnection) URI.create((tls == null ? "http://" : "https://") + inUrl + path)
                        .toURL()
                        .openConnection(Proxy.NO_PROXY);
        if (tls != null) {
            ((HttpsURLConnection) connection).setSSLSocketFactory(isFirst ? tls : new SocketsTo(chosen, tls));
        }
        return connection;
    }
}
