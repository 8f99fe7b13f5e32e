package io.cleave.lab.console;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.Coordinator;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.group.GroupLag;
import io.cleave.core.group.GroupState;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.log.LogEnds;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.ring.Address;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMemory;
import io.cleave.server.admin.Candidate;
import io.cleave.server.admin.api.GroupListView;
import io.cleave.server.log.LedgerExtent;
import io.cleave.server.log.retention.CopyReport;
import io.cleave.server.log.retention.ExpiryForecast;
import io.cleave.server.store.health.MemberHealth;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** A real coordinator that is sent the heartbeats of 400 nodes and 4,096 partitions, on a clock that the test moves. */
final class PaperCluster implements Candidate, Clock, LogEnds {
    static final int HOT = 1500;

    private static final int NODES = 400;
    private static final int PARTITIONS = 4096;
    private static final Address NOWHERE = new Address("coordinator-1", 9630);

    private final Random random = new Random(1);
    private final Table table = dealtTable();
    private final Coordinator coordinator;
    private long nowMs;

    PaperCluster() {
        Duration minute = Duration.ofMinutes(1);
        coordinator = new Coordinator(
                new CoordinatorSettings(minute, minute, minute, NODES),
                table,
                this,
                random,
                (to, message) -> {},
                this,
                Runnable::run);
    }

    synchronized void run(Duration time) {
        for (long second = 0; second < time.toSeconds(); second++) {
            table.members().forEach(member -> coordinator.receive(NOWHERE, heartbeat(member)));
            for (int step = 0; step < 5; step++) {
                nowMs += 200;
                coordinator.tick();
            }
        }
    }

    private Control.Heartbeat heartbeat(Member member) {
        List<PartitionLoad> loads = IntStream.iterate(member.id(), id -> id < PARTITIONS, id -> id + NODES)
                .mapToObj(id -> {
                    double rate = id == HOT ? Math.min(45_000, nowMs / 10.0) : 125 * random.nextDouble();
                    return new PartitionLoad(
                            id,
                            id == HOT ? 50_000 : 476,
                            0,
                            600L * (id == HOT ? 50_000 : 476),
                            new Load(rate, rate, 200 * rate, 0, 0, 0),
                            new NamedLoad("topic-" + id, Load.ofAppends(rate / 11)));
                })
                .toList();
        return new Control.Heartbeat(
                member.incarnation(),
                1,
                member.id() % 3 == 0 ? 1 : 2,
                true,
                0,
                loads,
                Heaviest.NOBODY,
                List.of(),
                List.of(),
                List.of(),
                TopicMemory.ofHeap(4L << 30),
                Control.Storage.UNKNOWN,
                Incarnation.NONE,
                0,
                Timings.UNKNOWN);
    }

    private static Table dealtTable() {
        List<Change> founding = new ArrayList<>(List.of(
                new Change.Seed("paper", PARTITIONS),
                new Change.Lead(new Leader(1, "coordinator-1", NOWHERE, NOWHERE))));
        for (int id = 0; id < NODES; id++) {
            NodeInfo info = new NodeInfo(id, "machine-" + id % 50, NOWHERE, NOWHERE, NOWHERE);
            founding.add(new Change.PutMember(new Member(info, 0, new Incarnation(id, 1), true, false)));
        }
        Table seeded = Table.UNSEEDED.apply(new Commit(1, 1, 1, 0, 0, "", "", founding));
        List<Change> deal = seeded.partitions().stream()
                .<Change>map(each -> new Change.PutPartition(new Partition(
                        each.id(), each.range(), new Incarnation((int) each.id() % NODES, 1), 2, List.of())))
                .toList();
        return seeded.apply(new Commit(2, 2, 1, 0, 0, "", "", deal));
    }

    @Override
    public Table table() {
        return table;
    }

    @Override
    public synchronized boolean whileLeading(Consumer<Coordinator> task) {
        task.accept(coordinator);
        coordinator.decide();
        return true;
    }

    @Override
    public boolean afterCheckingFence(BiConsumer<Coordinator, Standing> task) {
        return whileLeading(leading -> task.accept(leading, Standing.HOLDS_THE_LEASE));
    }

    @Override
    public CompletableFuture<List<LedgerExtent>> extents() {
        return CompletableFuture.completedFuture(List.of());
    }

    @Override
    public CompletableFuture<ExpiryForecast> forecastExpiry(Duration age) {
        return CompletableFuture.failedFuture(new IllegalStateException("no logs"));
    }

    @Override
    public CompletableFuture<CopyReport> copies(Map<Integer, List<Integer>> laggingByWriter) {
        return CompletableFuture.completedFuture(
                new CopyReport(NODES, 0, 0, 3, 0, List.of(), Map.of(), List.of(), 0, List.of()));
    }

    @Override
    public GroupListView groupsFurthestBehind(int limit) {
        List<GroupLag> groups = IntStream.range(0, limit)
                .mapToObj(i -> new GroupLag("group-" + i, GroupState.STABLE, 100, 2_000_000L >> i))
                .toList();
        return new GroupListView(groups, 10_000, 40_000, List.of(17));
    }

    @Override
    public CompletableFuture<ListPage> listTopics(ListQuery query) {
        throw new AssertionError("the console lists no topics");
    }

    @Override
    public long committedVersion() {
        return table().version();
    }

    @Override
    public List<MemberHealth> storeMembers() {
        return List.of();
    }

    @Override
    public List<Commit> commitsAfter(long version, int limit) {
        return List.of();
    }

    @Override
    public synchronized long nanos() {
        return nowMs * 1_000_000;
    }

    @Override
    public synchronized long wallMillis() {
        return nowMs;
    }

    @Override
    public CompletableFuture<Long> knownDurable(long logId) {
        return CompletableFuture.completedFuture(0L);
    }

    @Override
    public CompletableFuture<Long> close(long logId) {
        throw new AssertionError("nobody is evicted");
    }
}
