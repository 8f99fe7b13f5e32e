package io.cleave.server.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import com.sun.net.httpserver.HttpsConfigurator;
import com.sun.net.httpserver.HttpsServer;
import io.cleave.core.ring.Address;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.config.ConfigException;
import io.cleave.server.config.Setting;
import io.cleave.server.security.Keys;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The admin API's listener. Every candidate for the lease runs one, so an idle one costs next to nothing. */
public final class AdminServer implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(AdminServer.class);
    private static final int THREADS = 32;
    private static final int QUEUED = 256;

    static {
        // The JDK's server has no other way to be told. Without the first, every answer waits 40 ms for an ACK.
        System.setProperty("sun.net.httpserver.nodelay", "true");
        System.setProperty("sun.net.httpserver.maxReqTime", "10");
        System.setProperty("sun.net.httpserver.maxRspTime", "30");
        System.setProperty("jdk.httpserver.maxConnections", "1024");
    }

    private final HttpServer server;
    private final ThreadPoolExecutor threads;
    private final Routes routes;
    private final Guard guard;

    private AdminServer(HttpServer server, Candidate candidate, Optional<Keys> keys) {
        this.server = server;
        routes = new Routes(candidate, keys);
        guard = new Guard(keys);
        threads = new ThreadPoolExecutor(
                THREADS, THREADS, 5, TimeUnit.SECONDS, new ArrayBlockingQueue<>(QUEUED), task -> {
                    Thread thread = new Thread(task, "admin");
                    thread.setDaemon(true);
                    return thread;
                });
        threads.allowCoreThreadTimeOut(true);
        server.setExecutor(threads);
        server.createContext("/", this::serve);
    }

    public static AdminServer start(Address address, Candidate candidate, Optional<Keys> keys) {
        try {
            HttpServer server = listen(new InetSocketAddress(address.host(), address.port()), keys);
            AdminServer admin = new AdminServer(server, candidate, keys);
            server.start();
            return admin;
        } catch (IOException e) {
            throw new ConfigException("the admin API can't listen at %s (%s); change %s, or stop what uses it"
                    .formatted(address, e.getMessage(), Setting.ADMIN_PORT.key()));
        }
    }

    private static HttpServer listen(InetSocketAddress address, Optional<Keys> keys) throws IOException {
        if (keys.isEmpty()) {
            return HttpServer.create(address, QUEUED);
        }
        HttpsServer server = HttpsServer.create(address, QUEUED);
        server.setHttpsConfigurator(new HttpsConfigurator(keys.get().context()));
        return server;
    }

    public int port() {
        return server.getAddress().getPort();
    }

    @Override
    public void close() {
        server.stop(0);
        threads.shutdownNow();
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Http.Reply reply = answer(exchange);
            exchange.getResponseHeaders().set("Content-Type", reply.contentType());
            exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
            exchange.getResponseHeaders().set("Content-Security-Policy", Console.CONTENT_POLICY);
            exchange.getResponseHeaders().set("Cache-Control", "no-store");
            if (reply.status() == AdminException.UNAUTHENTICATED) {
                exchange.getResponseHeaders().set("WWW-Authenticate", "Bearer");
            }
            exchange.sendResponseHeaders(reply.status(), reply.body().length);
            exchange.getResponseBody().write(reply.body());
        }
    }

    private Http.Reply answer(HttpExchange exchange) throws IOException {
        AdminException failure;
        try {
            return routes.answer(guard.admit(Call.read(exchange)));
        } catch (AdminException e) {
            failure = e;
        } catch (RuntimeException e) {
            LOG.warn("failed to answer {}", exchange.getRequestURI(), e);
            failure = new AdminException(500, "internal", "the coordinator failed to answer; its log says why");
        }
        return Routes.json(failure.status(), failure.view());
    }
}
