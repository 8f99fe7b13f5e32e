import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.config.Setting;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.HdrHistogram.Histogram;

/**
 * Fills four nodes' disks, loses one for good, and follows the repair beside steady writers. The deadline is out of reach,
 * so only the writers' latency and the machine limit the rate.
 */
final class LostDisk {
    private static final int FILL_SECONDS = Integer.getInteger("fill.seconds", 28);
    private static final int MOST_REPAIR_SECONDS = 45;
    private static final int SECONDS_A_COLUMN = 3;

    private record Progress(double bytes, double backlogEntries) {}

    public static void main(String[] args) throws Exception {
        ClusterSpec spec = ClusterSpec.ofNodes(4)
                .withMachines(4)
                // For entries of some tens of KB, as in logs that fill 10 TB in a week. Larger ones would flatter
                // repair.
                .with(Setting.LOG_LINGER, "1ms")
                .with(Setting.REPAIR_DELAY, "6s")
                .with(Setting.REPAIR_TIME, "1s");
        try (LocalCluster cluster = LocalCluster.start(Path.of(args[0], "cluster"), spec)) {
            SteadyWriter steady = new SteadyWriter(newClient(cluster), "steady-", 2000, 10_000, 400);
            SteadyWriter filler = new SteadyWriter(newClient(cluster), "filler-", 2000, 30_000, 4000);
            Thread.sleep(FILL_SECONDS * 1000L);
            filler.stopAndCheck();
            cluster.node(3).kill();
            Thread.sleep(2000);
            steady.takeWaits();
            Thread.sleep(4000);
            System.out.printf("p99 before repair: %.1f ms%n", SteadyWriter.p99Millis(steady.takeWaits()));
            follow(cluster.nodes().subList(0, 3), steady);
            steady.stopAndCheck();
            System.out.println(cluster.admin().copies());
        }
        System.exit(0);
    }

    private static SteadyWriter.Target newClient(LocalCluster cluster) {
        return SteadyWriter.through(cluster.endpoints().connect(ClientOptions.DEFAULTS));
    }

    private static void follow(List<ServerProcess> nodes, SteadyWriter steady) throws Exception {
        List<List<Progress>> columns = new ArrayList<>(List.of(progressOf(nodes)));
        List<Double> p99s = new ArrayList<>();
        Histogram all = new Histogram(3);
        boolean pending = true;
        for (int second = 0; pending && second < MOST_REPAIR_SECONDS; second += SECONDS_A_COLUMN) {
            Thread.sleep(SECONDS_A_COLUMN * 1000L);
            Histogram waits = steady.takeWaits();
            all.add(waits);
            p99s.add(SteadyWriter.p99Millis(waits));
            columns.add(progressOf(nodes));
            pending =
                    second == 0 || columns.get(columns.size() - 1).stream().anyMatch(node -> node.backlogEntries() > 0);
        }
        for (int node = 0; node < nodes.size(); node++) {
            List<Double> rates = new ArrayList<>();
            double entries = 0;
            for (int i = 1; i < columns.size(); i++) {
                Progress now = columns.get(i).get(node);
                rates.add((now.bytes() - columns.get(i - 1).get(node).bytes()) / 1e6 / SECONDS_A_COLUMN);
                entries = Math.max(entries, now.backlogEntries());
            }
            Progress last = columns.get(columns.size() - 1).get(node);
            System.out.printf(
                    "node %d, %.0f MB in %.0f entries, MB/s: %s%n",
                    node, last.bytes() / 1e6, entries - last.backlogEntries(), row(rates));
        }
        System.out.printf("p99 during repair: %.1f ms: %s%n", SteadyWriter.p99Millis(all), row(p99s));
    }

    private static List<Progress> progressOf(List<ServerProcess> nodes) throws IOException {
        List<Progress> progress = new ArrayList<>();
        for (ServerProcess node : nodes) {
            URI metrics = URI.create("http://" + node.config().address(Setting.METRICS_PORT) + "/metrics");
            try (InputStream page = metrics.toURL().openStream()) {
                String text = new String(page.readAllBytes(), StandardCharsets.UTF_8);
                progress.add(new Progress(
                        valueOf("cleave_repaired_bytes_total", text), valueOf("cleave_repair_backlog_entries", text)));
            }
        }
        return progress;
    }

    private static double valueOf(String metric, String page) {
        String line = page.lines()
                .filter(each -> each.startsWith(metric + " "))
                .findFirst()
                .orElseThrow();
        return Double.parseDouble(line.substring(metric.length()));
    }

    private static String row(List<Double> values) {
        return values.stream().map("%.1f"::formatted).collect(Collectors.joining(" "));
    }
}
