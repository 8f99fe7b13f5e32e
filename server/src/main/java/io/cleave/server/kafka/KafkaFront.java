package io.cleave.server.kafka;

import io.cleave.common.SystemClock;
import io.cleave.core.group.GroupBroker;
import io.cleave.core.log.Logs;
import io.cleave.core.node.state.Broker;
import io.cleave.core.passing.Passing;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Passed;
import io.cleave.core.protocol.Quotas;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.relay.Relaying;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Topic;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.transaction.TransactionBroker;
import io.cleave.server.config.Setting;
import io.cleave.server.context.ProcessContext;
import io.cleave.server.identity.Identities;
import io.cleave.server.kafka.admin.AdminApis;
import io.cleave.server.kafka.admin.FirstTable;
import io.cleave.server.kafka.api.GatewayRoll;
import io.cleave.server.kafka.api.ListOffsetsApi;
import io.cleave.server.kafka.api.MetadataApi;
import io.cleave.server.kafka.api.OwnerlessTopics;
import io.cleave.server.kafka.api.RingWaits;
import io.cleave.server.kafka.api.TopicListApi;
import io.cleave.server.kafka.common.DestinationHints;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.WholeCopies;
import io.cleave.server.kafka.fetch.FetchApi;
import io.cleave.server.kafka.fetch.Fetcher;
import io.cleave.server.kafka.fetch.LowWatermarks;
import io.cleave.server.kafka.fetch.Watches;
import io.cleave.server.kafka.group.GroupApis;
import io.cleave.server.kafka.group.GroupRelay;
import io.cleave.server.kafka.group.Surveyor;
import io.cleave.server.kafka.home.HomeNodes;
import io.cleave.server.kafka.home.InnerAddresses;
import io.cleave.server.kafka.home.InnerGatewayFactory;
import io.cleave.server.kafka.login.ExpiringLogin;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.login.Logins;
import io.cleave.server.kafka.memory.AppendGate;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.memory.WideRequests;
import io.cleave.server.kafka.moves.Farewell;
import io.cleave.server.kafka.moves.NewLeaders;
import io.cleave.server.kafka.moves.StockLane;
import io.cleave.server.kafka.order.Sender;
import io.cleave.server.kafka.order.Senders;
import io.cleave.server.kafka.order.TopicTurns;
import io.cleave.server.kafka.produce.ProduceApi;
import io.cleave.server.kafka.topic.Caller;
import io.cleave.server.kafka.topic.Controller;
import io.cleave.server.kafka.topic.CreatePartitionsApi;
import io.cleave.server.kafka.topic.TopicAdminApi;
import io.cleave.server.kafka.topic.TopicAuthorizer;
import io.cleave.server.kafka.topic.TopicCreator;
import io.cleave.server.kafka.transaction.TransactionAdminApi;
import io.cleave.server.kafka.transaction.TransactionApis;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.FairThreads;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LateRequestGuard;
import io.cleave.server.kafka.wire.RequestMetrics;
import io.cleave.server.listing.GroupShares;
import io.cleave.server.listing.TopicLister;
import io.cleave.server.metrics.Metric;
import io.cleave.server.metrics.Samples;
import io.cleave.server.peer.Detours;
import io.cleave.server.process.PauseDetector;
import io.cleave.server.security.Keys;
import io.cleave.server.security.NodeAuthenticator;
import io.cleave.server.security.TokenDirectory;
import io.netty.util.concurrent.DefaultEventExecutor;
import io.netty.util.concurrent.DefaultEventExecutorGroup;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import io.netty.util.concurrent.EventExecutorGroup;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * A node's side of the Kafka protocol. Appends go from an I/O thread straight to the node. Every other request is
 * parsed and answered on a query thread, so that a reader of 50,000 topics doesn't delay a writer.
 */
public final class KafkaFront implements Broker.Watcher, AutoCloseable {
    private static final Duration LONGEST_WAIT_FOR_A_RING = Duration.ofSeconds(2);
    private static final Duration LONGEST_WAIT_FOR_A_TABLE = Duration.ofSeconds(10);

    private final NodeInfo self;
    private final Address listenOn;
    private final Supplier<String> clusterId;
    private final FairThreads queryThreads;
    private final EventExecutorGroup aheadThreads;
    private final FairThreads inflaters;

    /** A list of all topics takes long to encode, so listing has a thread of its own. */
    private final EventExecutor listingThread = new DefaultEventExecutor(new DefaultThreadFactory("kafka-list", true));

    /** A busy thread would take its own work for a pause. */
    private final EventExecutor pauseThread = new DefaultEventExecutor(new DefaultThreadFactory("kafka-pause", true));

    private final PauseDetector pauses = PauseDetector.startedOn(pauseThread);
    private final Watches watches = new Watches();
    private final Senders senders = new Senders();
    private final GatewayRoll gateways = new GatewayRoll();
    private final Supplier<Table> tables;
    private final TopicDirectory directory;
    private final Controller controller;
    private final ProduceApi produce;
    private final FetchApi fetch;
    private final ListOffsetsApi listOffsets;
    private final TopicListApi lists;
    private final MetadataApi metadata;
    private final TopicAdminApi topicAdmin;
    private final AdminApis admin;
    private final FirstTable firstTable;
    private final CreatePartitionsApi createPartitions;
    private final TransactionApis transactions;
    private final TransactionAdminApi transactionAdmin;
    private final Function<Executor, GroupApis> groupApis;
    private final Optional<Identities> identities;
    private final Optional<NodeAuthenticator> authenticator;
    private final HomeNodes homes;
    private final NewLeaders newLeaders;
    private final Passing passing;
    private final Farewell farewell;
    private final KafkaPort port;
    private final int mostConnectionsForReaders;

    public KafkaFront(
            ProcessContext context,
            Broker broker,
            GroupBroker groups,
            TransactionBroker transactors,
            Relaying relaying,
            AppendGate gate,
            Logs logs) {
        self = context.config().nodeInfo();
        clusterId = context.identity()::clusterId;
        listenOn = context.config().address(Setting.KAFKA_PORT);
        Limits limits = Limits.ofThisMachine(context.config().flag(Setting.SMALL));
        tables = context.tables()::current;
        queryThreads = new FairThreads(limits.threads(), "kafka-query");
        aheadThreads = new DefaultEventExecutorGroup(limits.threads(), new DefaultThreadFactory("kafka-ahead", true));
        inflaters = new FairThreads(limits.threads(), "kafka-inflate");
        RingUpdates ringUpdates = new RingUpdates(tables);
        MemoryPools budgets = MemoryPools.of(limits, gate, WideRequests.forThisProcess());
        EventExecutor directoryThread = queryThreads.next();
        Detours detours = new Detours(self.id(), context.peers(), SystemClock.INSTANCE, tables);
        directory = new TopicDirectory(self.id(), broker, detours, tables, directoryThread);
        controller = new Controller(self.id(), broker, directory, tables, directoryThread);
        TopicAuthorizer authorizer = new TopicAuthorizer(directory);
        produce = new ProduceApi(self.id(), broker, relaying, authorizer, tables, ringUpdates, logs, inflaters::laneOf);
        fetch = new FetchApi(
                broker,
                authorizer,
                logs,
                new LowWatermarks(logs),
                watches,
                ringUpdates,
                new DestinationHints(self.id(), tables),
                budgets.responses(),
                limits,
                aheadThreads);
        listOffsets = new ListOffsetsApi(broker, logs, ringUpdates, SystemClock.INSTANCE);
        RingWaits ringWaits = new RingWaits(LONGEST_WAIT_FOR_A_RING);
        context.tables().onChange(table -> ringWaits.tableChanged(table::hasNewsSince));
        TopicLister lister = new TopicLister(
                context.peers(), SystemClock.INSTANCE, tables, context.tables()::refresh, listingThread);
        int maxListed = context.config().number(Setting.MAX_LISTED_TOPICS);
        WholeCopies copies = new WholeCopies();
        context.peers().on(Control.LookAt.class, (from, news) -> copies.learn(news));
        lists = new TopicListApi(
                self, tables, lister, directory, budgets.responses(), copies, limits, maxListed, listingThread);
        metadata = new MetadataApi(
                self,
                tables,
                context.tables()::refresh,
                directory,
                lists,
                ringUpdates,
                ringWaits,
                budgets.responses(),
                copies);
        TopicCreator creator = new TopicCreator(directory);
        topicAdmin = new TopicAdminApi(creator, controller, authorizer, tables);
        admin = new AdminApis(self, context.config().text(Setting.DATA_DIR), broker, directory, logs, tables);
        firstTable = new FirstTable(tables, LONGEST_WAIT_FOR_A_TABLE);
        createPartitions = new CreatePartitionsApi(creator);
        transactions = new TransactionApis(transactors, directory);
        transactionAdmin = new TransactionAdminApi(transactors);
        GroupShares shares =
                new GroupShares(self.id(), groups::listGroups, detours, SystemClock.INSTANCE, tables, listingThread);
        context.tables().onChange(table -> shares.tableChanged());
        detours.on(shares::receive);
        GroupRelay relay = new GroupRelay(self.id(), groups, detours, tables);
        detours.on(relay::receive);
        Surveyor surveyor = new Surveyor(directory, lister::list, tables, maxListed, limits.listedNameBytes());
        groupApis = thread -> new GroupApis(groups, shares, relay, directory, surveyor, tables, thread);
        Optional<Keys> keys = context.config().keys();
        identities = Identities.of(
                context.config(), keys, Optional.of(context.config().dataDir()));
        authenticator = identities.map(own -> authenticatorOf(context, keys.orElseThrow(), own));
        InnerAddresses inner = new InnerAddresses(self, listenOn, tables, context.peers());
        context.peers().on(Directory.class, inner::receive);
        homes = new HomeNodes(
                self,
                tables,
                context.peers(),
                inner,
                ServiceLoader.load(InnerGatewayFactory.class)
                        .findFirst()
                        .map(provider -> provider.create(self.kafka(), inner::toDial, keys, limits.halved(), pauses)));
        context.peers().on(Directory.class, homes::receive);
        newLeaders = new NewLeaders(context.peers(), tables, homes::holdsConnections);
        context.peers().on(Directory.class, newLeaders::receive);
        context.tables().onChange(newLeaders::tableChanged);
        passing = new Passing(
                broker, context.peers(), tables, StockLane::firstTimestamp, SystemClock.INSTANCE, new SecureRandom());
        farewell = new Farewell(System::nanoTime);
        context.peers().on(Passed.class, passing::receive);
        context.tables().onChange(passing::tableChanged);
        mostConnectionsForReaders = limits.connections();
        port = new KafkaPort(
                limits.withRoomForWriters(),
                budgets,
                authenticator.map(each -> new Logins(each, identities.orElseThrow())),
                context.audit(),
                () -> homes.serve(new Dispatcher()));
        detours.on(directory::receive);
        context.peers().on(Directory.class, detours::receive);
        context.peers().on(Directory.class, lister::receive);
        context.tables().onChange(table -> controller.tableChanged(table, senders::controllerChanged));
    }

    private static NodeAuthenticator authenticatorOf(ProcessContext context, Keys keys, Identities identities) {
        NodeAuthenticator authenticator = new NodeAuthenticator(
                new TokenDirectory(keys, context.tables()::forLogins),
                identities.vouchers(),
                context.tables()::refresh,
                context.peers(),
                context.audit());
        context.tables().onChange(authenticator::tableChanged);
        context.peers().on(Quotas.RateLimits.class, authenticator::receive);
        return authenticator;
    }

    /** It takes the address in any case, so that one which can't be used stops the process at once. */
    public void start(boolean opensNow) {
        if (opensNow) {
            open();
        } else {
            port.reserve(listenOn);
        }
        // Kafka's table of APIs loads some 500 classes, which the first appends to a restarted node would wait for.
        queryThreads.next().execute(Api::advertised);
    }

    public void open() {
        port.listen(listenOn);
    }

    /** Says which incarnation the node runs, or {@link Incarnation#NONE}. */
    public void runsAs(Incarnation incarnation) {
        passing.runsAs(incarnation);
    }

    /** For a node that has been told to stop. See {@link Farewell}. */
    public boolean hasClientsToSendAway() {
        Table table = tables.get();
        return Passing.isOn(table)
                && farewell.isUnfinished(table.partitions().stream()
                        .noneMatch(each -> each.owner().node() == self.id()));
    }

    /** Just before the process ends. It returns once no producer can be left in doubt by that. */
    public void finishWithClients() {
        homes.takeNoMore();
        port.stopAccepting();
        homes.finishWithClients();
        farewell.finish(() -> false);
    }

    public TurnedAway turnedAway() {
        return new TurnedAway(lists.isRefusingClients(), port.isRefusingClients());
    }

    public void collect(Samples samples) {
        port.collect(samples);
        RequestMetrics.FETCH_ERRORS.collect(samples);
        samples.add(Metric.READ_LATENCY_SECONDS, RequestMetrics.READS);
        samples.add(Metric.SHARED_READ_BYTES_TOTAL, RequestMetrics.SHARED_BYTES.sum());
    }

    @Override
    public boolean changed(long hash) {
        return watches.changed(hash);
    }

    @Override
    public void appended(Topic topic, long offset, Append stored) {
        watches.appended(topic, offset, stored);
    }

    @Override
    public void durable(Map<PartitionRef, TopicStateResult> topics) {
        watches.durable(topics);
    }

    @Override
    public void left(HashRange range) {
        watches.left(range);
    }

    @Override
    public void arrived() {
        watches.arrived();
    }

    @Override
    public void deposed() {
        senders.evicted(tables.get().ringVersion());
    }

    @Override
    public void close() {
        port.close();
        homes.close();
        authenticator.ifPresent(NodeAuthenticator::close);
        identities.ifPresent(Identities::close);
        queryThreads.close();
        aheadThreads.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        listingThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        pauseThread.shutdownGracefully(0, 1, TimeUnit.SECONDS);
        inflaters.close();
    }

    private final class Dispatcher implements ConnectionHandler {
        private final EventExecutor queryThread = queryThreads.next();

        /** Its token's, which the first request shows. */
        private volatile Executor lane = queryThread;

        private final Executor thread = task -> lane.execute(task);
        private final Fetcher fetcher = new Fetcher(fetch, thread, queryThread);
        private final Caller caller = controller.newCaller();
        private final GroupApis groups = groupApis.apply(thread);
        private final ApiVersionsApi greeting = new ApiVersionsApi();
        private final LateRequestGuard lateRequests = new LateRequestGuard(pauses);
        private final Sender sender = senders.connected();
        private final TopicTurns turns = new TopicTurns();
        private final OwnerlessTopics ownerless = new OwnerlessTopics();
        private final StockLane appends = new StockLane(passing, farewell);
        private boolean hasFetched;
        private boolean justFetched;
        private Optional<Runnable> forgetProducer = Optional.empty();

        @Override
        public void handle(KafkaRequest request) {
            if (lane.equals(queryThread)) {
                lane = queryThreads.laneOn(queryThread, request.access().principalName());
            }
            appends.note(request);
            if (!greeting.admits(request)) {
                return;
            }
            if (request.api().isHarmfulIfLate() && lateRequests.mayBeLate(request)) {
                request.hangUp(LateRequestGuard.REASON);
                return;
            }
            if (request.api() == Api.FETCH && !hasFetched && !port.hasAtMostInUse(mostConnectionsForReaders)) {
                request.hangUp("the last connections are kept for clients that don't fetch");
                return;
            }
            hasFetched |= request.api() == Api.FETCH;
            sender.admit(request, task -> request.on(thread, task));
            if (justFetched && request.api() != Api.FETCH) {
                hurry();
            }
            justFetched = request.api() == Api.FETCH;
            Runnable work = firstTable.before(handlerOf(request), request, thread);
            if (request.api() == Api.PRODUCE || request.api() == Api.API_VERSIONS) {
                work.run();
                if (forgetProducer.isEmpty() && request.client().mayOvertakeItsBatches()) {
                    forgetProducer = Optional.of(newLeaders.connected(request));
                }
            } else if (request.api() == Api.METADATA
                    && request.client().mayOvertakeItsBatches()
                    && !request.client().needsOneBroker()) {
                request.after(newLeaders.findFor(request), thread, work);
            } else if (request.api() == Api.METADATA || request.api() == Api.FIND_COORDINATOR) {
                request.after(homes.findFor(request), thread, work);
            } else if (request.api() == Api.END_TXN) {
                request.after(turns.turnOf(request), Runnable::run, work);
            } else if (request.api().changesTopics() || request.api().changesTransactions()) {
                request.after(turns.turnOf(request), thread, work);
            } else {
                request.on(thread, work);
            }
        }

        /** It has no default, so a request without a handler doesn't compile. */
        private Runnable handlerOf(KafkaRequest request) {
            return switch (request.api()) {
                case PRODUCE -> () -> produce.handle(request, appends);
                case API_VERSIONS -> () -> greet(request);
                case SASL_HANDSHAKE, SASL_AUTHENTICATE -> () -> ExpiringLogin.refuse(request);
                case FETCH -> () -> fetcher.handle(request);
                case LIST_OFFSETS -> () -> listOffsets.handle(request, thread);
                case METADATA -> () -> metadata.handle(request, lateRequests, ownerless, thread);
                case CREATE_TOPICS -> () -> topicAdmin.create(request, thread);
                case CREATE_PARTITIONS -> () -> createPartitions.handle(request, thread);
                case DELETE_TOPICS -> () -> topicAdmin.delete(request, caller, thread);
                case ALTER_CONFIGS, INCREMENTAL_ALTER_CONFIGS -> () -> admin.alterConfigs(request, thread);
                case DELETE_RECORDS -> () -> admin.deleteRecords(request, thread);
                case DESCRIBE_CONFIGS -> () -> admin.describeConfigs(request, thread);
                case DESCRIBE_CLUSTER -> () -> gateways.handle(request, () -> admin.describeCluster(request));
                case DESCRIBE_LOG_DIRS -> () -> admin.describeLogDirs(request, thread);
                case INIT_PRODUCER_ID -> () -> transactions.initProducerId(request);
                case ADD_PARTITIONS_TO_TXN -> () -> transactions.addPartitions(request);
                case ADD_OFFSETS_TO_TXN -> () -> transactions.addOffsets(request);
                case END_TXN -> () -> transactions.end(request);
                case TXN_OFFSET_COMMIT -> () -> groups.commitInTransaction(request);
                case DESCRIBE_PRODUCERS -> () -> transactionAdmin.describeProducers(request, thread);
                case LIST_TRANSACTIONS -> () -> transactionAdmin.list(request, thread);
                case DESCRIBE_TRANSACTIONS -> () -> transactionAdmin.describe(request, thread);
                case FIND_COORDINATOR -> () -> groups.findCoordinator(request);
                case JOIN_GROUP -> () -> groups.join(request);
                case SYNC_GROUP -> () -> groups.sync(request);
                case HEARTBEAT -> () -> groups.heartbeat(request);
                case CONSUMER_GROUP_HEARTBEAT -> () -> groups.consumerHeartbeat(request);
                case CONSUMER_GROUP_DESCRIBE -> () -> groups.describeConsumers(request);
                case LEAVE_GROUP -> () -> groups.leave(request);
                case OFFSET_COMMIT -> () -> groups.commit(request);
                case OFFSET_FETCH -> () -> groups.fetchOffsets(request);
                case OFFSET_DELETE -> () -> groups.deleteOffsets(request);
                case LIST_GROUPS -> () -> groups.list(request);
                case DESCRIBE_GROUPS -> () -> groups.describe(request);
                case DELETE_GROUPS -> () -> groups.delete(request);
            };
        }

        private void greet(KafkaRequest request) {
            sender.hear(request);
            greeting.answer(request, clusterId.get(), self.id());
        }

        @Override
        public void hurry() {
            thread.execute(fetcher::hurry);
        }

        @Override
        public void end() {
            sender.end();
            appends.end();
            forgetProducer.ifPresent(Runnable::run);
            thread.execute(fetcher::end);
        }
    }
}
