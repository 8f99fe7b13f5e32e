package io.cleave.lab.audit;

import io.cleave.client.CleaveClient;
import io.cleave.client.ClientOptions;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.lab.net.Party;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitOrder;
import io.cleave.server.admin.api.SplitView;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** The three failures that only show in large clusters: a stalled lease holder, many rings at once, and a restart in mid-split. */
final class ScaleFaults {
    /** They give a split something to copy. Each gets one record before each such episode. */
    private static final List<String> TOPICS =
            IntStream.range(0, 6000).mapToObj(i -> "filler-" + i).toList();

    private final Stage stage;
    private final LocalCluster cluster;
    private final FaultInjector injector;
    private long rounds;

    ScaleFaults(Stage stage) {
        this.stage = stage;
        cluster = stage.cluster;
        injector = stage.injector;
    }

    void stallTheLeaseHolder() {
        inMidSplit(0.3, () -> {
            ServerProcess holder = injector.leaseHolder();
            stage.evidence.tell(holder + " stalls for 8 s");
            injector.pause(holder);
            Workers.rest(8000);
        });
    }

    /** It needs slow gossip. The verdict says how many rings were in use. */
    void changeTheRingOften() {
        stage.evidence.tell("the ring changes often");
        for (int i = 0; i < 16; i++) {
            stage.operator.meddle(stage.random);
            Workers.rest(250);
            if (i == 10) {
                injector.strike(Workers.any(cluster.nodes(), stage.random));
            }
        }
    }

    void restartEverything() {
        inMidSplit(0.6, () -> {
            cluster.processes().forEach(ServerProcess::kill);
            ServerProcess first = Workers.any(cluster.nodes(), stage.random);
            Party late = Party.of(List.of(
                    first,
                    Workers.any(injector.others(first), stage.random),
                    Workers.any(cluster.coordinators(), stage.random)));
            stage.evidence.tell("everything is killed, and %s can't reach the store".formatted(late));
            injector.disturb(stage.network.cut(late, Party.of(cluster.storeMembers()), false));
            cluster.processes().forEach(ServerProcess::start);
            Workers.rest(stage.random.nextInt(12_000, 25_000));
        });
    }

    private void inMidSplit(double progress, Runnable fault) {
        try (CleaveClient client =
                cluster.endpoints().connect(ClientOptions.DEFAULTS.withTimeout(OwnClients.PATIENT))) {
            TOPICS.stream()
                    .map(topic -> client.append(topic, new byte[1]))
                    .toList()
                    .forEach(CompletableFuture::join);
            rounds++;
            stage.operator.standBackFor(() -> {
                long id = beginSlowSplit();
                injector.await(
                        "the split is under way", () -> !isOpen(id) || split(id).progress() >= progress);
                describe(id);
                fault.run();
                injector.undoFaults();
                injector.await("the split has ended", () -> !isOpen(id));
                describe(id);
            });
            client.endOffsets(TOPICS).join().forEach((topic, end) -> {
                if (end != rounds) {
                    stage.evidence.complaints.add("wrong end: %s has %d of %d".formatted(topic, end, rounds));
                }
            });
        }
    }

    private long beginSlowSplit() {
        List<SplitView> begun = new ArrayList<>();
        injector.await("a split begins", () -> {
            PartitionView largest =
                    Collections.max(cluster.admin().partitions(), Comparator.comparingLong(PartitionView::topics));
            SplitOrder order = SplitOrder.of(Long.toString(largest.id()), 3, (int) largest.topics() / 8);
            return largest.topics() > 100 && begun.add(cluster.admin().startSplit(order));
        });
        return begun.get(0).id();
    }

    private void describe(long id) {
        SplitView split = split(id);
        stage.evidence.tell("  split %d is at %s and %.0f%%, under fence %d"
                .formatted(
                        id,
                        split.phase(),
                        100 * split.progress(),
                        cluster.admin().status().fence()));
    }

    private boolean isOpen(long id) {
        return TableRules.isOpen(split(id).phase());
    }

    private SplitView split(long id) {
        return cluster.admin().split(id);
    }
}
