package io.cleave.cli.cluster;

import io.cleave.cli.split.SplitText;
import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.LoadColumns;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.Units;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.metrics.ClusterWaits;
import io.cleave.core.metrics.LatencyHistory;
import io.cleave.core.metrics.LatencySummary;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Split;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.ClusterLoadView;
import io.cleave.server.admin.api.LoadView;
import io.cleave.server.admin.api.NamedLoadView;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.StatusView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        description =
                "Shows latency, the machines that cause waits, and the busiest partitions, nodes, topics and tenants, live until Ctrl-C. In a pipe it shows them once.",
        footer = "%nExample:%n  cleave top -n 1 -o json")
public final class TopCommand implements Callable<Integer> {
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    /** Latencies are ranked by another measure of load than the partitions, so more are asked for than are shown. */
    private static final int SPARE_LATENCIES = 64;

    /** {@code topics} includes groups, and has at most five of one node. */
    public record Top(
            List<PartitionView> partitions,
            List<NodeView> nodes,
            List<BusyTopic> topics,
            List<NamedLoadView> tenants,
            LatencyHistory.Recent latency,
            ClusterWaits waits) {}

    public record BusyTopic(String topic, long partition, double appendsPerSecond, LoadView load) {}

    @Mixin
    private Terminal terminal;

    @Option(
            names = {"-n", "--rows"},
            paramLabel = "N",
            defaultValue = "6",
            description = "How many of each. Default: 6.")
    private int rows;

    @Option(names = "--once", description = "Show them once, and exit.")
    private boolean once;

    private final List<LatencyHistory.Sample> samples = new ArrayList<>();

    @Override
    public Integer call() throws InterruptedException {
        AdminClient admin = terminal.connect();
        boolean live = terminal.isLive() && !once;
        while (true) {
            StatusView status = admin.status();
            Top top = top(
                    status,
                    admin.partitions(),
                    admin.recentLatency(Math.max(0, rows) + SPARE_LATENCIES),
                    admin.waits());
            String plot = terminal.isForPeople() ? plot(admin) : "";
            terminal.aside(live ? CLEAR_SCREEN : "");
            terminal.show(top, shown -> describe(status, shown, plot));
            if (!live) {
                return ExitCodes.OK;
            }
            Thread.sleep(1000);
        }
    }

    /** The samples are dated by the lease holder's clock, so the last ones are picked by their number. */
    private String plot(AdminClient admin) {
        samples.addAll(admin.latencyAfter(
                samples.isEmpty() ? 0 : samples.get(samples.size() - 1).atMs()));
        samples.subList(0, Math.max(0, samples.size() - LatencyPlot.SECONDS)).clear();
        return LatencyPlot.of(
                samples,
                admin.splits().stream()
                        .filter(split -> split.kind() != Split.Kind.REBALANCE)
                        .toList());
    }

    private Top top(
            StatusView status, List<PartitionView> partitions, LatencyHistory.Recent latency, ClusterWaits waits) {
        List<BusyTopic> topics = status.load().heaviestTopics().stream()
                .map(topic -> new BusyTopic(
                        topic.name(),
                        partitionOf(topic.name(), partitions),
                        topic.load().appendsPerSecond(),
                        topic.load()))
                .toList();
        return new Top(
                busiest(partitions, PartitionView::load),
                busiest(status.nodes(), NodeView::load),
                busiest(topics, BusyTopic::load),
                busiest(status.load().heaviestTenants(), NamedLoadView::load),
                latency,
                waits);
    }

    private static long partitionOf(String name, List<PartitionView> partitions) {
        String hash = HashRange.format(NamedLoad.hashOf(name));
        return partitions.stream()
                .filter(partition -> partition.last().compareTo(hash) >= 0)
                .findFirst()
                .orElseThrow()
                .id();
    }

    private <T> List<T> busiest(List<T> all, Function<T, LoadView> load) {
        return all.stream()
                .sorted(Comparator.comparing(load.andThen(LoadView::total)).reversed())
                .limit(Math.max(0, rows))
                .toList();
    }

    private String describe(StatusView status, Top top, String plot) {
        Columns<PartitionView> ofPartition = new Columns<PartitionView>()
                .text("PARTITION", PartitionView::id)
                .text("NODE", PartitionView::owner)
                .text("STATE", partition -> Columns.word(partition.state()))
                .number("TOPICS", PartitionView::topics);
        String partitions = LoadColumns.after(ofPartition, PartitionView::load)
                .measure("P99", partition -> p99(top.latency().partitions(), partition.id()))
                .text(
                        "SHARE",
                        partition -> SplitText.bar(partition.load().total()
                                / Math.max(1, status.load().all().total())))
                .of(top.partitions());
        Columns<NodeView> ofNode = new Columns<NodeView>()
                .text("NODE", NodeView::id)
                .text("MACHINE", NodeView::machine)
                .text("STATE", NodeCommands::state)
                .number("PARTITIONS", NodeView::partitions)
                .number("TOPICS", NodeView::topics);
        String nodes = LoadColumns.after(ofNode, NodeView::load)
                .measure("P99", node -> p99(top.latency().nodes(), node.id()))
                .measure("DISK FREE", node -> Units.bytes(node.disk().freeBytes()))
                .of(top.nodes());
        Columns<BusyTopic> ofTopic = new Columns<BusyTopic>()
                .text("BUSIEST TOPIC", BusyTopic::topic)
                .text("OF PARTITION", BusyTopic::partition);
        String topics = LoadColumns.after(ofTopic, BusyTopic::load).of(top.topics());
        LatencySummary cluster = top.latency().cluster();
        String latency = cluster.appends() == 0
                ? ""
                : ", with p50 %s and p99 %s"
                        .formatted(Columns.duration(cluster.p50Micros()), Columns.duration(cluster.p99Micros()));
        String total = "%s appends/s%s. %s"
                .formatted(Columns.grouped(status.appendsPerSecond()), latency, StatusCommand.verdict(status));
        return Stream.of(
                        total
                                + describe(status.load())
                                + WaitsText.ofUsual(top.waits().usual()),
                        WaitsText.ofCulprits(top.waits(), rows),
                        plot,
                        partitions,
                        nodes,
                        topics,
                        LoadColumns.ofNamed("BUSIEST TENANT", top.tenants()))
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining("\n\n"));
    }

    private static String describe(ClusterLoadView load) {
        return load.imbalance() == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        "\nThe load is %s, mostly from %s. The busiest node has %.2f times the mean.",
                        Columns.grouped(load.all().total()),
                        load.all().mostly().label(),
                        load.imbalance());
    }

    private static String p99(List<LatencyHistory.Entry> entries, long id) {
        return entries.stream()
                .filter(entry -> entry.id() == id)
                .findFirst()
                .map(entry -> Columns.duration(entry.latency().p99Micros()))
                .orElse("-");
    }
}
