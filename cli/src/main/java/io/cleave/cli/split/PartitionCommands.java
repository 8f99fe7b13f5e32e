package io.cleave.cli.split;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.Terminal;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.PartitionView;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "partition",
        description = {
            "Lists, moves and merges routing partitions.",
            "A routing partition is a range of the ring, which holds many topics. It is not one of a topic's own partitions, which Kafka's clients see: 'cleave topic locate' says which range holds each of those."
        })
public final class PartitionCommands {
    @Command(
            name = "list",
            description = "Lists the routing partitions in hash order, so neighbours are on adjacent lines.")
    void list(@Mixin Terminal terminal) {
        terminal.show(
                terminal.connect().partitions(),
                new Columns<PartitionView>()
                        .text("ID", PartitionView::id)
                        .text("HASHES", partition -> partition.first() + "-" + partition.last())
                        .text("NODE", partition -> partition.owner() < 0 ? "none" : partition.owner())
                        .text("EPOCH", PartitionView::epoch)
                        .text("STATE", partition -> Columns.word(partition.state()))
                        .number("TOPICS", PartitionView::topics)
                        .number("APPENDS/S", PartitionView::appendsPerSecond)
                        .number("KIB/S", partition -> partition.bytesPerSecond() / 1024)
                        .number("LOAD", partition -> partition.load().total())::of);
    }

    @Command(
            name = "move",
            description = "Moves a partition to another node while it stays live. It gets a new id.",
            footer = "%nExample:%n  cleave partition move 17 --to 4 --wait")
    int move(
            @Parameters(paramLabel = "PARTITION", description = "A partition's id, or 'busiest'.") String partition,
            @Option(names = "--to", paramLabel = "NODE", description = "Default: the least loaded.") @Nullable
                    Integer to,
            @Mixin StartOptions start,
            @Mixin Terminal terminal)
            throws InterruptedException {
        AdminClient admin = terminal.connect();
        return start.report(
                admin.startMove(start.whole(partition, null, to == null ? null : List.of(to))), admin, terminal);
    }

    @Command(
            name = "merge",
            description = "Moves a partition to its neighbour's node, and joins the two. This undoes a split.",
            footer = "%nExample:%n  cleave partition merge 98 97 --wait")
    int merge(
            @Parameters(paramLabel = "PARTITION", description = "The one that moves.") long partition,
            @Parameters(paramLabel = "NEIGHBOUR", description = "The one that stays where it is.") long neighbour,
            @Mixin StartOptions start,
            @Mixin Terminal terminal)
            throws InterruptedException {
        AdminClient admin = terminal.connect();
        return start.report(admin.startMerge(start.whole(String.valueOf(partition), neighbour, null)), admin, terminal);
    }
}
