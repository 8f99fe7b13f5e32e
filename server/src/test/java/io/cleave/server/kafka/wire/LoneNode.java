package io.cleave.server.kafka.wire;

import io.cleave.core.Clock;
import io.cleave.core.node.MemoryLogs;
import io.cleave.core.node.Node;
import io.cleave.core.node.NodeSettings;
import io.cleave.core.node.Surroundings;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicAction;
import io.cleave.server.kafka.api.Caller;
import io.cleave.server.kafka.api.Controller;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.api.ListOffsetsApi;
import io.cleave.server.kafka.api.MetadataApi;
import io.cleave.server.kafka.api.ProduceApi;
import io.cleave.server.kafka.api.RingUpdates;
import io.cleave.server.kafka.api.RingWaits;
import io.cleave.server.kafka.api.TopicAdminApi;
import io.cleave.server.kafka.api.TopicDirectory;
import io.cleave.server.kafka.fetch.FetchApi;
import io.cleave.server.kafka.fetch.Fetcher;
import io.cleave.server.kafka.fetch.Takers;
import io.cleave.server.kafka.fetch.Watches;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.util.concurrent.EventExecutor;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The real node and its Kafka APIs behind one connection, all on the caller's thread, with a log in memory. */
final class LoneNode implements Conversation, Clock {
    private static final Address HERE = new Address("here", 1);
    private static final NodeInfo INFO = new NodeInfo(0, "", HERE, HERE, HERE);
    private static final Table TABLE = owningEverything();

    final Budgets budgets = Budgets.of(Limits.SMALL);
    final EmbeddedChannel channel = new EmbeddedChannel();
    final List<Request> started = new ArrayList<>();

    private final EventExecutor thread = channel.eventLoop();
    private final MemoryLogs logs = new MemoryLogs();
    private final Watches watches = new Watches();
    private final RingUpdates ringUpdates = new RingUpdates(() -> TABLE);
    private final Node node;
    private final TopicDirectory directory;
    private final Controller controller;
    private final Caller caller;
    private final Fetcher fetcher;
    private long skippedNanos;

    LoneNode() {
        node = new Node(
                INFO,
                NodeSettings.of(Duration.ZERO, Duration.ofHours(1)),
                new Surroundings((to, message) -> {}, logs, this, () -> 0, thread, thread, watches, line -> {}));
        node.tableChanged(TABLE);
        directory = new TopicDirectory(node, this::loopBack, () -> TABLE, thread);
        fetcher = new Fetcher(
                new FetchApi(
                        node,
                        logs,
                        watches,
                        ringUpdates,
                        new Takers(0, () -> TABLE),
                        budgets.responses(),
                        Limits.SMALL),
                thread);
        controller = new Controller(0, node, directory, () -> TABLE, thread);
        caller = controller.newCaller();
        node.manage(TopicAction.CREATE, Topic.NO_MARK, List.of("t"), outcomes -> {});
        channel.pipeline().addLast(new Connection(channel, Limits.SMALL, budgets, this));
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
    public void handle(Request request) {
        started.add(request);
        switch (request.api()) {
            case PRODUCE -> new ProduceApi(0, node, () -> TABLE, ringUpdates, thread).handle(request);
            case API_VERSIONS -> request.answerWithVersions();
            case FETCH -> fetcher.handle(request);
            case LIST_OFFSETS -> new ListOffsetsApi(node, logs, ringUpdates).handle(request, thread);
            case METADATA ->
                new MetadataApi(INFO, () -> TABLE, () -> {}, directory, ringUpdates, new RingWaits(Duration.ZERO))
                        .handle(request, thread);
            case CREATE_TOPICS -> new TopicAdminApi(directory, controller).create(request, thread);
            case DELETE_TOPICS -> new TopicAdminApi(directory, controller).delete(request, caller, thread);
            case INIT_PRODUCER_ID -> CoordinatorApis.initProducerId(request);
            case FIND_COORDINATOR -> CoordinatorApis.findCoordinator(request);
        }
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

    private void loopBack(Address to, Message message) {
        directory.receive(to, (Directory) message);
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
