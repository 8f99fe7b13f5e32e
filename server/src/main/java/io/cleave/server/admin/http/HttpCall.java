package io.cleave.server.admin.http;

import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.FullHttpRequest;
import java.net.URI;
import java.net.URISyntaxException;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * One request to the admin API, read in full.
 *
 * @param target the path and the query, as they were sent
 * @param caller who asked, for the table's history
 * @param forwardedIn the cluster of the candidate that passed it on, or empty. It is not passed on again
 * @param token the bearer token, or empty
 * @param basis what a change is based on, or empty
 * @param awaited looks, there and then, whether the caller is still connected. It blocks, so it is for workers only
 */
public record HttpCall(
        String method,
        String target,
        byte[] body,
        String caller,
        String forwardedIn,
        String token,
        String basis,
        BooleanSupplier awaited) {
    public static final String FORWARDED = "Cleave-Forwarded";

    private static final int LONGEST_CALLER = 100;

    /** A call that this process makes itself. */
    public HttpCall(String method, String target, byte[] body, String caller, String forwardedIn, String token) {
        this(method, target, body, caller, forwardedIn, token, "", () -> true);
    }

    /** @param from the caller's IP address */
    static HttpCall of(FullHttpRequest request, String from, BooleanSupplier awaited) {
        String forwardedIn = request.headers().get(FORWARDED, "");
        String name = request.headers().get(Http.CALLER, "anonymous");
        String caller = forwardedIn.isEmpty() ? name + "@" + from : name;
        return new HttpCall(
                request.method().name(),
                target(request.uri()),
                ByteBufUtil.getBytes(request.content()),
                caller.substring(0, Math.min(caller.length(), LONGEST_CALLER)).replaceAll("[^!-~]", "_"),
                forwardedIn,
                bearerToken(request.headers().get(Http.AUTHORIZATION, "")),
                request.headers().get(Http.BASIS, ""),
                awaited);
    }

    private static String target(String sent) {
        try {
            URI uri = new URI(sent);
            if (uri.getRawPath() != null && uri.getRawPath().startsWith("/")) {
                return uri.getRawPath() + (uri.getRawQuery() == null ? "" : "?" + uri.getRawQuery());
            }
        } catch (URISyntaxException e) {
            throw AdminException.invalid("the request's path is not a valid URI: " + e.getReason());
        }
        throw AdminException.invalid("the request's path must begin with /");
    }

    private static String bearerToken(String header) {
        return header.matches("(?i)Bearer [\\w.-]+") ? header.substring(Http.BEARER.length()) : "";
    }

    HttpCall madeBy(String name) {
        return new HttpCall(method, target, body, name, forwardedIn, token, basis, awaited);
    }

    public boolean forwarded() {
        return !forwardedIn.isEmpty();
    }

    /** Without the token. */
    @Override
    public String toString() {
        return method + " " + target + " by " + caller;
    }

    public String path() {
        return target.split("\\?", 2)[0];
    }

    public Optional<String> parameter(String name) {
        return Arrays.stream(target.substring(path().length()).split("[?&]"))
                .filter(pair -> pair.startsWith(name + "="))
                .map(pair -> URLDecoder.decode(pair.substring(name.length() + 1), StandardCharsets.UTF_8))
                .findFirst();
    }

    /** The number in a path such as {@code /v1/splits/7/abort}. */
    public long id() {
        return number(path().split("/", -1)[3], "the id");
    }

    /** The name in a path such as {@code /v1/tokens/billing/revoke}. */
    public String name() {
        return URLDecoder.decode(path().split("/", -1)[3], StandardCharsets.UTF_8);
    }

    public static long number(String text, String what) {
        if (!text.matches("\\d{1,18}")) {
            throw AdminException.invalid("%s must be a number, not '%s'".formatted(what, text));
        }
        return Long.parseLong(text);
    }
}
