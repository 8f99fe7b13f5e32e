import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.client.ClientThreads;
import io.cleave.client.Tail;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.config.Setting;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Gives one node a base load, and adds one ingredient at a time. The node's CPU time and the parts of the load that it reports
 * give one equation for each mix, and the solution is what each part costs.
 */
public final class CalibrateLoad {
    private static final int ROUNDS = 3;
    private static final int SECONDS_MEASURED = 4;
    private static final int PRODUCERS = 32;
    private static final int RECORDS_IN_A_BATCH = 250;
    private static final long SECOND = 1_000_000_000;

    private record Mix(String adds, int appends, int largeBatches, int bytes, int readers, int commits) {}

    /** In the order of the amounts in a {@link Reading}. */
    private static final List<Mix> MIXES = List.of(
            new Mix("each second", 10_000, 0, 8, 0, 0),
            new Mix("batch", 50_000, 0, 8, 0, 0),
            new Mix("further record", 10_000, 800, 8, 0, 0),
            new Mix("KB in", 10_000, 0, 2500, 0, 0),
            new Mix("read", 10_000, 0, 8, 6, 0),
            new Mix("KB out", 10_000, 0, 2500, 6, 0),
            new Mix("group request", 10_000, 0, 8, 0, 4000));

    private record Reading(double cpuMicros, double[] amounts) {}

    private final LocalCluster cluster;
    private final ClientOptions options = ClientOptions.DEFAULTS.withThreads(new ClientThreads(4));
    private final List<CleaveClient> producers;
    private final List<String> topics = namesInOnePartition(160 * PRODUCERS, TopicNames::hash);
    private final List<String> groups = namesInOnePartition(1000, GroupIds::hash);
    private final int owner;

    private CalibrateLoad(LocalCluster cluster) {
        this.cluster = cluster;
        producers = Stream.generate(this::connect).limit(PRODUCERS).toList();
        owner = cluster.admin().locate(topics.get(0)).partition().owner();
    }

    public static void main(String[] args) {
        ClusterSpec spec =
                ClusterSpec.ofNodes(3).withStoreMembers(1).withPartitions(3).with(Setting.NODE_TIMEOUT, "1m");
        try (LocalCluster cluster = LocalCluster.start(Path.of(args[0]), spec)) {
            CalibrateLoad calibration = new CalibrateLoad(cluster);
            calibration.round(); // Only to warm up.
            print(Stream.generate(calibration::round).limit(ROUNDS).toList());
        }
        System.exit(0);
    }

    private static void print(List<double[]> rounds) {
        System.out.printf("%-15s %-30s %s%n", "part", "microseconds of CPU, sorted", "median against a batch");
        for (int part = 1; part < MIXES.size(); part++) {
            double[] costs = sorted(rounds, part);
            List<String> each = Arrays.stream(costs).mapToObj("%.3f"::formatted).toList();
            System.out.printf(
                    "%-15s %-30s %.3f%n",
                    MIXES.get(part).adds(), each, costs[ROUNDS / 2] / sorted(rounds, 1)[ROUNDS / 2]);
        }
    }

    private static double[] sorted(List<double[]> rounds, int part) {
        return rounds.stream().mapToDouble(costs -> costs[part]).sorted().toArray();
    }

    /** Each mix differs from the base mostly in its own part, so solving for one part at a time converges. */
    private double[] round() {
        List<Reading> readings = MIXES.stream().map(this::play).toList();
        Reading base = readings.get(0);
        double[] costs = new double[MIXES.size()];
        for (int pass = 0; pass < 100; pass++) {
            for (int part = 1; part < costs.length; part++) {
                Reading reading = readings.get(part);
                double explained = IntStream.range(1, costs.length)
                        .mapToDouble(other -> costs[other] * (reading.amounts()[other] - base.amounts()[other]))
                        .sum();
                costs[part] += (reading.cpuMicros() - base.cpuMicros() - explained)
                        / (reading.amounts()[part] - base.amounts()[part]);
            }
        }
        return costs;
    }

    private Reading play(Mix mix) {
        List<CleaveClient> readers =
                Stream.generate(this::connect).limit(mix.readers()).toList();
        for (CleaveClient reader : readers) {
            Tail tail = reader.tail(record -> {});
            reader.endOffsets(topics).join().forEach(tail::follow);
        }
        CompletableFuture<Reading> reading = CompletableFuture.supplyAsync(this::read);
        List<CompletableFuture<?>> answers = new ArrayList<>();
        long start = System.nanoTime();
        for (long ms = 0; !reading.isDone(); ms++) {
            LockSupport.parkNanos(start + ms * 1_000_000 - System.nanoTime());
            answers.removeIf(answer -> answer.isDone() && !answer.isCompletedExceptionally());
            send(mix, ms, answers);
        }
        answers.forEach(CompletableFuture::join);
        readers.forEach(CleaveClient::close);
        return reading.join();
    }

    private void send(Mix mix, long ms, List<CompletableFuture<?>> answers) {
        byte[] value = new byte[mix.bytes()];
        due(mix.appends(), ms).forEach(n -> answers.add(pick(producers, n).append(pick(topics, n), value)));
        due(mix.largeBatches(), ms)
                .flatMap(n -> IntStream.generate(() -> n).limit(RECORDS_IN_A_BATCH))
                .forEach(n -> answers.add(pick(producers, n).append(pick(topics, n), value)));
        due(mix.commits(), ms)
                .forEach(n -> answers.add(
                        pick(producers, n % groups.size()).commit(pick(groups, n), Map.of(topics.get(0), (long) n))));
    }

    private Reading read() {
        LockSupport.parkNanos(3 * SECOND / 2);
        long start = System.nanoTime();
        double cpuAtStart = cluster.node(owner).cpuSeconds();
        double[] amounts = new double[MIXES.size()];
        for (int second = 0; second < SECONDS_MEASURED; second++) {
            LockSupport.parkNanos(SECOND);
            double[] reported =
                    amountsOf(cluster.admin().locate(topics.get(0)).partition().load());
            Arrays.setAll(amounts, part -> amounts[part] + reported[part] / SECONDS_MEASURED);
        }
        return new Reading(
                1e6 * (cluster.node(owner).cpuSeconds() - cpuAtStart) * SECOND / (System.nanoTime() - start), amounts);
    }

    private static double[] amountsOf(LoadView load) {
        return new double[] {
            1,
            load.batchesPerSecond(),
            load.appendsPerSecond() - load.batchesPerSecond(),
            load.bytesInPerSecond() / 1000,
            load.readsPerSecond(),
            load.bytesOutPerSecond() / 1000,
            load.groupRequestsPerSecond()
        };
    }

    private CleaveClient connect() {
        return cluster.endpoints().connect(options);
    }

    private static IntStream due(int perSecond, long ms) {
        return IntStream.range((int) (perSecond * ms / 1000), (int) (perSecond * (ms + 1) / 1000));
    }

    private static <T> T pick(List<T> all, int n) {
        return all.get(n % all.size());
    }

    private static List<String> namesInOnePartition(int count, ToLongFunction<String> hash) {
        return Stream.iterate(0, n -> n + 1)
                .map(n -> "calibration-" + n)
                .filter(name -> HashRange.evenShareOf(hash.applyAsLong(name), 3) == 0)
                .limit(count)
                .toList();
    }
}
