package io.cleave.cli;

import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.NodeView;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Lists and drains nodes. To add one, just start it: it joins and is given its share.")
final class NodeCommands {
    private static final long POLL_MS = 200;

    @Command(name = "list", description = "Lists the nodes, their load and the ring version that each has.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().status().nodes(), NodeCommands::table);
    }

    @Command(
            name = "drain",
            description = "Hands a node's partitions to the others while they stay live, and gives it no more.",
            footer = {
                "%nA restart that nobody notices:",
                "  cleave node drain 4 --wait",
                "  systemctl restart cleave    (on node 4)",
                "  cleave node undrain 4"
            })
    void drain(
            @Parameters(paramLabel = "NODE") int id,
            @Option(
                            names = "--wait",
                            description = "Return once it has handed over everything. Ctrl-C leaves it draining.")
                    boolean wait,
            @Mixin Terminal terminal)
            throws InterruptedException {
        AdminClient admin = terminal.connect();
        NodeView node = admin.drain(id, true);
        while (wait && node.draining() && (node.partitions() > 0 || isHandingOver(id, admin))) {
            Thread.sleep(POLL_MS);
            node = admin.status().nodes().stream()
                    .filter(each -> each.id() == id)
                    .findFirst()
                    .orElseThrow();
        }
        terminal.show(node, NodeCommands::sentence);
    }

    @Command(
            name = "undrain",
            description = "Lets a drained node have partitions again. It is given its share gradually.")
    void undrain(@Parameters(paramLabel = "NODE") int id, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().drain(id, false), NodeCommands::sentence);
    }

    static String table(List<NodeView> nodes) {
        return new Columns<NodeView>()
                .text("NODE", NodeView::id)
                .text("MACHINE", NodeView::machine)
                .text("KAFKA", NodeView::kafka)
                .text("STATE", NodeCommands::state)
                .text("RING", NodeView::ringVersion)
                .number("PARTITIONS", NodeView::partitions)
                .number("TOPICS", NodeView::topics)
                .number("APPENDS/S", NodeView::appendsPerSecond)
                .of(nodes);
    }

    /** The ring stops naming a source at cutover, a moment before it has finished its part. */
    private static boolean isHandingOver(int node, AdminClient admin) {
        return admin.splits().stream().anyMatch(split -> split.phase().isOpen() && split.source() == node);
    }

    private static String sentence(NodeView node) {
        return "Node %d is %s, and owns %d partitions.".formatted(node.id(), state(node), node.partitions());
    }

    private static String state(NodeView node) {
        if (!node.live()) {
            return "down";
        }
        if (node.draining()) {
            return node.partitions() == 0 ? "drained" : "draining";
        }
        return node.writable() ? "live" : "starting";
    }
}
