package io.cleave.core.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.coordinator.request.Basis;
import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorAnswer;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.coordinator.state.CoordinatorSettings;
import io.cleave.core.coordinator.state.Decision;
import io.cleave.core.coordinator.state.Overview;
import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.log.BackupMark;
import io.cleave.core.log.LogEnds;
import io.cleave.core.metrics.Timings;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Control.Adoption;
import io.cleave.core.protocol.Control.CopyProgress;
import io.cleave.core.protocol.Control.Heartbeat;
import io.cleave.core.protocol.Control.Join;
import io.cleave.core.protocol.Control.PartitionLoad;
import io.cleave.core.protocol.Control.Slice;
import io.cleave.core.protocol.Control.Survey;
import io.cleave.core.protocol.Control.Surveyed;
import io.cleave.core.protocol.ExpiryTrouble;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Child;
import io.cleave.core.table.Commit;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Phase;
import io.cleave.core.table.Policy;
import io.cleave.core.table.Split;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicMemory;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.ToDoubleFunction;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A real coordinator among scripted nodes, on a clock that the test advances. Node n is on machine n % 3. */
final class ScriptedCluster implements Clock {
    static final CoordinatorSettings SETTINGS =
            new CoordinatorSettings(Duration.ofSeconds(1), Duration.ofSeconds(10), Duration.ofSeconds(30), 6, 5000);
    static final Split.Terms PLAIN = new Split.Terms(0, false, -1, "ada", "");
    static final long TOPICS = 1000;
    static final long PARTITION_BYTES = 500 * TOPICS;
    static final TopicMemory ROOMY = TopicMemory.ofHeap(4L << 30);

    private static final int STEP_MS = 20;

    /** A node that says what the test has set. */
    static final class Actor extends Orders {
        final NodeInfo info;
        long run = 1;
        long heartbeatMs = 100;
        boolean silent;
        boolean writable = true;
        boolean adopts = true;
        boolean pledges = true;
        boolean cutFromStore;
        boolean failsToRead;
        boolean replays;
        long logStalledMs;
        int machineBusyPercent;
        Timings timings = Timings.UNKNOWN;
        TopicMemory memory = ROOMY;
        Control.Storage storage = Control.Storage.UNKNOWN;

        Actor(int id) {
            this(id, Address.ANY_DISK);
        }

        Actor(int id, long disk) {
            this(id, disk, "m" + id % 3);
        }

        Actor(int id, long disk, String machine) {
            this(id, disk, machine, "");
        }

        Actor(int id, long disk, String machine, String zone) {
            run += disk << 32;
            Address address = new Address("host" + disk, id, disk);
            info = new NodeInfo(id, machine, address, address, address).inZone(zone);
        }
    }

    final List<Actor> nodes = new ArrayList<>();
    final List<Commit> commits = new ArrayList<>();
    final Map<Long, Double> heat = new HashMap<>();
    ToDoubleFunction<Partition> heatOf = partition -> heat.getOrDefault(partition.id(), 0.0);
    ToDoubleFunction<Partition> readsOf = partition -> 0;
    final Map<Long, NamedLoad> busiestTopics = new HashMap<>();
    /** By partition: how many times the usual topics it has. */
    final Map<Long, Long> growth = new HashMap<>();

    final Set<Long> closedLogs = new HashSet<>();
    final Set<Incarnation> cutFromSource = new HashSet<>();
    final Map<Integer, String> diskObjections = new HashMap<>();
    final Map<Integer, Integer> takerByGiver = new HashMap<>();
    Table table = Table.UNSEEDED;
    boolean bookiesAnswer = true;
    double bytesInEach;
    BackupMark backup = BackupMark.NONE;
    Set<Integer> nodesAwaited = Set.of();
    /** What bookies say of how much of a log is durable. 0 is no answer. */
    LongSupplier durableEntries = () -> 0;

    boolean storeAccepts = true;
    /** How far every destination says that it has copied: 1 is caught up. */
    double copied = 1;

    boolean answersSurveys = true;

    private final Deque<Runnable> inbox = new ArrayDeque<>();
    Coordinator coordinator;
    private long nowMs;

    /** Runs all that the coordinator's thread does, for a test that measures it. */
    Executor thread = Runnable::run;

    Runnable eachStep = () -> {};
    long messagesSent;
    private final CoordinatorSettings settings;
    private List<Partition> indexedRing = List.of();
    private Map<Incarnation, List<Partition>> byOwner = Map.of();

    /** Six nodes with four partitions each, after the term's grace. */
    ScriptedCluster() {
        this(IntStream.range(0, SETTINGS.foundingNodes()).mapToObj(Actor::new).toList(), 24, FormatLevel.FIRST);
    }

    /** @param founders in order of id, from 0 */
    ScriptedCluster(List<Actor> founders, int partitions, int formatLevel) {
        this(founders, partitions, formatLevel, usual -> usual);
    }

    ScriptedCluster(List<Actor> founders, int partitions, int formatLevel, UnaryOperator<CoordinatorSettings> change) {
        settings = change.apply(new CoordinatorSettings(
                        SETTINGS.nodeTimeout(),
                        SETTINGS.grace(),
                        SETTINGS.splitDeadline(),
                        founders.size(),
                        SETTINGS.hotAbove())
                .relayingAbove(NoisyCluster.RELAY_ABOVE));
        commit(new Change.Seed("test", partitions), 1);
        if (formatLevel > FormatLevel.FIRST) {
            commit(new Change.RaiseFormatLevel(formatLevel), 1);
        }
        coordinator = newTerm();
        nodes.addAll(founders);
        run(3000);
    }

    void replaceCoordinator() {
        coordinator.resign();
        inbox.clear();
        coordinator = newTerm();
    }

    boolean shouldMakeWay(boolean madeWayBefore) {
        return coordinator.shouldMakeWay(madeWayBefore);
    }

    void run(long ms) {
        for (long end = nowMs + ms; nowMs < end; ) {
            nowMs += STEP_MS;
            thread.execute(coordinator::tick);
            eachStep.run();
            nodes.stream()
                    .filter(node -> !node.silent && nowMs % node.heartbeatMs == 0)
                    .forEach(this::speak);
            while (!inbox.isEmpty()) {
                thread.execute(inbox.remove());
            }
            List<Decision> decided = new ArrayList<>();
            thread.execute(() -> coordinator.decide().ifPresent(decided::add));
            decided.stream().filter(decision -> storeAccepts).forEach(this::land);
        }
    }

    /** Time passes without the coordinator running. */
    void freeze(long ms) {
        nowMs += ms;
    }

    void runUntil(Supplier<Boolean> done) {
        for (int step = 0; !done.get(); step++) {
            assertThat(step).as("steps spent waiting").isLessThan(10_000);
            run(STEP_MS);
        }
    }

    void receive(Control message) {
        coordinator.receive(new Address("nobody", -1), message);
    }

    void vanish(int node) {
        coordinator.vanished(nodes.get(node).info.peer());
    }

    Overview overview() {
        return coordinator.overview();
    }

    /** What an operator who gave this order now would be told to send with it. */
    Basis basis(OperatorRequest request) {
        return request instanceof OperatorRequest.AcceptLoss loss
                ? coordinator.basisOfLoss(loss.node())
                : coordinator.basis();
    }

    OperatorAnswer ask(OperatorRequest request) {
        return ask(request, Basis.PRESENT);
    }

    OperatorAnswer ask(OperatorRequest request, Basis basis) {
        List<OperatorAnswer> answers = new ArrayList<>();
        coordinator.request(request, basis, answers::add);
        runUntil(() -> !answers.isEmpty());
        return answers.get(0);
    }

    Split granted(OperatorRequest request) {
        OperatorAnswer answer = ask(request);
        assertThat(answer).isInstanceOf(OperatorAnswer.OfSplit.class);
        return ((OperatorAnswer.OfSplit) answer).split();
    }

    /** Checks that the request is refused and changes nothing, and returns the message. */
    String refused(OperatorRequest request, OperatorAnswer.Reason reason) {
        int before = commits.size();
        OperatorAnswer answer = ask(request);
        assertThat(answer)
                .isInstanceOfSatisfying(
                        OperatorAnswer.Refused.class,
                        no -> assertThat(no.reason()).isEqualTo(reason));
        assertThat(commits.subList(before, commits.size()))
                .noneMatch(commit -> commit.who().equals(request.who()));
        return ((OperatorAnswer.Refused) answer).message();
    }

    static OperatorRequest.Divide divide(long partition, int ways, Split.Terms terms) {
        return new OperatorRequest.Divide(partition, new Cut.ByLoad(ways), List.of(), terms, false);
    }

    Split split(long partition) {
        return granted(divide(partition, 2, PLAIN));
    }

    Split now(Split split) {
        return table.split(split.id()).orElseThrow();
    }

    Split await(Split split, Phase phase) {
        runUntil(() -> now(split).phase() == phase || !now(split).phase().isOpen());
        assertThat(now(split).phase()).isEqualTo(phase);
        return now(split);
    }

    Actor node(Incarnation incarnation) {
        return nodes.get(incarnation.node());
    }

    Member member(int node) {
        return Objects.requireNonNull(table.member(node));
    }

    Partition partition(long id) {
        return table.partition(id).orElseThrow();
    }

    List<Partition> ownedBy(int node) {
        return table.partitions().stream()
                .filter(partition -> partition.owner().node() == node)
                .toList();
    }

    List<Integer> down() {
        return table.members().stream()
                .filter(member -> !member.live())
                .map(Member::id)
                .toList();
    }

    @Override
    public long nanos() {
        return nowMs * 1_000_000;
    }

    @Override
    public long wallMillis() {
        return nowMs;
    }

    private Coordinator newTerm() {
        Address here = new Address("coordinator", 0);
        commit(new Change.Lead(new Leader(table.leader().fence() + 1, "coordinator", here, here)), table.ringVersion());
        return new Coordinator(
                settings, table, this, new Random(table.version()), this::deliver, new Bookies(), inbox::add);
    }

    void commit(Change change, long ringVersion) {
        table = table.apply(new Commit(
                table.version() + 1, ringVersion, table.leader().fence() + 1, 0, nowMs, "test", "", List.of(change)));
    }

    private void land(Decision decision) {
        for (Partition was : table.partitions()) {
            Partition is = decision.after().partitionOf(was.range().first());
            if (is.id() == was.id()
                    && !is.owner().equals(was.owner())
                    && !was.owner().equals(Incarnation.NONE)
                    && !(table.isLive(was.owner()) && decision.commit().who().equals(Policy.NAME))) {
                assertThat(closedLogs.contains(was.owner().logId()))
                        .as("%s's log is closed before its failover", was.owner())
                        .isTrue();
            }
        }
        commits.add(decision.commit());
        table = table.apply(decision.commit());
        assertThat(decision.after().partitions().equals(table.partitions()))
                .as("a node makes the same ring of the commit")
                .isTrue();
        thread.execute(() -> coordinator.landed(decision));
    }

    private void speak(Actor node) {
        if (node.cutFromStore) {
            coordinator.receive(
                    node.info.peer(),
                    new Control.Symptoms(true, List.of(), 0, false, ExpiryTrouble.NONE, 0, TurnedAway.NOBODY, ""));
        }
        Member member = table.member(node.info.id());
        if (member == null || member.run() != node.run) {
            say(node, new Join(node.info, node.run, member == null ? Incarnation.NONE : member.incarnation()));
        } else if (member.live()) {
            say(node, heartbeat(node, member.incarnation()));
        } else {
            node.run++;
        }
    }

    private void say(Actor node, Control message) {
        thread.execute(() -> coordinator.receive(node.info.peer(), message));
    }

    Heartbeat heartbeat(Actor node, Incarnation self) {
        if (indexedRing != table.partitions()) {
            indexedRing = table.partitions();
            byOwner = indexedRing.stream().collect(Collectors.groupingBy(Partition::owner));
        }
        List<Partition> owned = byOwner.getOrDefault(self, List.of());
        return new Heartbeat(
                self,
                table.version(),
                table.ringVersion(),
                node.writable,
                node.logStalledMs,
                owned.stream()
                        .map(partition -> new PartitionLoad(
                                partition.id(),
                                TOPICS * growth.getOrDefault(partition.id(), 1L),
                                0,
                                PARTITION_BYTES * growth.getOrDefault(partition.id(), 1L),
                                Load.ofAppends(heatOf.applyAsDouble(partition))
                                        .plus(new Load(0, 0, bytesInEach, 0, readsOf.applyAsDouble(partition), 0)),
                                busiestTopics.getOrDefault(partition.id(), NamedLoad.NONE)))
                        .toList(),
                Heaviest.NOBODY,
                List.of(),
                owned.stream()
                        .filter(partition -> node.adopts && !partition.isSettled())
                        .map(partition -> new Adoption(partition.id(), partition.epoch(), 1500))
                        .toList(),
                node.failsToRead || node.replays
                        ? owned.stream()
                                .filter(partition -> !partition.isSettled())
                                .map(partition -> new CopyProgress(
                                        partition.id(),
                                        0,
                                        node.replays ? nowMs : 0,
                                        false,
                                        node.failsToRead ? nowMs : 0,
                                        0))
                                .toList()
                        : table.openSplits().stream()
                                .flatMap(split -> split.moving().stream())
                                .filter(child -> child.destination().equals(self))
                                .map(child -> new CopyProgress(
                                        child.partition(), (long) (copied * child.topics()), steps(child), copied >= 1))
                                .toList(),
                node.memory,
                node.storage,
                node.following,
                node.machineBusyPercent,
                node.timings);
    }

    /** Once caught up, a destination keeps pulling what changes, for as long as it can reach the source. */
    private long steps(Child child) {
        return copied >= 1 && !cutFromSource.contains(child.destination()) ? nowMs : 0;
    }

    private void deliver(Address to, Message message) {
        messagesSent++;
        if (to.port() < 0 || nodes.get(to.port()).silent) {
            return;
        }
        nodes.get(to.port()).note(message);
        if (message instanceof Control.Shed order) {
            takerByGiver.put(to.port(), order.taker());
        } else if (message instanceof Control.RetentionPoll poll && nodes.get(to.port()).pledges) {
            var pledge = new Control.RetentionPledge(member(to.port()).incarnation(), poll.tableVersion(), 0);
            inbox.add(() -> coordinator.receive(to, pledge));
        } else if (message instanceof Survey survey && answersSurveys) {
            HashRange range = survey.range();
            double load = heatOf.applyAsDouble(table.partitionOf(range.first()));
            long step = (range.last() - range.first()) / 100;
            List<Slice> slices = IntStream.range(0, 100)
                    .mapToObj(i -> new HashRange(
                            range.first() + i * step, i == 99 ? range.last() : range.first() + (i + 1) * step - 1))
                    .map(slice -> new Slice(slice, TOPICS / 100, Load.ofAppends(load / 100)))
                    .toList();
            inbox.add(() -> coordinator.receive(to, new Surveyed(survey.id(), slices, List.of())));
        }
    }

    private final class Bookies implements LogEnds {
        @Override
        public CompletableFuture<Map<Integer, String>> objectionsToDisks(
                Table asOf, List<NodeInfo> applicants, Set<Integer> awaited) {
            nodesAwaited = awaited;
            return bookiesAnswer
                    ? CompletableFuture.completedFuture(Map.copyOf(diskObjections))
                    : new CompletableFuture<>();
        }

        @Override
        public CompletableFuture<BackupMark> newestBackup() {
            return CompletableFuture.completedFuture(backup);
        }

        @Override
        public CompletableFuture<Long> knownDurable(long logId) {
            return CompletableFuture.completedFuture(durableEntries.getAsLong());
        }

        @Override
        public CompletableFuture<Long> close(long logId) {
            if (!bookiesAnswer) {
                return CompletableFuture.failedFuture(new IllegalStateException("too few copies answer"));
            }
            closedLogs.add(logId);
            return CompletableFuture.completedFuture(0L);
        }
    }
}
