package io.cleave.cli.cluster;

import io.cleave.cli.terminal.Columns;
import io.cleave.cli.terminal.ExitCodes;
import io.cleave.cli.terminal.Terminal;
import io.cleave.core.Units;
import io.cleave.server.admin.api.AdminClient;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.NodeView;
import io.cleave.server.admin.api.SplitView;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "node",
        description = "Lists and drains nodes. To add one, just start it: it joins and is given its share.")
public final class NodeCommands {
    private static final long POLL_MS = 500;

    @Command(
            name = "list",
            description =
                    "Lists the nodes: their release, ring version and newest format level, their disks and their load.")
    void list(@Mixin Terminal terminal) {
        terminal.show(terminal.connect().status().nodes(), NodeCommands::table);
    }

    @Command(
            name = "drain",
            description = "Retires a node: moves its partitions, live, and its stored copies to the others.",
            footer = {
                "%nExample:",
                "  cleave node drain 4 --wait",
                "%nIf its process is also a member of the store or a coordinator, replace those before you switch it off.",
                "%nA restart needs no drain. On SIGTERM a node hands its partitions over before it stops."
            })
    int drain(
            @Parameters(paramLabel = "NODE") int id,
            @Option(
                            names = "--wait",
                            description = "Return once nothing counts on it as a node. Ctrl-C leaves it draining.")
                    boolean wait,
            @Mixin Terminal terminal)
            throws InterruptedException {
        AdminClient admin = terminal.connect();
        admin.drain(id, true);
        String shown = "";
        while (true) {
            // Only a draining node's copies are counted, so whether it still drains is asked afterwards.
            int ledgers = ledgersOn(id, admin);
            // Before and after, since a split that ends in between may have brought it a partition.
            Set<SplitView> splits = new LinkedHashSet<>(openSplitsOf(id, admin));
            NodeView node = admin.status().nodes().stream()
                    .filter(each -> each.id() == id)
                    .findFirst()
                    .orElseThrow();
            splits.addAll(openSplitsOf(id, admin));
            String now = sentence(node, ledgers, splits);
            if (!wait || !node.draining() || isDrained(node, ledgers, splits)) {
                terminal.show(node, unused -> now);
                return wait && !node.draining() ? ExitCodes.REFUSED : ExitCodes.OK;
            }
            terminal.aside(terminal.isForPeople() && !now.equals(shown) ? now + "\n" : "");
            shown = now;
            Thread.sleep(POLL_MS);
        }
    }

    @Command(
            name = "undrain",
            description = "Lets a drained node have partitions again. It is given its share gradually.")
    void undrain(@Parameters(paramLabel = "NODE") int id, @Mixin Terminal terminal) {
        terminal.show(terminal.connect().drain(id, false), node -> "Node %d is %s.".formatted(id, state(node)));
    }

    @Command(
            name = "accept-loss",
            description =
                    "Gives up what nodes' missing disks held, and lets them join with the disks that they have now.",
            footer = {
                "%nOne replaced disk never needs this. With more, acknowledged records may be lost for good,"
                        + " and offsets may be used again. If the old volumes still exist, put them back instead."
            })
    void acceptLoss(
            @Parameters(paramLabel = "NODE", arity = "1..*") List<Integer> ids,
            @Option(names = "--yes", required = true, description = "Confirms that records may be lost.")
                    boolean confirmed,
            @Mixin Terminal terminal) {
        AdminClient admin = terminal.connect();
        terminal.show(acceptLossOfAll(admin, ids), nodes -> "Gave up the earlier disks of nodes %s.".formatted(ids));
    }

    /** Each node takes an order of its own, which can't be undone, so all are checked before the first is given. */
    private static List<NodeView> acceptLossOfAll(AdminClient admin, List<Integer> ids) {
        ids.forEach(admin::checkLossCanBeAccepted);
        List<NodeView> done = new ArrayList<>();
        for (int id : ids) {
            try {
                done.add(admin.acceptLoss(id));
            } catch (AdminException e) {
                throw done.isEmpty()
                        ? e
                        : AdminException.unavailable(
                                "gave up the earlier disks of nodes %s, and then stopped at node %d: %s"
                                        .formatted(ids.subList(0, done.size()), id, e.getMessage()));
            }
        }
        return done;
    }

    private static String table(List<NodeView> nodes) {
        return new Columns<NodeView>()
                .text("NODE", NodeView::id)
                .text("MACHINE", node -> node.zone().isEmpty() ? node.machine() : node.zone() + "/" + node.machine())
                .text("KAFKA", NodeView::kafka)
                .text("STATE", NodeCommands::state)
                .text("VERSION", NodeView::version)
                .text("RING", NodeView::ringVersion)
                .text("FORMAT", NodeView::newestFormatLevel)
                .text("RECORDS", node -> Units.bytes(node.disk().recordBytes()))
                .text("FREE", node -> Units.bytes(node.disk().freeBytes()))
                .number("PARTITIONS", NodeView::partitions)
                .number("TOPICS", NodeView::topics)
                .number("TOPIC LIMIT", node -> node.topicMemory().topicLimit())
                .number("APPENDS/S", NodeView::appendsPerSecond)
                .number("LOAD", node -> node.load().total())
                .of(nodes);
    }

    /** The ring stops naming a source a moment before it has finished, and names a destination only from cutover on. */
    private static List<SplitView> openSplitsOf(int node, AdminClient admin) {
        return admin.splits().stream()
                .filter(split -> split.phase().isOpen())
                .filter(split ->
                        split.source() == node || split.children().stream().anyMatch(child -> child.node() == node))
                .toList();
    }

    private static boolean isDrained(NodeView node, int ledgers, Set<SplitView> splits) {
        return node.partitions() == 0 && ledgers == 0 && splits.isEmpty();
    }

    private static int ledgersOn(int node, AdminClient admin) {
        return admin.copies().draining().getOrDefault(node, 0);
    }

    private static String sentence(NodeView node, int ledgers, Set<SplitView> splits) {
        if (!node.draining()) {
            return "Node %d is no longer draining.".formatted(node.id());
        }
        if (isDrained(node, ledgers, splits)) {
            return ("Node %d is drained: it owns no partition and holds no copy. It can be switched off, unless its process"
                            + " is also a member of the store or a coordinator. A drain moves neither role, so replace those first.")
                    .formatted(node.id());
        }
        List<Long> held = splits.stream()
                .filter(SplitView::held)
                .map(SplitView::id)
                .distinct()
                .toList();
        return "Node %d is draining: it owns %d partitions, and holds copies of %d ledgers.%s"
                .formatted(
                        node.id(),
                        node.partitions(),
                        ledgers,
                        held.isEmpty() ? "" : " It takes part in the held splits " + held + ": release or abort them.");
    }

    static String state(NodeView node) {
        if (!node.live()) {
            return "down";
        }
        if (node.draining()) {
            return "draining";
        }
        return node.writable() ? "live" : "starting";
    }
}
