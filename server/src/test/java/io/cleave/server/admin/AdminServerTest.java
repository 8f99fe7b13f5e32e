package io.cleave.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.HeatHistory;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Table;
import io.cleave.server.admin.api.CommitView;
import io.cleave.server.admin.api.Http;
import io.cleave.server.admin.api.LocationView;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.PolicyOrder;
import io.cleave.server.admin.api.PolicyView;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import io.cleave.server.admin.api.StatusView;
import io.cleave.server.log.upkeep.CopyReport;
import java.io.IOException;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a candidate answers by itself, while nobody holds the lease. */
class AdminServerTest {
    private static final class Standby implements Candidate {
        @Override
        public Table table() {
            return Table.UNSEEDED;
        }

        @Override
        public boolean whileLeading(Consumer<Coordinator> task) {
            return false;
        }

        @Override
        public CompletableFuture<CopyReport> copies() {
            return CompletableFuture.failedFuture(new IllegalStateException("no lease"));
        }

        /** The store is ahead of what this process has heard. */
        @Override
        public long committedVersion() {
            return 1;
        }

        @Override
        public List<Commit> commitsAfter(long version, int limit) {
            return List.of(new Commit(1, 1, 1, 1, 0, "alice", "seeded the ring", List.of()));
        }
    }

    private final AdminServer server = AdminServer.start(new Address("127.0.0.1", 0), new Standby(), Optional.empty());

    @AfterEach
    void close() {
        server.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            GET  | /                   | ``                                  | 200 | <title>Cleave
            GET  | /console/../x.js    | ``                                  | 404 | openapi.yaml
            GET  | /livez              | ``                                  | 200 | live
            GET  | /metrics            | ``                                  | 200 | cleave_lease_holder 0
            GET  | /readyz             | ``                                  | 503 | quorum of the store
            GET  | /v1/status          | ``                                  | 503 | quorum of the store
            GET  | /v1/history         | ``                                  | 200 | alice
            GET  | /v1/nothing         | ``                                  | 404 | openapi.yaml
            GET  | /v1/splits/1/abort  | ``                                  | 405 | no GET
            POST | /v1/splits/x/abort  | ``                                  | 400 | must be a number
            POST | /v1/splits          | ``                                  | 400 | JSON
            POST | /v1/splits          | null                                | 400 | JSON object
            POST | /v1/splits          | {"partiton": 1}                     | 400 | unknown field 'partiton'
            POST | /v1/splits          | {"partition": -1}                   | 400 | must be a number
            POST | /v1/splits          | {"partition": 1, "at": ["12"]}      | 400 | 16 hex digits
            POST | /v1/splits          | {"partition": 1, "to": [null]}      | 400 | nodes' ids
            POST | /v1/splits          | {"partition":1, "ways":2, "at":[]}  | 400 | one way to cut
            POST | /v1/merges          | {"partition": 1}                    | 400 | neighbour
            POST | /v1/splits/1/pace   | {}                                  | 400 | topics_per_second
            """)
    void everyAnswerSaysWhatIsWrong(String method, String path, String body, int status, String saying)
            throws IOException {
        Http.Reply reply = send(method, path, body);
        assertThat(new String(reply.body(), StandardCharsets.UTF_8)).contains(saying);
        assertThat(reply.status()).isEqualTo(status);
    }

    @Test
    void aHugeBodyIsRefused() throws IOException {
        assertThat(send("POST", "/v1/splits", " ".repeat(70_000)).status()).isEqualTo(413);
    }

    @ParameterizedTest
    @CsvSource({"localhost:9640, https://elsewhere.example", "rebound.example:9640, http://rebound.example:9640"})
    void anotherSitesPageIsRefused(String host, String origin) throws IOException {
        try (Socket socket = new Socket("127.0.0.1", server.port())) {
            String request =
                    "POST /v1/splits/1/abort HTTP/1.0\r\nHost: %s\r\nOrigin: %s\r\n\r\n".formatted(host, origin);
            socket.getOutputStream().write(request.getBytes(StandardCharsets.US_ASCII));
            assertThat(new String(socket.getInputStream().readAllBytes(), StandardCharsets.US_ASCII))
                    .contains(" 403 ");
        }
    }

    @Test
    void theDescriptionHasEveryRouteAndEveryField() throws IOException {
        String description = new String(send("GET", "/v1/openapi.yaml", "").body(), StandardCharsets.UTF_8);
        for (String route : new Routes(new Standby(), Optional.empty()).names()) {
            String[] methodAndPath = route.split(" ", 2);
            assertThat(section(description, "  ", methodAndPath[1]))
                    .contains(methodAndPath[0].toLowerCase(Locale.ROOT) + ":");
        }
        for (Class<?> view : List.of(
                StatusView.class,
                NodeView.class,
                PartitionView.class,
                SplitView.class,
                SplitView.ChildView.class,
                SplitOrder.class,
                CommitView.class,
                PolicyOrder.class,
                PolicyView.class,
                HeatHistory.Sample.class,
                CopyReport.class,
                LocationView.class)) {
            assertThat(section(description, "    ", view.getSimpleName()))
                    .contains(Arrays.stream(view.getRecordComponents())
                            .map(field -> " "
                                    + field.getName()
                                            .replaceAll("([A-Z])", "_$1")
                                            .toLowerCase(Locale.ROOT) + ":")
                            .toList());
        }
    }

    private static String section(String yaml, String indent, String name) {
        return yaml.lines()
                .dropWhile(line -> !line.equals(indent + name + ":"))
                .skip(1)
                .takeWhile(line -> line.startsWith(indent + " "))
                .collect(Collectors.joining("\n"));
    }

    private Http.Reply send(String method, String path, String body) throws IOException {
        Address address = new Address("127.0.0.1", server.port());
        return Http.send(
                null, address, method, path, Map.of(), body.getBytes(StandardCharsets.UTF_8), Duration.ofSeconds(30));
    }
}
