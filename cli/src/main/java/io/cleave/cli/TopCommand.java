package io.cleave.cli;

import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.StatusView;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.ToDoubleFunction;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "top",
        description =
                "Shows the busiest partitions, nodes and topics, live until Ctrl-C. In a pipe it shows them once.",
        footer = "%nExample:%n  cleave top -n 1 -o json")
final class TopCommand implements Callable<Integer> {
    private static final String CLEAR_SCREEN = "\033[H\033[2J";

    /** {@code topics} has each partition's busiest topic, since that is all that heartbeats carry. */
    public record Top(List<PartitionView> partitions, List<NodeView> nodes, List<BusyTopic> topics) {}

    public record BusyTopic(String topic, long partition, double appendsPerSecond) {}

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

    @Override
    public Integer call() throws InterruptedException {
        AdminClient admin = terminal.connect();
        boolean live = terminal.isLive() && !once;
        while (true) {
            StatusView status = admin.status();
            Top top = top(status, admin.partitions());
            terminal.aside(live ? CLEAR_SCREEN : "");
            terminal.show(top, shown -> describe(status, shown));
            if (!live) {
                return ExitCodes.OK;
            }
            Thread.sleep(1000);
        }
    }

    private Top top(StatusView status, List<PartitionView> partitions) {
        List<BusyTopic> topics = partitions.stream()
                .filter(partition -> !partition.busiestTopic().isEmpty())
                .map(partition -> new BusyTopic(
                        partition.busiestTopic(), partition.id(), partition.busiestTopicAppendsPerSecond()))
                .toList();
        return new Top(
                busiest(partitions, PartitionView::appendsPerSecond),
                busiest(status.nodes(), NodeView::appendsPerSecond),
                busiest(topics, BusyTopic::appendsPerSecond));
    }

    private <T> List<T> busiest(List<T> all, ToDoubleFunction<T> load) {
        return all.stream()
                .sorted(Comparator.comparingDouble(load).reversed())
                .limit(Math.max(0, rows))
                .toList();
    }

    private static String describe(StatusView status, Top top) {
        String partitions = new Columns<PartitionView>()
                .text("PARTITION", PartitionView::id)
                .text("NODE", PartitionView::owner)
                .text("STATE", partition -> Columns.word(partition.state()))
                .number("TOPICS", PartitionView::topics)
                .number("APPENDS/S", PartitionView::appendsPerSecond)
                .text(
                        "SHARE",
                        partition ->
                                SplitText.bar(partition.appendsPerSecond() / Math.max(1, status.appendsPerSecond())))
                .of(top.partitions());
        String topics = new Columns<BusyTopic>()
                .text("BUSIEST TOPIC", BusyTopic::topic)
                .text("OF PARTITION", BusyTopic::partition)
                .number("APPENDS/S", BusyTopic::appendsPerSecond)
                .of(top.topics());
        String total =
                "%s appends/s. %s".formatted(Columns.grouped(status.appendsPerSecond()), StatusCommand.verdict(status));
        return String.join("\n\n", total, partitions, NodeCommands.table(top.nodes()), topics);
    }
}
