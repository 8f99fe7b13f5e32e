package io.cleave.server.admin;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpsExchange;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import java.io.IOException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;

/**
 * One request to the admin API, read in full.
 *
 * @param target the path and the query, as they were sent
 * @param caller who asked, for the table's history
 * @param forwarded whether another candidate passed it on, in which case it is not passed on again
 * @param token the bearer token, or empty
 */
record Call(String method, String target, byte[] body, String caller, boolean forwarded, String token) {
    static final String FORWARDED = "Cleave-Forwarded";

    private static final int LARGEST_BODY = 64 * 1024;
    private static final int LONGEST_CALLER = 100;

    static Call read(HttpExchange exchange) throws IOException {
        String origin = exchange.getRequestHeaders().getFirst("Origin");
        if (origin != null && !isOurs(origin, exchange)) {
            throw new AdminException(403, "cross_site", "another site's page may not call the admin API");
        }
        byte[] body = exchange.getRequestBody().readNBytes(LARGEST_BODY + 1);
        if (body.length > LARGEST_BODY) {
            throw new AdminException(413, "too_large", "a request's body has at most " + LARGEST_BODY + " bytes");
        }
        boolean forwarded = exchange.getRequestHeaders().containsKey(FORWARDED);
        String name = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(Http.CALLER), "anonymous");
        String caller = forwarded
                ? name
                : name + "@" + exchange.getRemoteAddress().getAddress().getHostAddress();
        String query = exchange.getRequestURI().getRawQuery();
        return new Call(
                exchange.getRequestMethod(),
                exchange.getRequestURI().getRawPath() + (query == null ? "" : "?" + query),
                body,
                caller.substring(0, Math.min(caller.length(), LONGEST_CALLER)).replaceAll("[^!-~]", "_"),
                forwarded,
                bearerToken(exchange));
    }

    /**
     * Another site can point its own name at this machine, and then passes for the same origin. With TLS its name isn't
     * in the certificate. Without, a port on loopback is trusted only under loopback's own names.
     */
    private static boolean isOurs(String origin, HttpExchange exchange) {
        boolean mayBeBorrowed = !(exchange instanceof HttpsExchange)
                && exchange.getLocalAddress().getAddress().isLoopbackAddress()
                && !origin.matches("\\w+://(localhost|[\\d.]+|\\[::1])(:\\d+)?");
        return origin.endsWith("://" + exchange.getRequestHeaders().getFirst("Host")) && !mayBeBorrowed;
    }

    private static String bearerToken(HttpExchange exchange) {
        String header = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst(Http.AUTHORIZATION), "");
        return header.matches("(?i)Bearer \\w+") ? header.substring(Http.BEARER.length()) : "";
    }

    Call madeBy(String name) {
        return new Call(method, target, body, name, forwarded, token);
    }

    /** Without the token. */
    @Override
    public String toString() {
        return method + " " + target + " by " + caller;
    }

    String path() {
        return target.split("\\?", 2)[0];
    }

    Optional<String> parameter(String name) {
        return Arrays.stream(target.substring(path().length()).split("[?&]"))
                .filter(pair -> pair.startsWith(name + "="))
                .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), StandardCharsets.UTF_8))
                .findFirst();
    }

    /** The number in a path such as {@code /v1/splits/7/abort}. */
    long id() {
        return number(path().split("/", -1)[3], "the id");
    }

    static long number(String text, String what) {
        if (!text.matches("\\d{1,18}")) {
            throw AdminException.invalid("%s must be a number, not '%s'".formatted(what, text));
        }
        return Long.parseLong(text);
    }
}
