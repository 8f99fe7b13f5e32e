package io.cleave.server.kafka.wire;

import com.google.common.reflect.Reflection;
import io.cleave.core.Clock;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.Node;
import io.cleave.core.node.serve.RequestHandler;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.passing.Passing;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Family;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSetting;
import io.cleave.core.topic.settings.TopicSettings;
import io.cleave.server.kafka.admin.AdminApis;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.api.ListOffsetsApi;
import io.cleave.server.kafka.api.MetadataApi;
import io.cleave.server.kafka.api.OwnerlessTopics;
import io.cleave.server.kafka.api.RingWaits;
import io.cleave.server.kafka.api.TopicListApi;
import io.cleave.server.kafka.common.DestinationHints;
import io.cleave.server.kafka.common.KafkaBatchFormat;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.WholeCopies;
import io.cleave.server.kafka.fetch.FetchApi;
import io.cleave.server.kafka.fetch.Fetcher;
import io.cleave.server.kafka.fetch.LowWatermarks;
import io.cleave.server.kafka.fetch.Watches;
import io.cleave.server.kafka.group.GroupApis;
import io.cleave.server.kafka.group.GroupRelay;
import io.cleave.server.kafka.group.OwnerlessGroups;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.moves.Farewell;
import io.cleave.server.kafka.moves.StockLane;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.kafka.produce.ProduceApi;
import io.cleave.server.kafka.topic.Caller;
import io.cleave.server.kafka.topic.Controller;
import io.cleave.server.kafka.topic.CreatePartitionsApi;
import io.cleave.server.kafka.topic.TopicAdminApi;
import io.cleave.server.kafka.topic.TopicAuthorizer;
import io.cleave.server.kafka.topic.TopicCreator;
import io.cleave.server.listing.TopicLister;
import io.cleave.server.process.PauseDetector;
import io.cleave.server.security.Principal;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The real node and its Kafka APIs behind one connection, all on the caller's thread, with a log in memory. */
final class LoneNode implements ConnectionHandler, Clock {
    private static final Address HERE = new Address("here", 1);
    static final NodeInfo INFO = new NodeInfo(0, "", HERE, HERE, HERE);
    static final Table TABLE = owningEverything();

    final MemoryPools budgets = MemoryPools.of(Limits.SMALL);
    final EmbeddedChannel channel = new EmbeddedChannel();
    final Principal principal = Principal.anonymous(event -> {});
    final List<KafkaRequest> started = new ArrayList<>();

    /** Takes the place of the real one. */
    @Nullable
    ChangeClaim claim;

    /** What ListOffsets is told about every log. */
    Supplier<CompletableFuture<Long>> firstKept = () -> CompletableFuture.completedFuture(0L);

    /** Where compressed batches are checked. */
    Executor inflater = channel.eventLoop();

    /** Which of its questions to itself get no answer. */
    Predicate<Message> isLost = message -> false;

    /** How often fetches have asked the node about topics. */
    int looks;

    /** How often fetches have turned to the log. */
    int logReads;

    /** Whether fetches are told that a write has only just become durable. */
    boolean isAlwaysWriting;

    Table tableOfGroups = TABLE;

    private Table tableOfLists = TABLE;
    private final EventExecutor thread = channel.eventLoop();
    private final OwnerlessGroups coordinators = new OwnerlessGroups(() -> tableOfGroups, task -> {
        var unused = thread.schedule(task, 100, TimeUnit.MILLISECONDS);
    });
    final Senders senders = new Senders();
    private final Sender sender = senders.connected();
    private final MemoryLogs logs = new MemoryLogs();
    private final Watches watches = new Watches();
    private final RingUpdates ringUpdates = new RingUpdates(() -> TABLE);
    private final Node node;
    private final TopicDirectory directory;
    private final TopicLister lister = new TopicLister(this::loopBack, this, () -> TABLE, () -> {}, thread);
    private final TopicListApi lists;
    private final Controller controller;
    private final Caller caller;
    private final Fetcher fetcher;
    private final ProduceApi produce;
    private final StockLane lane;
    final Farewell farewell = new Farewell(this::nanos);
    private Consumer<KafkaRequest> groups = request -> request.hangUp("groups need a real node");
    private long skippedNanos;

    LoneNode() {
        this(() -> 0);
    }

    /** @param random draws topics' lives, among other things. Its first number must be 0, the run that the table names */
    LoneNode(RandomGenerator random) {
        node = new Node(
                INFO,
                NodeSettings.of(Duration.ZERO, Duration.ofHours(1)),
                new NodeEnvironment(
                        this::loopBack,
                        logs,
                        this,
                        random,
                        thread,
                        thread,
                        watches,
                        line -> {},
                        new KafkaBatchFormat()));
        node.tableChanged(TABLE);
        directory = new TopicDirectory(0, node, this::loopBack, () -> TABLE, thread);
        lists = new TopicListApi(
                INFO,
                () -> tableOfLists,
                lister,
                directory,
                budgets.responses(),
                new WholeCopies(),
                Limits.SMALL,
                1000,
                thread);
        fetcher = new Fetcher(
                new FetchApi(
                        asItsThreadShowsIt(),
                        new TopicAuthorizer(directory),
                        Reflection.newProxy(LogReader.class, (proxy, method, arguments) -> {
                            logReads++;
                            return method.invoke(logs, arguments);
                        }),
                        new LowWatermarks(logs),
                        watches,
                        ringUpdates,
                        new DestinationHints(0, () -> TABLE),
                        budgets.responses(),
                        Limits.SMALL,
                        thread),
                thread,
                thread);
        produce = new ProduceApi(
                0, node, node, new TopicAuthorizer(directory), () -> TABLE, ringUpdates, logs, token -> inflater);
        lane = new StockLane(
                new Passing(node, this::loopBack, () -> TABLE, StockLane::firstTimestamp, this, new Random(0)),
                farewell);
        controller = new Controller(0, node, directory, () -> TABLE, thread);
        caller = controller.newCaller();
        node.manage(List.of(TopicOrder.of(TopicAction.CREATE, PartitionRef.named("t"))), outcomes -> {});
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, this, principal));
    }

    /** Lists and relayed heartbeats still need a real node. */
    @SuppressWarnings("NullAway")
    void serveOffsets() {
        groups = GroupRequests.servedBy(
                new GroupApis(
                        node,
                        null,
                        new GroupRelay(0, node, this::loopBack, () -> TABLE),
                        directory,
                        null,
                        () -> TABLE,
                        thread),
                thread);
    }

    /** It begins at the first. */
    void raiseFormatLevel() {
        node.tableChanged(TABLE.apply(
                new Commit(3, 2, 1, 2, 0, "", "", List.of(new Change.RaiseFormatLevel(FormatLevel.newest())))));
    }

    void leaveOutOfLists(String prefix) {
        tableOfLists = TABLE.apply(new Commit(
                3,
                2,
                1,
                2,
                0,
                "",
                "",
                List.of(
                        new Change.RaiseFormatLevel(FormatLevel.newest()),
                        new Change.PutFamily(new Family(prefix, true)))));
        node.tableChanged(tableOfLists);
    }

    void create(String topic, int partitions) {
        node.manage(List.of(TopicOrder.of(TopicAction.CREATE, PartitionRef.named(topic), partitions)), outcomes -> {});
    }

    /** From now on "t" is compacted whenever it has grown. Returns once that has had time. */
    void compact() {
        node.tableChanged(TABLE.apply(new Commit(
                3,
                2,
                1,
                3,
                0,
                "",
                "",
                List.of(new Change.RaiseFormatLevel(FormatLevel.THIRD), new Change.GateExpiry()))));
        SettingsEdit edit =
                new SettingsEdit(Map.of(TopicSetting.CLEANUP_POLICY, 1L, TopicSetting.SEGMENT_BYTES, 14L), Set.of());
        List<TopicResult> results = new ArrayList<>();
        for (int turn = 0; turn < 100; turn++) {
            if (results.stream().noneMatch(result -> result.outcome() == Outcome.OK)) {
                node.manage(List.of(TopicOrder.toConfigure(PartitionRef.named("t"), edit)), results::addAll);
            }
            pass(Duration.ofMillis(20));
        }
    }

    TopicSettings settingsOf(String topic) {
        List<TopicResult> results = new ArrayList<>();
        node.manage(List.of(TopicOrder.of(TopicAction.CHECK, PartitionRef.named(topic))), results::addAll);
        pass(Duration.ofMillis(100));
        return results.get(0).settings();
    }

    long endOf(String topic) {
        List<TopicStateResult> states = new ArrayList<>();
        node.readState(Broker.NO_RING, nanos(), List.of(PartitionRef.named(topic)), states::addAll);
        for (int turn = 0; turn < 10 && states.isEmpty(); turn++) {
            pass(Duration.ofMillis(10));
        }
        return Objects.requireNonNull(states.get(0).view()).end();
    }

    void grow(String topic, int partitions) {
        node.manage(List.of(TopicOrder.of(TopicAction.GROW, PartitionRef.named(topic), partitions)), outcomes -> {});
        pass(Duration.ofSeconds(1));
    }

    /** The next request comes before any partition has gone. */
    void beginDeleting(String topic) {
        List<TopicStateResult> seen = new ArrayList<>();
        PartitionRef first = PartitionRef.named(topic);
        node.readState(Broker.NO_RING, nanos(), List.of(first), seen::addAll);
        pass(Duration.ofMillis(10));
        node.manage(
                List.of(TopicOrder.of(
                        TopicAction.DELETE,
                        first.inLife(Objects.requireNonNull(seen.get(0).view()).life()))),
                outcomes -> {});
    }

    /** As a coordinator does after an eviction that the node hasn't heard of. It finds out when it next writes. */
    void closeItsLog() {
        logs.close(node.incarnation().orElseThrow().logId()).join();
    }

    void pass(Duration time) {
        skippedNanos += time.toNanos();
        channel.advanceTimeBy(time.toNanos(), TimeUnit.NANOSECONDS);
        for (int turn = 0; turn < 3; turn++) {
            channel.runPendingTasks();
            node.tick();
        }
        channel.runPendingTasks();
    }

    @Override
    public void handle(KafkaRequest request) {
        started.add(request);
        lane.note(request);
        sender.admit(request, thread);
        if (claim != null) {
            request.lateness().orderBy(claim);
        }
        switch (request.api()) {
            case PRODUCE -> produce.handle(request, lane);
            case API_VERSIONS -> new ApiVersionsApi().answer(request, "lone", 0);
            case FETCH -> fetcher.handle(request);
            case LIST_OFFSETS -> new ListOffsetsApi(node, expiringLogs(), ringUpdates, this).handle(request, thread);
            case METADATA ->
                new MetadataApi(
                                INFO,
                                () -> TABLE,
                                () -> {},
                                directory,
                                lists,
                                ringUpdates,
                                new RingWaits(Duration.ZERO),
                                budgets.responses(),
                                new WholeCopies())
                        .handle(
                                request,
                                new LateRequestGuard(new PauseDetector(System.nanoTime())),
                                new OwnerlessTopics(),
                                thread);
            case CREATE_TOPICS ->
                new TopicAdminApi(new TopicCreator(directory), controller, new TopicAuthorizer(directory), () -> TABLE)
                        .create(request, thread);
            case CREATE_PARTITIONS -> new CreatePartitionsApi(new TopicCreator(directory)).handle(request, thread);
            case DELETE_TOPICS ->
                new TopicAdminApi(new TopicCreator(directory), controller, new TopicAuthorizer(directory), () -> TABLE)
                        .delete(request, caller, thread);
            case ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS ->
                request.on(thread, () -> admin().alterConfigs(request, thread));
            case DELETE_RECORDS -> request.on(thread, () -> admin().deleteRecords(request, thread));
            case DESCRIBE_CONFIGS -> request.on(thread, () -> admin().describeConfigs(request, thread));
            case DESCRIBE_CLUSTER -> request.on(thread, () -> admin().describeCluster(request));
            case DESCRIBE_LOG_DIRS -> request.on(thread, () -> admin().describeLogDirs(request, thread));
            case INIT_PRODUCER_ID -> CoordinatorApis.initProducerId(request);
            case FIND_COORDINATOR -> coordinators.findCoordinator(request);
            default -> groups.accept(request);
        }
    }

    private Broker asItsThreadShowsIt() {
        return Reflection.newProxy(Broker.class, (proxy, method, arguments) -> {
            looks += method.getName().equals("readState") ? 1 : 0;
            return method.getName().equals("provedOwnerAtNanos")
                    ? provedOwnerAtNanos()
                    : method.invoke(node, arguments);
        });
    }

    private long provedOwnerAtNanos() {
        RequestHandler handler = node.handler();
        return isAlwaysWriting
                ? nanos() + TimeUnit.MINUTES.toNanos(1)
                : handler == null ? Long.MIN_VALUE : handler.provedOwnerAtNanos() - skippedNanos;
    }

    private AdminApis admin() {
        return new AdminApis(INFO, "data", node, directory, logs, () -> TABLE);
    }

    @Override
    public void end() {
        fetcher.end();
    }

    @Override
    public long nanos() {
        return System.nanoTime() + skippedNanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }

    private LogReader expiringLogs() {
        return new LogReader() {
            @Override
            public CompletableFuture<byte[]> readEntry(long logId, long entry) {
                return logs.readEntry(logId, entry);
            }

            @Override
            public CompletableFuture<byte[]> readRecord(long logId, long entry, int position) {
                return logs.readRecord(logId, entry, position);
            }

            @Override
            public CompletableFuture<Long> firstKept(long logId) {
                return firstKept.get();
            }
        };
    }

    private void loopBack(Address to, Message message) {
        if (message instanceof Directory question && !isLost.test(message)) {
            directory.receive(to, question);
            lister.receive(to, question);
            node.receive(to, question);
        }
    }

    private static Table owningEverything() {
        Incarnation self = new Incarnation(0, 2);
        return Table.UNSEEDED
                .apply(new Commit(
                        1,
                        1,
                        1,
                        1,
                        0,
                        "",
                        "",
                        List.of(new Change.Seed("lone", 1), new Change.Lead(new Leader(1, "", HERE, HERE)))))
                .apply(new Commit(
                        2,
                        2,
                        1,
                        2,
                        0,
                        "",
                        "",
                        List.of(
                                new Change.PutMember(new Member(INFO, 0, self, true, false)),
                                new Change.PutPartition(new Partition(0, HashRange.ALL, self, 2, List.of())))));
    }
}
