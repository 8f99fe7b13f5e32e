package io.cleave.server.coordinator;

import static io.cleave.server.store.LocalEnsemble.await;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import io.cleave.core.ring.Address;
import io.cleave.server.admin.AdminServer;
import io.cleave.server.admin.Candidate;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.api.RetentionOrder;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.store.Lease;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls of the admin API that arrive late, or at a lease holder that has been replaced. */
class LateAdminCallsTest {
    private static final long WEEK = 7 * 86_400_000L;
    private static final String SHORTEN = "{\"age_ms\": 10000, \"confirm\": true}";

    private Candidates candidates;
    private ProcessContext process;
    private CoordinatorRole holder;
    private AdminClient admin;

    @BeforeEach
    void start(@TempDir Path folder) {
        candidates = new Candidates(folder);
        process = candidates.process(0, Map.of());
        holder = candidates.keep(CoordinatorRole.start(process));
        admin = new AdminClient(List.of(candidates.admin(0)), Duration.ofSeconds(30), null);
        admin.setRetention(keep(WEEK));
    }

    @AfterEach
    void close() {
        candidates.close();
    }

    @Test
    void anAttemptThatTheClientGaveUpIsRefusedWhenItArrivesAtLast() throws Exception {
        String abandoned;
        CompletableFuture<Long> shortened;
        try (ServerSocket slowLink = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            slowLink.setSoTimeout(30_000);
            AdminClient client = new AdminClient(
                    List.of(new Address("127.0.0.1", slowLink.getLocalPort()), candidates.admin(0)),
                    Duration.ofSeconds(30),
                    null);
            shortened = CompletableFuture.supplyAsync(
                    () -> client.setRetention(keep(10_000)).ageMs());
            abandoned = holdBackTheChange(slowLink);
        }
        assertThat(shortened.get(30, TimeUnit.SECONDS)).isEqualTo(10_000);
        admin.setRetention(keep(WEEK));

        assertThat(exchange(abandoned)).contains(" 409 ", "overtaken");
        assertThat(admin.retention().ageMs()).isEqualTo(WEEK);
    }

    @Test
    void aChangeThatWasMadeIsNotCalledRefusedWhenItsRepeatIsOvertaken() throws Exception {
        CompletableFuture<?> shortened;
        try (ServerSocket slowLink = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
            slowLink.setSoTimeout(30_000);
            Address lossy = new Address("127.0.0.1", slowLink.getLocalPort());
            AdminClient client = new AdminClient(List.of(lossy), Duration.ofSeconds(60), null);
            shortened = CompletableFuture.runAsync(() -> client.setRetention(keep(10_000)));
            assertThat(exchange(holdBackTheChange(slowLink))).contains(" 200 ");
            admin.setRetention(keep(WEEK));
            slowLink.setSoTimeout(100);
            while (!shortened.isDone()) {
                try {
                    pass(slowLink, true);
                } catch (SocketTimeoutException idle) {
                    // The client may have had its answer.
                }
            }
        }

        assertThatThrownBy(shortened::join).cause().isInstanceOfSatisfying(AdminException.class, failure -> {
            assertThat(failure.view().code()).isEqualTo("overtaken");
            assertThat(failure.isRefusal()).isFalse();
        });
    }

    /** Passed on to the next holder, it would be made again, and could be refused for what it did the first time. */
    @Test
    void aHolderThatIsReplacedJustAfterAChangeSaysThatItWasMade() throws IOException {
        Candidate replaced = Reflection.newProxy(
                Candidate.class,
                (proxy, method, arguments) ->
                        method.getName().equals("whileLeading") ? false : method.invoke(holder, arguments));
        try (AdminServer server = AdminServer.start(new Address("127.0.0.1", 0), replaced, Optional.empty())) {
            Http.Reply reply = Http.send(
                    null,
                    new Address("127.0.0.1", server.port()),
                    "POST",
                    "/v1/policy",
                    Map.of(),
                    "{\"split_above\": 1000}".getBytes(StandardCharsets.US_ASCII),
                    Duration.ofSeconds(30));

            assertThatThrownBy(() -> reply.read(Map.class)).hasMessageContaining("the change was made");
        }
    }

    @Test
    void aChangeWithoutABasisIsDroppedIfItsCallerHasHungUp() throws IOException {
        CompletableFuture<Void> wake = new CompletableFuture<Void>().orTimeout(60, TimeUnit.SECONDS);
        holder.whileLeading(coordinator -> wake.join());
        try (Socket socket = connect()) {
            socket.getOutputStream().write(plainPost().getBytes(StandardCharsets.US_ASCII));
        }
        wake.complete(null);

        await().during(Duration.ofMillis(500)).until(() -> admin.retention().ageMs() == WEEK);
    }

    /** Its bytes are those of a new request, but nobody follows the redirect. */
    @Test
    void aChangeWithoutABasisIsDroppedIfItArrivesLateOnAConnectionThatSeemsOpen() throws IOException {
        String heldBack = plainPost();
        admin.setRetention(keep(WEEK));
        exchange(heldBack);

        assertThat(admin.retention().ageMs()).isEqualTo(WEEK);
    }

    @Test
    void aCallerThatFollowsTheRedirectIsServedByAnyCoordinator() throws Exception {
        candidates.keep(CoordinatorRole.start(candidates.process(1, Map.of())));
        AdminClient other = new AdminClient(List.of(candidates.admin(1)), Duration.ofSeconds(30), null);
        HttpClient stock = HttpClient.newBuilder()
                .followRedirects(HttpClient.Redirect.NORMAL)
                .build();
        for (int coordinator = 0; coordinator < 2; coordinator++) {
            other.setRetention(keep(WEEK));
            var change = HttpRequest.newBuilder(URI.create("http://" + candidates.admin(coordinator) + "/v1/retention"))
                    .POST(HttpRequest.BodyPublishers.ofString(SHORTEN));

            var answer = stock.send(change.build(), HttpResponse.BodyHandlers.ofString());
            assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
            assertThat(answer.previousResponse()).isPresent();
            assertThat(admin.retention().ageMs()).isEqualTo(10_000);
        }
    }

    @Test
    void aLateConfirmationUndoesNothing() throws IOException {
        String confirmation = exchange(plainPost()).split("Location: ", -1)[1].split("\r", -1)[0];
        admin.setRetention(keep(WEEK));

        assertThat(exchange("GET " + confirmation + " HTTP/1.0\r\n\r\n")).contains(" 409 ", "overtaken");
        assertThat(exchange("GET " + confirmation + "0 HTTP/1.0\r\n\r\n")).contains(" 404 ");
        assertThat(admin.retention().ageMs()).isEqualTo(WEEK);
    }

    @Test
    void onlyAGetOrAPostConfirms() throws IOException {
        String confirmation = exchange(plainPost()).split("Location: ", -1)[1].split("\r", -1)[0];
        for (String method : List.of("HEAD", "DELETE", "OPTIONS", "PUT")) {
            assertThat(exchange(method + " " + confirmation + " HTTP/1.0\r\n\r\n"))
                    .contains(" 405 ");
        }
        assertThat(admin.retention().ageMs()).isEqualTo(WEEK);
    }

    @Test
    void curlGetsAnErrorThatNamesTheHeader() throws IOException {
        String refusal = exchange(plainPost().replace("Content-", "User-Agent: curl/8.5.0\r\nContent-"));
        assertThat(refusal).contains(" 428 ");

        String header = refusal.substring(refusal.indexOf("Cleave-Basis"), refusal.lastIndexOf("'"));
        assertThat(exchange(plainPost().replace("Content-", header + "\r\nContent-")))
                .contains(" 200 ");
    }

    @Test
    void aReplacedHolderNeitherConfirmsNorShowsItsOldTable() {
        Lease successor = new Lease(candidates.process(1, Map.of()).store(), "the successor");
        successor.holderHasGone(holder.table().leader().fence());
        assertThat(successor.take()).isPresent();

        AdminClient brief = new AdminClient(List.of(candidates.admin(0)), Duration.ofMillis(300), null);
        List<Runnable> calls = List.of(
                brief::retention,
                brief::partitions,
                brief::status,
                () -> brief.split(7),
                () -> brief.setRetention(keep(WEEK)));
        for (Runnable call : calls) {
            assertThatThrownBy(call::run)
                    .isInstanceOfSatisfying(
                            AdminException.class,
                            failure -> assertThat(failure.isRefusal()).isFalse());
        }
    }

    @Test
    void aHolderThatCannotAskTheStoreGivesOnlyAStatusThatSaysSo() throws IOException {
        assertThat(admin.status().mayBeOld()).isFalse();
        process.store().trust().requireChecks(() -> {});

        assertThat(admin.status().mayBeOld()).isTrue();
        assertThat(admin.status().problems()).first().asString().contains("may be old");
        assertThat(exchange("GET /v1/retention HTTP/1.0\r\n\r\n")).contains(" 503 ");
    }

    /** Passes reads on, and returns the first change instead of passing it on. */
    private String holdBackTheChange(ServerSocket link) throws IOException {
        while (true) {
            String request = pass(link, false);
            if (request.startsWith("POST")) {
                return request;
            }
        }
    }

    /** Takes one request and returns it. */
    private String pass(ServerSocket link, boolean changesToo) throws IOException {
        try (Socket caller = link.accept()) {
            StringBuilder request = new StringBuilder();
            while (request.indexOf(request.indexOf("POST") == 0 ? "}" : "\r\n\r\n") < 0) {
                int next = caller.getInputStream().read();
                assertThat(next).isNotNegative();
                request.append((char) next);
            }
            String closing = request.toString().replace("keep-alive", "close");
            if (changesToo || !closing.startsWith("POST")) {
                caller.getOutputStream().write(exchange(closing).getBytes(StandardCharsets.US_ASCII));
            }
            return closing;
        }
    }

    private static String plainPost() {
        return "POST /v1/retention HTTP/1.0\r\nContent-Length: " + SHORTEN.length() + "\r\n\r\n" + SHORTEN;
    }

    private String exchange(String request) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            return new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII);
        }
    }

    private Socket connect() throws IOException {
        return new Socket(candidates.admin(0).host(), candidates.admin(0).port());
    }

    private static RetentionOrder keep(long ageMs) {
        return new RetentionOrder(ageMs, null, true, false);
    }
}
