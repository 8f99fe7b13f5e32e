package io.cleave.lab.interop;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cleave.lab.cluster.LoopbackHosts;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Two workers of distributed Connect. They copy a growing file to another through a topic, a file that never changes to a
 * topic, and a table of PostgreSQL to a compacted topic with Debezium. Connect keeps all its state in topics, so a worker
 * that had lost an offset would send the quiet file, or a snapshot of the table, again.
 */
final class ConnectApplication implements Application {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final int FIRST_ROWS = 300;
    private static final int BUSY_ROWS = 10;
    private static final List<String> CONNECTORS = List.of("quiet", "lines", "sink", "shop");

    /** Only what has no default, and the address. */
    private static final String WORKER = """
            bootstrap.servers=%s
            listeners=http://127.0.0.1:%d
            group.id=connect
            config.storage.topic=connect-configs
            offset.storage.topic=connect-offsets
            status.storage.topic=connect-status
            key.converter=org.apache.kafka.connect.json.JsonConverter
            value.converter=org.apache.kafka.connect.json.JsonConverter
            """;

    private final LoopbackHosts hosts = new LoopbackHosts();
    private final List<Integer> ports = List.of(freePort("worker-1"), freePort("worker-2"));
    private final HttpClient http = HttpClient.newHttpClient();
    private final List<Service> workers = new ArrayList<>();
    private final Set<String> lines = new TreeSet<>();
    private final Map<Integer, Integer> rows = new TreeMap<>();
    private final Path folder;
    private final Site site;
    private final boolean exactlyOnce;
    private final Postgres database;
    private final long snapshotByMs;

    ConnectApplication(Path folder, Site site, boolean exactlyOnce) throws Exception {
        this.exactlyOnce = exactlyOnce;
        this.folder = folder;
        this.site = site;
        start();
        int databasePort = freePort("postgres");
        database = new Postgres(folder, databasePort);
        database.execute("create table stock (id int primary key, amount int);"
                + "insert into stock select i, 0 from generate_series(1, %d) i".formatted(FIRST_ROWS));
        IntStream.rangeClosed(1, FIRST_ROWS).forEach(id -> rows.put(id, 0));
        Files.writeString(folder.resolve("quiet.txt"), "only once\n");
        Files.writeString(folder.resolve("lines.txt"), "");
        for (String name : List.of("quiet", "lines")) {
            site.create(name, Map.of("retention.ms", "-1"));
            add(name, Map.of("connector.class", "FileStreamSource", "file", file(name), "topic", name));
        }
        add("sink", Map.of("connector.class", "FileStreamSink", "file", file("sink"), "topics", "lines"));
        add(
                "shop",
                Map.of(
                        "connector.class", "io.debezium.connector.postgresql.PostgresConnector",
                        "database.hostname", "127.0.0.1",
                        "database.port", Integer.toString(databasePort),
                        "database.user", "postgres",
                        "database.dbname", "postgres",
                        "plugin.name", "pgoutput",
                        "topic.prefix", "shop",
                        "topic.creation.default.replication.factor", "3",
                        "topic.creation.default.partitions", "3",
                        "topic.creation.default.cleanup.policy", "compact"));
        Service.await("Debezium has its snapshot").until(() -> capturedRows().size() == FIRST_ROWS);
        snapshotByMs = System.currentTimeMillis();
    }

    @Override
    public void feed(int step) throws IOException {
        lines.add("line " + step);
        Files.writeString(folder.resolve("lines.txt"), "line " + step + "\n", StandardOpenOption.APPEND);
        int deleted = FIRST_ROWS - step;
        int added = FIRST_ROWS + 1 + step;
        database.execute(
                "update stock set amount = %d where id <= %d; delete from stock where id = %d; insert into stock values (%d, 1)"
                        .formatted(step, BUSY_ROWS, deleted, added));
        IntStream.rangeClosed(1, BUSY_ROWS).forEach(id -> rows.put(id, step));
        rows.remove(deleted);
        rows.put(added, 1);
    }

    @Override
    public void check() throws IOException {
        Service.await("Connect has caught up").untilAsserted(() -> {
            for (String name : CONNECTORS) {
                JsonNode status = call(HttpRequest.newBuilder(uri(name + "/status")));
                assertThat(status.at("/tasks/0/state").asText())
                        .as("%s", status)
                        .isEqualTo("RUNNING");
            }
            assertThat(new TreeSet<>(Files.readAllLines(folder.resolve("sink.txt"))))
                    .isEqualTo(lines);
            Map<Integer, Integer> captured = new TreeMap<>();
            capturedRows()
                    .forEach(row -> captured.put(
                            row.at("/after/id").asInt(), row.at("/after/amount").asInt()));
            assertThat(captured).isEqualTo(rows);
            assertThat(call(HttpRequest.newBuilder(uri("quiet/offsets")))
                            .at("/offsets/0/offset/position")
                            .asLong())
                    .isEqualTo(Files.size(folder.resolve("quiet.txt")));
        });
        assertThat(site.values("quiet")).hasSize(1);
        if (exactlyOnce) {
            Service.await("each line is committed once")
                    .untilAsserted(() -> assertThat(site.values("lines"))
                            .map(line -> JSON.readTree(line).path("payload").asText())
                            .containsExactlyInAnyOrderElementsOf(lines));
        }
        assertThat(capturedRows())
                .as("rows from a second snapshot")
                .noneMatch(row ->
                        row.at("/op").asText().equals("r") && row.at("/ts_ms").asLong() > snapshotByMs);
    }

    @Override
    public void stopAndWipe() {
        workers.forEach(Service::stop);
        workers.clear();
    }

    @Override
    public void start() throws IOException {
        for (int port : ports) {
            String name = "worker-" + (workers.size() + 1);
            Path settings = Files.writeString(
                    folder.resolve(name + ".properties"),
                    WORKER.formatted(site.servers, port) + (exactlyOnce ? "exactly.once.source.support=enabled" : ""));
            workers.add(Service.java(
                    folder.resolve(name + ".log"),
                    "connect",
                    "org.apache.kafka.connect.cli.ConnectDistributed",
                    settings.toString()));
        }
    }

    @Override
    public void close() {
        workers.forEach(Service::kill);
        database.close();
        hosts.close();
    }

    private List<JsonNode> capturedRows() throws IOException {
        List<JsonNode> events = new ArrayList<>();
        for (String event : site.table("shop.public.stock").values()) {
            events.add(JSON.readTree(event).path("payload"));
        }
        return events;
    }

    private void add(String name, Map<String, String> settings) {
        Service.await("Connect takes " + name)
                .untilAsserted(() -> call(HttpRequest.newBuilder(uri(name + "/config"))
                        .header("Content-Type", "application/json")
                        .PUT(HttpRequest.BodyPublishers.ofString(JSON.writeValueAsString(settings)))));
    }

    private JsonNode call(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> answer = http.send(request.build(), HttpResponse.BodyHandlers.ofString());
        assertThat(answer.statusCode()).as(answer.body()).isBetween(200, 201);
        return JSON.readTree(answer.body());
    }

    private URI uri(String path) {
        return URI.create("http://127.0.0.1:" + ports.get(0) + "/connectors/" + path);
    }

    private String file(String name) {
        return folder.resolve(name + ".txt").toString();
    }

    private int freePort(String name) {
        return hosts.claim(name).kafkaPort();
    }
}
