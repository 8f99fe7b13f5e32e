package io.cleave.server.log.builtin.objects;

import com.github.davidmoten.aws.lw.client.Client;
import com.github.davidmoten.aws.lw.client.Credentials;
import com.github.davidmoten.aws.lw.client.HttpMethod;
import com.github.davidmoten.aws.lw.client.Request;
import com.github.davidmoten.aws.lw.client.Response;
import com.github.davidmoten.aws.lw.client.ResponseInputStream;
import com.github.davidmoten.aws.lw.client.xml.XmlElement;
import com.google.common.base.CharMatcher;
import com.google.common.base.Suppliers;
import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.cleave.server.util.ConfigException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.InterruptedIOException;
import java.io.StringReader;
import java.net.URI;
import java.net.URL;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A bucket of an S3-compatible store. It talks only to the address that it is given, with the keys in one file. */
public final class S3Bucket implements Bucket {
    private static final int READERS = 32;
    private static final int WRITERS = 4;
    private static final int MAX_WAITING = 4096;
    private static final int READ_TIMEOUT_MS = 10_000;
    private static final int WRITE_TIMEOUT_MS = 25_000;
    private static final int ATTEMPTS = 3;
    private static final int NOT_FOUND = 404;
    private static final int PARTIAL = 206;
    private static final int BEYOND_THE_END = 416;
    private static final Pattern ERROR_CODE = Pattern.compile("<Code>(\\w+)</Code>");

    private final String url;
    private final Supplier<Client> clients;
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Apart, so that a reader never waits behind uploads. */
    private final ExecutorService readers = pool("objects-read", READERS);

    private final ExecutorService writers = pool("objects-write", WRITERS);

    /** @param credentials has the lines of an AWS credentials file. It is read again every minute, so that keys can be replaced */
    public S3Bucket(URI bucket, String region, Path credentials) {
        checkKeysIn(credentials);
        url = CharMatcher.is('/').trimTrailingFrom(bucket.toString());
        clients = Suppliers.memoizeWithExpiration(
                () -> Client.s3()
                        .region(region)
                        .credentials(keysIn(credentials))
                        .httpClient(this::send)
                        .retryMaxAttempts(ATTEMPTS)
                        .build(),
                1,
                TimeUnit.MINUTES);
    }

    /** Throws a {@link ConfigException} unless the file has keys. */
    public static void checkKeysIn(Path file) {
        keysIn(file);
    }

    @Override
    public CompletableFuture<Void> put(String key, byte[] bytes) {
        return write(key, request -> request.method(HttpMethod.PUT).requestBody(bytes));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return call(readers, READ_TIMEOUT_MS, () -> {
            Response response = request(key, READ_TIMEOUT_MS)
                    .header("Range", "bytes=%d-%d".formatted(offset, offset + length - 1))
                    .response();
            if (response.statusCode() == NOT_FOUND && codeOf(response).equals("NoSuchKey")) {
                return Optional.empty();
            }
            if (response.statusCode() == BEYOND_THE_END) {
                return Optional.of(new byte[0]);
            }
            byte[] bytes = checked(response, key).content();
            int from = response.statusCode() == PARTIAL ? 0 : (int) Math.min(offset, bytes.length);
            return Optional.of(Arrays.copyOfRange(bytes, from, Math.min(bytes.length, from + length)));
        });
    }

    @Override
    public CompletableFuture<List<String>> list(String folder) {
        return call(readers, WRITE_TIMEOUT_MS, () -> {
            List<String> names = new ArrayList<>();
            Optional<String> next = Optional.empty();
            do {
                Request request = request("", READ_TIMEOUT_MS)
                        .query("list-type", "2")
                        .query("prefix", folder)
                        .query("delimiter", "/");
                next.ifPresent(token -> request.query("continuation-token", token));
                XmlElement page =
                        XmlElement.parse(checked(request.response(), folder).contentUtf8());
                page.childrenWithName("Contents").forEach(object -> names.add(object.content("Key")));
                page.childrenWithName("CommonPrefixes").forEach(inner -> names.add(inner.content("Prefix")));
                next = page.content("IsTruncated").equals("true")
                        ? Optional.of(page.content("NextContinuationToken"))
                        : Optional.empty();
            } while (next.isPresent());
            return names.stream()
                    .map(name -> name.substring(folder.length()))
                    .filter(name -> !name.isEmpty())
                    .toList();
        });
    }

    @Override
    public CompletableFuture<Void> delete(String key) {
        return write(key, request -> request.method(HttpMethod.DELETE));
    }

    @Override
    public void close() {
        readers.shutdownNow();
        writers.shutdownNow();
    }

    private CompletableFuture<Void> write(String key, UnaryOperator<Request> action) {
        return call(
                        writers,
                        WRITE_TIMEOUT_MS,
                        () -> checked(
                                action.apply(request(key, WRITE_TIMEOUT_MS)).response(), key))
                .thenRun(() -> {});
    }

    private Request request(String key, int timeoutMs) {
        return clients.get().url(url + "/" + key).readTimeout(timeoutMs, TimeUnit.MILLISECONDS);
    }

    private <T> CompletableFuture<T> call(ExecutorService threads, int timeoutMs, Callable<T> work) {
        CompletableFuture<T> result = new CompletableFuture<T>().orTimeout(timeoutMs, TimeUnit.MILLISECONDS);
        try {
            threads.execute(() -> {
                try {
                    if (!result.isDone()) {
                        result.complete(work.call());
                    }
                } catch (Exception e) {
                    result.completeExceptionally(e);
                }
            });
        } catch (RejectedExecutionException e) {
            result.completeExceptionally(new IOException("too many requests are waiting for it"));
        }
        return result.exceptionallyCompose(failure -> {
            Throwable cause = Throwables.getRootCause(failure);
            String why = Objects.requireNonNullElse(
                    cause.getMessage(), cause.getClass().getSimpleName());
            return CompletableFuture.failedFuture(new IOException("the object store at " + url + " fails: " + why));
        });
    }

    /** The library's own way has no limit on a whole request, and follows redirects. */
    private ResponseInputStream send(
            URL address,
            String method,
            Map<String, String> headers,
            byte @Nullable [] body,
            int connectMs,
            int timeoutMs)
            throws IOException {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create(address.toString()))
                .method(
                        method,
                        body == null
                                ? HttpRequest.BodyPublishers.noBody()
                                : HttpRequest.BodyPublishers.ofByteArray(body));
        headers.forEach((name, value) -> {
            if (!name.equalsIgnoreCase("host") && !name.equalsIgnoreCase("content-length")) {
                request.header(name, value);
            }
        });
        CompletableFuture<HttpResponse<byte[]>> answer =
                http.sendAsync(request.build(), HttpResponse.BodyHandlers.ofByteArray());
        try {
            HttpResponse<byte[]> response = answer.get(timeoutMs, TimeUnit.MILLISECONDS);
            InputStream content = new ByteArrayInputStream(response.body());
            Map<String, List<String>> received =
                    Map.of("Content-Length", List.of(Integer.toString(response.body().length)));
            return new ResponseInputStream(content, response.statusCode(), received, content);
        } catch (ExecutionException | TimeoutException e) {
            throw new IOException(e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            answer.cancel(true);
        }
    }

    private static Response checked(Response response, String key) throws IOException {
        if (!response.isOk()) {
            throw new IOException("it answers %d %s for %s".formatted(response.statusCode(), codeOf(response), key));
        }
        return response;
    }

    /** The rest of an error can quote the request, with its key's id. */
    private static String codeOf(Response response) {
        Matcher code = ERROR_CODE.matcher(response.content() == null ? "" : response.contentUtf8());
        return code.find() ? code.group(1) : "";
    }

    /** Nothing of the file is ever quoted, and nor is its name, in whose place somebody may have put the key. */
    private static Credentials keysIn(Path file) {
        Properties keys = new Properties();
        try {
            keys.load(new StringReader(Files.readString(file).replace("\uFEFF", "")));
        } catch (IOException | IllegalArgumentException e) {
            throw new ConfigException("objects.credentials names no text file that can be read");
        }
        if (keys.stringPropertyNames().stream()
                        .filter(line -> line.startsWith("["))
                        .count()
                > 1) {
            throw new ConfigException("the file of objects.credentials must have only one profile");
        }
        String id = keys.getProperty("aws_access_key_id", "").strip();
        String secret = keys.getProperty("aws_secret_access_key", "").strip();
        String token = keys.getProperty("aws_session_token", "").strip();
        if (id.isEmpty() || secret.isEmpty() || !CharMatcher.inRange('!', '~').matchesAllOf(id + token)) {
            throw new ConfigException(
                    "the file of objects.credentials needs aws_access_key_id and aws_secret_access_key, each alone on its line");
        }
        return token.isEmpty() ? Credentials.of(id, secret) : Credentials.of(id, secret, token);
    }

    private static ExecutorService pool(String name, int threads) {
        ThreadPoolExecutor pool = new ThreadPoolExecutor(
                threads,
                threads,
                1,
                TimeUnit.MINUTES,
                new LinkedBlockingQueue<>(MAX_WAITING),
                new ThreadFactoryBuilder()
                        .setNameFormat(name + "-%d")
                        .setDaemon(true)
                        .build());
        pool.allowCoreThreadTimeOut(true);
        return pool;
    }
}
