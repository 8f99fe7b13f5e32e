package io.cleave.server.admin.http;

import io.cleave.core.access.Token;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.metrics.ProcessMonitor;
import io.cleave.server.metrics.PrometheusText;
import io.cleave.server.security.Keys;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The port on which every process serves {@code /metrics}, {@code /livez} and {@code /readyz}. */
public final class MetricsServer implements AutoCloseable {
    /** Scrapes take turns, so that they can't crowd out the process's own work. */
    private static final int WORKERS = 1;

    private final HttpServer server;

    private MetricsServer(HttpServer server) {
        this.server = server;
    }

    /**
     * @param option what sets the address
     * @param hostNames under which callers reach it, besides IP addresses
     * @param isRevoked of a token in the file, for a process that has no table
     */
    public static MetricsServer start(
            Address address,
            String option,
            List<String> hostNames,
            Optional<Keys> keys,
            Predicate<Token> isRevoked,
            ProcessMonitor monitor) {
        return start(address, option, hostNames, keys, Optional.empty(), isRevoked, AuditLog.NONE, monitor);
    }

    /** @param tables for the tokens that were added or revoked through the admin API, if this process has a table */
    public static MetricsServer start(
            Address address,
            String option,
            List<String> hostNames,
            Optional<Keys> keys,
            Optional<Supplier<Table>> tables,
            Predicate<Token> isRevoked,
            AuditLog audit,
            ProcessMonitor monitor) {
        HttpServer server = new HttpServer(
                "metrics",
                WORKERS,
                hostNames,
                keys,
                new Authorizer(keys, tables, isRevoked, audit),
                new Service(monitor));
        server.listen(address, option);
        return new MetricsServer(server);
    }

    public int port() {
        return server.port();
    }

    @Override
    public void close() {
        server.close();
    }

    private record Service(ProcessMonitor monitor) implements HttpService {
        /** An orchestrator's probes carry no token. */
        @Override
        public boolean isPublic(HttpCall call) {
            return List.of("/livez", "/readyz", "/rollz").contains(call.path());
        }

        @Override
        public Http.Reply answer(HttpCall call) {
            return switch (call.method() + " " + call.path()) {
                case "GET /metrics" -> new Http.Reply(200, PrometheusText.CONTENT_TYPE, monitor.scrape());
                case "GET /livez" ->
                    verdict("live", monitor.livenessProblem().stream().toList());
                case "GET /readyz" -> verdict("ready", monitor.readinessProblems());
                case "GET /rollz" -> verdict("ready", monitor.rollingProblems());
                case "POST " + Http.FOUND -> found();
                default ->
                    throw new AdminException(
                            404, "no_such_route", "this port has GET /metrics, /livez, /readyz and /rollz");
            };
        }

        private Http.Reply found() {
            monitor.found().ifPresent(problem -> {
                throw AdminException.unavailable(problem);
            });
            return HttpService.json(200, Map.of());
        }

        private static Http.Reply verdict(String good, List<String> problems) {
            String text = problems.isEmpty() ? good : String.join("\n", problems);
            return new Http.Reply(
                    problems.isEmpty() ? 200 : AdminException.UNAVAILABLE,
                    "text/plain; charset=utf-8",
                    (text + "\n").getBytes(StandardCharsets.UTF_8));
        }
    }
}
