package io.cleave.server.kafka;

import io.cleave.core.log.LogReader;
import io.cleave.core.node.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Sighting;
import io.cleave.server.ProcessContext;
import io.cleave.server.config.Setting;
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
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.Budgets;
import io.cleave.server.kafka.wire.Conversation;
import io.cleave.server.kafka.wire.KafkaPort;
import io.cleave.server.kafka.wire.Limits;
import io.cleave.server.kafka.wire.Request;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * A node's side of the Kafka protocol. Appends go from an I/O thread straight to the node. Every other request is
 * parsed and answered on a query thread, so that a reader of 50,000 topics doesn't delay a writer.
 */
public final class KafkaFront implements Broker.Watcher, AutoCloseable {
    private static final Duration LONGEST_WAIT_FOR_A_RING = Duration.ofSeconds(2);

    private final NodeInfo self;
    private final EventExecutorGroup queryThreads;
    private final EventExecutorGroup inflaters;
    private final Watches watches = new Watches();
    private final TopicDirectory directory;
    private final Controller controller;
    private final ProduceApi produce;
    private final FetchApi fetch;
    private final ListOffsetsApi listOffsets;
    private final MetadataApi metadata;
    private final TopicAdminApi topicAdmin;
    private final KafkaPort port;

    public KafkaFront(ProcessContext context, Broker broker, LogReader logs) {
        self = context.config().nodeInfo();
        Limits limits = context.config().flag(Setting.SMALL)
                ? Limits.SMALL
                : Limits.forCores(Runtime.getRuntime().availableProcessors());
        Supplier<Table> tables = context.tables()::current;
        queryThreads = new DefaultEventExecutorGroup(limits.threads(), new DefaultThreadFactory("kafka-query", true));
        inflaters = new DefaultEventExecutorGroup(limits.threads(), new DefaultThreadFactory("kafka-inflate", true));
        RingUpdates ringUpdates = new RingUpdates(tables);
        Budgets budgets = Budgets.of(limits);
        EventExecutor directoryThread = queryThreads.next();
        directory = new TopicDirectory(broker, context.peers(), tables, directoryThread);
        controller = new Controller(self.id(), broker, directory, tables, directoryThread);
        produce = new ProduceApi(self.id(), broker, tables, ringUpdates, inflaters);
        fetch = new FetchApi(
                broker, logs, watches, ringUpdates, new Takers(self.id(), tables), budgets.responses(), limits);
        listOffsets = new ListOffsetsApi(broker, logs, ringUpdates);
        RingWaits ringWaits = new RingWaits(LONGEST_WAIT_FOR_A_RING);
        context.tables().onChange(table -> ringWaits.tableChanged(table::hasNewsSince));
        metadata = new MetadataApi(self, tables, context.tables()::refresh, directory, ringUpdates, ringWaits);
        topicAdmin = new TopicAdminApi(directory, controller);
        port = new KafkaPort(limits, budgets, context.config().keys(), Dispatcher::new);
        context.peers().on(Directory.class, directory::receive);
    }

    public void start() {
        port.listen(self.kafka());
        // Kafka's table of APIs loads some 500 classes, which the first appends to a restarted node would wait for.
        queryThreads.execute(Api::advertised);
    }

    @Override
    public boolean changed(long hash) {
        return watches.changed(hash);
    }

    @Override
    public void durable(Map<String, Sighting> topics) {
        watches.durable(topics);
    }

    @Override
    public void left(HashRange range) {
        watches.left(range);
    }

    @Override
    public void close() {
        port.close();
        queryThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        inflaters.shutdownGracefully(0, 1, TimeUnit.SECONDS);
    }

    private final class Dispatcher implements Conversation {
        private final EventExecutor thread = queryThreads.next();
        private final Fetcher fetcher = new Fetcher(fetch, thread);
        private final Caller caller = controller.newCaller();
        private boolean justFetched;

        @Override
        public void handle(Request request) {
            if (justFetched && request.api() != Api.FETCH) {
                thread.execute(fetcher::hurry);
            }
            justFetched = request.api() == Api.FETCH;
            switch (request.api()) {
                case PRODUCE -> produce.handle(request);
                case API_VERSIONS -> request.answerWithVersions();
                case FETCH -> request.on(thread, () -> fetcher.handle(request));
                case LIST_OFFSETS -> request.on(thread, () -> listOffsets.handle(request, thread));
                case METADATA -> request.on(thread, () -> metadata.handle(request, thread));
                case CREATE_TOPICS -> request.on(thread, () -> topicAdmin.create(request, thread));
                case DELETE_TOPICS -> request.on(thread, () -> topicAdmin.delete(request, caller, thread));
                case INIT_PRODUCER_ID -> request.on(thread, () -> CoordinatorApis.initProducerId(request));
                case FIND_COORDINATOR -> request.on(thread, () -> CoordinatorApis.findCoordinator(request));
            }
        }

        @Override
        public void end() {
            thread.execute(fetcher::end);
        }
    }
}
