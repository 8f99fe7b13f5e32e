package io.cleave.comparison.cleave;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.cleave.comparison.Audit;
import io.cleave.comparison.Initializer;
import io.cleave.comparison.Move;
import io.cleave.comparison.Peer;
import io.cleave.comparison.Servers;
import io.cleave.comparison.Trial;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.apache.kafka.clients.admin.NewTopic;

/**
 * Cleave as a user of Kafka's clients meets it, with nothing tuned. Every topic is in the one partition of a cluster that
 * {@code cleave up} starts, and a split gives half of them to an idle node.
 */
public final class Cleave implements Peer {
    private static final String KAFKA_ADDRESS = "127.0.0.1:9092";
    private static final String SPLITS = "http://127.0.0.1:9640/v1/splits";
    private static final int POLL_MILLIS = 20;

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
        Trial.runAndExit(new Cleave(System.getProperty("launcher"), Boolean.getBoolean("gateway")), args);
    }

    @Override
    @Initializer
    public void start(Servers servers, int topics) throws Exception {
        startServers(servers);
        clients = new StockClients(KAFKA_ADDRESS, topics);
        clients.createTopics(topic -> new NewTopic(clients.name(topic), Optional.empty(), Optional.empty()));
        clients.startProducers();
        // Loading the HTTP client's classes shouldn't count as part of the split.
        call(HttpRequest.newBuilder(URI.create(SPLITS)));
    }

    private void startServers(Servers servers) throws IOException, InterruptedException {
        Path cluster = servers.folder().resolve("cluster");
        List<String> up = new ArrayList<>(List.of(launcher, "up", "--dir=" + cluster, "--nodes=4"));
        // Transactions must cross nodes, as they do in Kafka.
        if (!Trial.IS_OF_TRANSACTIONS) {
            up.add("--partitions=1");
        }
        if (throughGateway) {
            up.add("--gateway");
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
