package io.cleave.lab.kafka;

import io.cleave.core.Clock;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.StoredBatch;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.TopicMemory;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.lab.cluster.Host;
import io.cleave.lab.cluster.LoopbackHosts;
import io.cleave.server.kafka.api.CoordinatorApis;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.fetch.Watches;
import io.cleave.server.kafka.login.KafkaPort;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
import io.cleave.server.kafka.produce.ProduceApi;
import io.cleave.server.kafka.topic.TopicAuthorizer;
import io.cleave.server.kafka.wire.ApiVersionsApi;
import io.cleave.server.kafka.wire.ConnectionHandler;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseBroker;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponsePartition;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The real node and its port for producers, in this process, on a clock that a test can put forward. */
final class HurriedNode implements Clock, ConnectionHandler, AutoCloseable {
    final Address address;

    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final LoopbackHosts hosts = new LoopbackHosts();
    private final MemoryLogs logs = new MemoryLogs();
    private final KafkaPort port =
            new KafkaPort(Limits.SMALL, MemoryPools.of(Limits.SMALL), Optional.empty(), () -> this);
    private final Table founded;
    private final Node node;
    private final ProduceApi produce;
    private final Duration behind;
    private volatile Duration skipped = Duration.ZERO;

    /** @param behind how far in the past its wall clock starts, since the clients' clocks can't be put forward */
    HurriedNode(Duration behind, TopicMemory memory) {
        this.behind = behind;
        Host host = hosts.claim("node");
        address = new Address(host.address(), host.kafkaPort());
        NodeInfo info = new NodeInfo(0, "", address, address, address);
        Table table = ownedBy(info);
        founded = table;
        node = new Node(
                info,
                NodeSettings.of(Duration.ZERO, Duration.ofHours(1)).withMemory(memory),
                new NodeEnvironment(
                        (to, message) -> {}, logs, this, () -> 0, thread, thread, new Watches(), line -> {}));
        produce = new ProduceApi(
                0,
                node,
                node,
                new TopicAuthorizer(new TopicDirectory(0, node, (to, message) -> {}, () -> table, thread)),
                () -> table,
                new RingUpdates(() -> table),
                logs,
                token -> thread);
        thread.execute(() -> node.tableChanged(table));
        var unused = thread.scheduleWithFixedDelay(node::tick, 0, 1, TimeUnit.MILLISECONDS);
        port.listen(address);
    }

    /** It starts at the first. */
    void raiseFormatLevel(int level) {
        List<Change> raising = List.of(new Change.RaiseFormatLevel(level));
        thread.execute(() -> node.tableChanged(founded.apply(new Commit(3, 3, 1, 2, 0, "", "", raising))));
    }

    void skip(Duration time) {
        skipped = skipped.plus(time);
    }

    List<String> values(String topic) {
        CompletableFuture<TopicStateResult> seen = new CompletableFuture<>();
        thread.execute(() -> node.readState(
                Broker.NO_RING, nanos(), List.of(PartitionRef.named(topic)), all -> seen.complete(all.get(0))));
        return seen.thenApplyAsync(result -> valuesIn(result.view()), thread).join();
    }

    private List<String> valuesIn(@Nullable TopicView view) {
        List<String> values = new ArrayList<>();
        while (view != null && values.size() < view.end()) {
            for (StoredBatch stored : view.read(logs, values.size(), 1 << 20).join()) {
                MemoryRecords.readableRecords(ByteBuffer.wrap(stored.batch()))
                        .records()
                        .forEach(record -> values.add(Utils.utf8(record.value())));
            }
        }
        return values;
    }

    @Override
    public void handle(KafkaRequest request) {
        switch (request.api()) {
            case API_VERSIONS -> new ApiVersionsApi().answer(request, "", 0);
            case METADATA -> request.on(thread, () -> describe(request));
            case INIT_PRODUCER_ID -> CoordinatorApis.initProducerId(request);
            case PRODUCE -> request.on(thread, () -> produce.handle(request, this::append));
            default -> request.hangUp("only producers are served");
        }
    }

    private void append(
            KafkaRequest request, boolean isAwaited, List<Append> appends, Consumer<List<Appended>> answer) {
        node.append(Broker.NO_RING, appends, results -> request.onIoThread(() -> answer.accept(results)));
    }

    @Override
    public void end() {}

    @Override
    public long nanos() {
        return System.nanoTime() + skipped.toNanos();
    }

    @Override
    public long wallMillis() {
        return System.currentTimeMillis() + skipped.minus(behind).toMillis();
    }

    @Override
    public void close() {
        port.close();
        thread.shutdownNow();
        hosts.close();
    }

    private void describe(KafkaRequest request) {
        List<TopicOrder> orders = Objects.requireNonNullElse(
                        request.parse(new MetadataRequestData()).topics(),
                        List.<MetadataRequestData.MetadataRequestTopic>of())
                .stream()
                .map(topic -> TopicOrder.of(TopicAction.CREATE, PartitionRef.named(topic.name())))
                .toList();
        MetadataResponseData response = new MetadataResponseData();
        response.brokers()
                .add(new MetadataResponseBroker().setHost(address.host()).setPort(address.port()));
        var partitions = List.of(
                new MetadataResponsePartition().setReplicaNodes(List.of(0)).setIsrNodes(List.of(0)));
        node.manage(orders, results -> {
            for (int i = 0; i < orders.size(); i++) {
                String name = orders.get(i).partition().topic();
                TopicInfo topic =
                        Objects.requireNonNullElse(results.get(i).topic(), new TopicInfo(name, TopicId.NO_LIFE, 1));
                response.topics()
                        .add(new MetadataResponseTopic()
                                .setName(name)
                                .setTopicId(TopicIds.toUuid(topic.id()))
                                .setPartitions(partitions));
            }
            request.answer(response);
        });
    }

    private static Table ownedBy(NodeInfo info) {
        Incarnation self = new Incarnation(0, 2);
        List<Change> founding =
                List.of(new Change.Seed("hurried", 1), new Change.Lead(new Leader(1, "", info.kafka(), info.kafka())));
        List<Change> joining = List.of(
                new Change.PutMember(new Member(info, 0, self, true, false)),
                new Change.PutPartition(new Partition(0, HashRange.ALL, self, 2, List.of())));
        return Table.UNSEEDED
                .apply(new Commit(1, 1, 1, 1, 0, "", "", founding))
                .apply(new Commit(2, 2, 1, 2, 0, "", "", joining));
    }
}
