package io.cleave.comparison.cleave;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cleave.comparison.Audit;
import io.cleave.comparison.Initializer;
import io.cleave.comparison.Move;
import io.cleave.comparison.Peer;
import io.cleave.comparison.Servers;
import io.cleave.comparison.Trial;
import io.cleave.comparison.kafkaclient.CatchUp;
import io.cleave.comparison.kafkaclient.StockClients;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.utils.Utils;

/**
 * Cleave as a user of Kafka's clients meets it, with nothing tuned. Every topic is in the one partition of a cluster that
 * {@code cleave up} starts, and a split gives half of them to an idle node.
 */
public final class Cleave implements Peer {
    private static final String KAFKA_ADDRESS = "127.0.0.1:9092";
    private static final String SPLITS = "http://127.0.0.1:9640/v1/splits";
    private static final int POLL_MILLIS = 20;
    private static final boolean SECURE = Boolean.getBoolean("secure");

    private final HttpClient http = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .followRedirects(HttpClient.Redirect.NORMAL)
            .build();
    private final ObjectMapper json = new ObjectMapper();
    private final String launcher;
    private final boolean throughGateway;
    private StockClients clients;

    private Cleave(String launcher, boolean throughGateway) {
        this.launcher = launcher;
        this.throughGateway = throughGateway;
    }

    public static void main(String[] args) {
        Cleave cleave = new Cleave(System.getProperty("launcher"), Boolean.getBoolean("gateway"));
        if (Boolean.getBoolean("reads")) {
            CatchUp.runAndExit(cleave::startForReads, args);
        } else {
            Trial.runAndExit(cleave, args);
        }
    }

    @Override
    @Initializer
    public void start(Servers servers, int topics) throws Exception {
        // Transactions must cross nodes, as they do in Kafka.
        startServers(servers, 4, Trial.IS_OF_TRANSACTIONS ? 16 : 1);
        clients = new StockClients(KAFKA_ADDRESS, topics);
        clients.createTopics(topic -> new NewTopic(clients.name(topic), Optional.empty(), Optional.empty()));
        clients.startProducers();
        // Loading the HTTP client's classes shouldn't count as part of the split.
        call(HttpRequest.newBuilder(URI.create(SPLITS)));
    }

    private CatchUp.Access startForReads(Servers servers) throws IOException, InterruptedException {
        startServers(servers, 3, 16);
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", KAFKA_ADDRESS));
        if (SECURE) {
            settings.putAll(Utils.propsToMap(Utils.loadProps(
                    servers.folder().resolve("cluster/keys/client.properties").toString())));
        }
        Path root = Path.of(launcher).resolveSibling(".");
        List<String> ownClient = List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms2g",
                "-cp",
                root + "/lab/target/lib/*",
                root + "/workloads/extra/ReadBacklog.java",
                KAFKA_ADDRESS);
        return new CatchUp.Access(settings, SECURE || throughGateway ? List.of() : ownClient);
    }

    private void startServers(Servers servers, int nodes, int partitions) throws IOException, InterruptedException {
        Path cluster = servers.folder().resolve("cluster");
        List<String> up = new ArrayList<>(
                List.of(launcher, "up", "--dir=" + cluster, "--nodes=" + nodes, "--partitions=" + partitions));
        if (throughGateway) {
            up.add("--gateway");
        }
        if (SECURE) {
            up.add("--secure");
        }
        if (new ProcessBuilder(up).inheritIO().start().waitFor() != 0) {
            throw new IllegalStateException("cleave up failed");
        }
        try (var pidFiles = Files.find(cluster, 2, (file, attributes) -> file.endsWith("pid"))) {
            for (Path pidFile : pidFiles.toList()) {
                long pid = Long.parseLong(Files.readString(pidFile).strip());
                servers.adopt(ProcessHandle.of(pid).orElseThrow());
            }
        }
    }

    @Override
    public CompletableFuture<?> append(int topic, byte[] payload) {
        return clients.append(topic, payload);
    }

    @Override
    public List<Move> moves() {
        return List.of(new Move("split", this::split));
    }

    /** By topics, as the peers do, and not by load. Cleave ends every split, so this needs no deadline. */
    private int split() throws IOException, InterruptedException {
        JsonNode split = call(HttpRequest.newBuilder(URI.create(SPLITS))
                .POST(HttpRequest.BodyPublishers.ofString("{\"partition\": \"busiest\", \"by\": \"topics\"}")));
        while (split.get("ended_at_ms").asLong() == 0) {
            Thread.sleep(POLL_MILLIS);
            split = call(HttpRequest.newBuilder(URI.create(SPLITS + "/" + split.get("id"))));
        }
        if (!split.get("phase").asText().equalsIgnoreCase("done")) {
            throw new IllegalStateException("the split wasn't completed: " + split);
        }
        int moved = 0;
        for (JsonNode child : split.get("children")) {
            moved += child.get("moves").asBoolean() ? child.get("topics").asInt() : 0;
        }
        return moved;
    }

    private JsonNode call(HttpRequest.Builder request) throws IOException, InterruptedException {
        HttpResponse<String> response = http.send(
                request.header("Content-Type", "application/json").build(), HttpResponse.BodyHandlers.ofString());
        if (response.statusCode() / 100 != 2) {
            throw new IllegalStateException(response + ": " + response.body());
        }
        return json.readTree(response.body());
    }

    @Override
    public Map<String, Object> transact(Audit audit, Duration warmup) throws Exception {
        return clients.transact(audit, warmup);
    }

    @Override
    public void readBack(Audit audit) throws TimeoutException {
        clients.readBack(audit);
    }
}
