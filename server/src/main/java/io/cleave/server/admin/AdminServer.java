package io.cleave.server.admin;

import io.cleave.core.ring.Address;
import io.cleave.server.admin.http.Authorizer;
import io.cleave.server.admin.http.HttpServer;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.config.Setting;
import io.cleave.server.metrics.Samples;
import io.cleave.server.security.Keys;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A coordinator's admin port: the API and the console. */
public final class AdminServer implements AutoCloseable {
    private static final int WORKERS = 32;

    private final Routes routes;
    private final HttpServer server;

    private AdminServer(List<String> hostNames, Candidate candidate, Optional<Keys> keys, AuditLog audit) {
        routes = new Routes(candidate, keys);
        server = new HttpServer(
                "admin",
                WORKERS,
                hostNames,
                keys,
                new Authorizer(keys, Optional.of(candidate::tableForLogins), audit),
                routes);
    }

    public static AdminServer start(Address address, Candidate candidate, Optional<Keys> keys) {
        return start(address, List.of(), candidate, keys, AuditLog.NONE);
    }

    /** @param otherNames the host names, besides the address's own, under which callers reach it */
    public static AdminServer start(
            Address address, List<String> otherNames, Candidate candidate, Optional<Keys> keys, AuditLog audit) {
        List<String> names =
                Stream.concat(Stream.of(address.host()), otherNames.stream()).toList();
        AdminServer admin = new AdminServer(names, candidate, keys, audit);
        admin.server.listen(address, Setting.ADMIN_PORT.key());
        return admin;
    }

    public int port() {
        return server.port();
    }

    /** What this coordinator knows of the cluster. It may block for a few seconds. */
    public void collect(Samples samples) {
        routes.collect(samples);
    }

    @Override
    public void close() {
        server.close();
    }
}
