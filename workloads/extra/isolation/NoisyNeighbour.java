import io.cleave.client.ClientOptions;
import io.cleave.common.Credentials;
import io.cleave.core.access.Quota;
import io.cleave.core.access.Scope;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.Endpoints;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.server.admin.api.QuotaView;
import io.cleave.server.admin.api.ScopeView;
import io.cleave.server.admin.api.TokenOrder;
import io.cleave.server.security.KeyFolder;
import io.cleave.server.security.Tokens;
import java.io.BufferedReader;
import java.io.PrintStream;
import java.nio.file.Path;
import java.util.List;
import org.HdrHistogram.Histogram;

/** Times one tenant's appends, directly and through a gateway, with and without a {@link Flood} from another. */
final class NoisyNeighbour {
    private static final Quota QUOTA = new Quota(2_000_000, 2_000_000, 1000);

    private final LocalCluster cluster;
    private final Path authority;
    private final SteadyWriter direct;
    private final SteadyWriter throughGateway;

    public static void main(String[] args) throws Exception {
        Path folder = Path.of(args[0]);
        KeyFolder keys = new KeyFolder(folder.resolve("keys"));
        ClusterSpec spec = ClusterSpec.ofNodes(4).withMachines(4).securedBy(keys.path());
        try (LocalCluster cluster = LocalCluster.start(folder.resolve("cluster"), spec)) {
            cluster.startGateway();
            new NoisyNeighbour(cluster, keys.authority()).run();
            System.exit(0);
        }
    }

    private NoisyNeighbour(LocalCluster cluster, Path authority) {
        this.cluster = cluster;
        this.authority = authority;
        Endpoints doors = tenant("quiet", new Quota(50_000_000, 50_000_000, 0));
        direct = new SteadyWriter(
                SteadyWriter.through(doors.connect(ClientOptions.DEFAULTS)), "quiet.direct-", 2000, 10_000, 400);
        throughGateway = new SteadyWriter(
                SteadyWriter.throughStockProducer(doors.stockSettings(doors.gateways())),
                "quiet.stock-",
                50,
                2000,
                400);
    }

    private void run() throws Exception {
        flooded("warm-up", "warm", QUOTA, 10);
        measure("warm-up", 6);
        measure("alone", 8);
        flooded("beside a flood with a quota", "limited", QUOTA, 20);
        measure("settling", 1);
        measure("alone again", 8);
        flooded("beside a flood without one", "unlimited", Quota.NONE, 5);
        direct.stopAndCheck();
        throughGateway.stopAndCheck();
    }

    /** The flood has a process of its own, and its first second is measured too. */
    private void flooded(String phase, String name, Quota quota, int seconds) throws Exception {
        Endpoints doors = tenant(name, quota);
        Process flood = new ProcessBuilder(
                        "java",
                        "-XX:+UseParallelGC",
                        "-XX:ActiveProcessorCount=4",
                        "-Xmx4g",
                        "-cp",
                        System.getProperty("java.class.path"),
                        "Flood",
                        name + ".",
                        doors.nodes().get(0).toString(),
                        doors.gateways().get(0).toString(),
                        authority.toString())
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        try (PrintStream orders = new PrintStream(flood.getOutputStream(), true);
                BufferedReader reports = flood.inputReader()) {
            orders.println(doors.credentials().token());
            reports.readLine();
            measure(phase, seconds);
            orders.println();
            System.out.println("    " + reports.readLine());
        } finally {
            flood.destroyForcibly().waitFor();
        }
    }

    private void measure(String phase, int seconds) throws InterruptedException {
        List<SteadyWriter> writers = List.of(direct, throughGateway);
        List<Histogram> totals = List.of(new Histogram(3), new Histogram(3));
        double[] worstSeconds = new double[writers.size()];
        writers.forEach(SteadyWriter::takeWaits);
        for (int second = 0; second < seconds; second++) {
            Thread.sleep(1000);
            for (int i = 0; i < writers.size(); i++) {
                Histogram waits = writers.get(i).takeWaits();
                totals.get(i).add(waits);
                worstSeconds[i] = Math.max(worstSeconds[i], SteadyWriter.p99Millis(waits));
            }
        }
        System.out.printf(
                "%s: p99 direct %.1f ms (worst second %.1f), gateway %.1f (%.1f)%n",
                phase,
                SteadyWriter.p99Millis(totals.get(0)),
                worstSeconds[0],
                SteadyWriter.p99Millis(totals.get(1)),
                worstSeconds[1]);
    }

    private Endpoints tenant(String name, Quota quota) {
        String secret = Tokens.newSecret();
        cluster.admin()
                .addToken(new TokenOrder(
                        name, null, Tokens.digest(secret), ScopeView.of(Scope.under(name + ".")), QuotaView.of(quota)));
        return new Endpoints(
                cluster.kafkaAddresses(), cluster.endpoints().gateways(), new Credentials(authority, secret));
    }
}
