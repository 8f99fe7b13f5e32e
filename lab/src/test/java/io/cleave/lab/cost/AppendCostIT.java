package io.cleave.lab.cost;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.io.Resources;
import io.cleave.client.CleaveClient;
import io.cleave.client.Tail;
import io.cleave.core.ring.Address;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * Counts what the servers spend on an append, so that no feature adds to it unnoticed. A writer that awaits each answer makes
 * one request and one entry for each append, however busy the machine is. {@code journal/append-path.md} explains the counts.
 */
@Timeout(240)
class AppendCostIT {
    private static final int LONE_APPENDS = 500;
    private static final int TOPICS = 1000;
    private static final int ROUNDS = 10;
    private static final int IDLE_CONNECTIONS = 800;
    private static final int READERS = 4;
    private static final int SHARED_TOPICS = 100;
    private static final Pattern SHARED_BYTES = Pattern.compile("(?m)^cleave_shared_read_bytes_total (\\S+)$");
    private static final byte[] VALUE = new byte[100];

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    static Path folder;

    private static LocalCluster cluster;
    private static CleaveClient client;

    private final long beganNanos = System.nanoTime();

    @BeforeAll
    static void start() {
        cluster = LocalCluster.start(
                folder.resolve("cluster"), ClusterSpec.ofNodes(3).withStoreMembers(1));
        client = CleaveClient.connect(cluster.bootstrapServers());
        appendToAllTopics();
        appendOneAtATime();
    }

    @AfterAll
    static void stop() {
        client.close();
        cluster.close();
    }

    @Test
    void anEntryWakesFewThreadsAndAllocatesLittle() throws Exception {
        PathThreads before = PathThreads.of(cluster);
        appendOneAtATime();
        PathThreads after = PathThreads.of(cluster);

        check("wake-ups", after.sleepsAwayFromTheDisk() - before.sleepsAwayFromTheDisk(), LONE_APPENDS, 6.5, 200);
        check("bytes", after.allocatedBytes() - before.allocatedBytes(), LONE_APPENDS, 22_000, 500_000);
    }

    @Test
    void anEntryTakesFewSystemCallsButAtLeastTwoSyncs() throws Exception {
        Map<String, Integer> calls =
                PathThreads.of(cluster).callsDuring(AppendCostIT::appendOneAtATime, folder.resolve("calls"));

        assertThat(calls.get("fdatasync")).isGreaterThanOrEqualTo(2 * LONE_APPENDS);
        check("calls " + calls, calls.values().stream().mapToInt(each -> each).sum(), LONE_APPENDS, 54, 800);
    }

    @Test
    void anAppendAmongManyAllocatesLittle() throws Exception {
        PathThreads before = PathThreads.of(cluster);
        appendToAllTopics();
        PathThreads after = PathThreads.of(cluster);

        check("bytes", after.allocatedBytes() - before.allocatedBytes(), ROUNDS * TOPICS, 2000, 500_000);
    }

    /** Readers that are over ten seconds late get their records from the log, so half is asked for. */
    @Test
    void liveReadersOfTheSameTopicsShareTheirBatches() throws Exception {
        List<CleaveClient> readers = new ArrayList<>();
        LongAdder delivered = new LongAdder();
        try {
            for (int reader = 0; reader < READERS; reader++) {
                readers.add(CleaveClient.connect(cluster.bootstrapServers()));
                Tail tail = readers.get(reader).tail(record -> delivered.increment());
                IntStream.range(0, SHARED_TOPICS).forEach(topic -> tail.follow("shared-" + topic, 0));
            }
            for (int round = 1; round <= ROUNDS; round++) {
                appendToEach("shared-", SHARED_TOPICS);
                long expected = (long) round * SHARED_TOPICS * READERS;
                await().atMost(Duration.ofMinutes(1)).until(() -> delivered.sum() == expected);
            }
        } finally {
            readers.forEach(CleaveClient::close);
        }

        assertThat(sharedBytes()).isGreaterThan(delivered.sum() * VALUE.length / 2.0);
    }

    private static double sharedBytes() throws IOException {
        double bytes = 0;
        for (ServerProcess node : cluster.nodes()) {
            URI metrics = URI.create("http://" + node.config().address(Setting.METRICS_PORT) + "/metrics");
            Matcher sample = SHARED_BYTES.matcher(Resources.toString(metrics.toURL(), StandardCharsets.UTF_8));
            assertThat(sample.find()).isTrue();
            bytes += Double.parseDouble(sample.group(1));
        }
        return bytes;
    }

    /** Each once had a timer of its own, which woke a quiet node more often than its appends did. */
    @Test
    void idleConnectionsWakeNobody() throws Exception {
        List<Socket> idle = new ArrayList<>();
        try {
            Address node = Address.parse(cluster.bootstrapServers().split(",", 2)[0]);
            for (int i = 0; i < IDLE_CONNECTIONS; i++) {
                idle.add(new Socket(node.host(), node.port()));
                Thread.sleep(1);
            }
            long began = System.nanoTime();
            PathThreads before = PathThreads.of(cluster);
            Thread.sleep(2000);
            PathThreads after = PathThreads.of(cluster);

            double seconds = (System.nanoTime() - began) / 1e9;
            System.out.printf(
                    "%.0f wake-ups a second%n",
                    (after.sleepsAwayFromTheDisk() - before.sleepsAwayFromTheDisk()) / seconds);
            assertThat((after.sleepsAwayFromTheDisk() - before.sleepsAwayFromTheDisk()) / seconds)
                    .isLessThan(IDLE_CONNECTIONS / 3.0);
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    /** @param perSecond for heartbeats and other timers, which go on however slowly a busy machine gets through the appends */
    private void check(String what, long total, int appends, double perAppend, double perSecond) {
        double most = perAppend + perSecond * (System.nanoTime() - beganNanos) / 1e9 / appends;
        System.out.printf("%.1f %s for each append%n", (double) total / appends, what);
        assertThat((double) total / appends)
                .as(what + " for each append")
                .isPositive()
                .isLessThanOrEqualTo(most);
    }

    private static void appendOneAtATime() {
        for (int append = 0; append < LONE_APPENDS; append++) {
            client.append("topic-0", VALUE).join();
        }
    }

    private static void appendToAllTopics() {
        for (int round = 0; round < ROUNDS; round++) {
            appendToEach("topic-", TOPICS);
        }
    }

    private static void appendToEach(String prefix, int topics) {
        IntStream.range(0, topics)
                .mapToObj(topic -> client.append(prefix + topic, VALUE))
                .toList()
                .forEach(CompletableFuture::join);
    }
}
