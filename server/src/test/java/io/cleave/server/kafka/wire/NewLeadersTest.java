package io.cleave.server.kafka.wire;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Tenure;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.server.kafka.moves.NewLeaders;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import io.cleave.core.Clock;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.Node;
import io.cleave.core.node.state.Broker;
import io.cleave.core.node.state.NodeEnvironment;
import io.cleave.core.node.state.NodeSettings;
import io.cleave.core.node.warmup.MemoryLogs;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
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
import io.cleave.server.kafka.fetch.FetchApi;
import io.cleave.server.kafka.fetch.Fetcher;
import io.cleave.server.kafka.fetch.LowWatermarks;
import io.cleave.server.kafka.fetch.Watches;
import io.cleave.server.kafka.group.FindCoordinatorApi;
import io.cleave.server.kafka.group.GroupApis;
import io.cleave.server.kafka.group.HeartbeatRelay;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPools;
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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** A real former owner with a librdkafka producer's connection. All its topics move to node 1, which the test plays. */
class NewLeadersTest {
    private static final Address THERE = new Address("there", 1);
    private static final Incarnation FORMER = new Incarnation(0, 2);
    private static final Incarnation NEW = new Incarnation(1, 3);

    private final LoneNode former = new LoneNode();
    private final StockCalls producer = new StockCalls(former);
    private Table table = LoneNode.TABLE;
    private long nanos;
    private long newOwnersAnswer = Directory.Ends.NO_SUCH_TOPIC;
    private boolean isFormerOwnerSilent;
    private final NewLeaders leaders = new NewLeaders(this::deliver, () -> table, () -> nanos, () -> Duration.ofMinutes(isFormerOwnerSilent ? 0 : 1));

    @BeforeEach
    void connect() {
        leaders.tableChanged(table);
        producer.call(new ApiVersionsRequestData().setClientSoftwareName("librdkafka"), 3);
        leaders.connected(former.started.get(0));
    }

    @Test
    void aClientThatHasSentNoSuchBatchIsToldAtOnce() {
        move(true);
        former.started.get(0).connection.inbox().hold();

        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void noLeaderIsNamedForAsLongAsRefusalsGoOn() {
        move(true);
        former.closeItsLog();
        append();
        for (int i = 0; i < 10; i++) {
            pass(Duration.ofSeconds(1));
            assertThat(append()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(isLeaderNamed()).isFalse();
        }

        pass(Duration.ofMillis(250));
        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void norWhileTheFormerOwnerMayHaveABatchThatItHasNotRead() {
        append();
        Inbox inbox = former.started.get(0).connection.inbox();
        inbox.hold();
        move(true);
        pass(Duration.ofSeconds(2));
        assertThat(isLeaderNamed()).isFalse();

        inbox.release();
        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void norWhileTheNewOwnerWouldRefuseTheFirstBatches() {
        move(true);
        newOwnersAnswer = Directory.Ends.NOT_OWNER;
        pass(Duration.ofSeconds(10));

        assertThat(isLeaderNamed()).isFalse();
    }

    @Test
    void aSilentFormerOwnerThatNobodyEvictsDoesNotStopThePartitionForGood() {
        move(true);
        isFormerOwnerSilent = true;
        assertThat(isLeaderNamed()).isFalse();

        pass(Duration.ofSeconds(3));
        assertThat(isLeaderNamed()).isTrue();
    }

    /** A node that is frozen looks like one that has died, whose clients have taken their batches back. */
    @Test
    void noLeaderIsNamedWhileAnEvictedOwnerHasABatch() {
        append();
        former.started.get(0).connection.inbox().hold();
        isFormerOwnerSilent = true;
        move(false);
        boolean isNamed = isLeaderNamed();

        KnownBug.stillShows("plain-producers-reorder-in-moves", () -> assertThat(isNamed).isFalse());
    }

    private Errors append() {
        return Errors.forCode(producer.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))
                .errorCode());
    }

    private void move(boolean isFormerOwnerLive) {
        Snapshot old = table.snapshot();
        table = new Table(new Snapshot(
                old.clusterId(), old.logEngine(), 3, 3, old.leader(),
                List.of(
                        new Member(LoneNode.INFO, 0, FORMER, isFormerOwnerLive, false),
                        new Member(new NodeInfo(1, "", THERE, THERE, THERE), 0, NEW, true, false)),
                old.evicted(),
                List.of(new Partition(0, HashRange.ALL, NEW, 3, List.of(new Tenure(FORMER, 2)))),
                old.splits(), old.nextId(), old.seededPartitions(), old.policy(), old.formatLevel(), old.retention(), old.families(),
                old.tokens(), old.tableEpoch(), old.commitId(), old.pastOrders(), old.formerRanges(), old.rounds()));
        leaders.tableChanged(table);
    }

    private void pass(Duration time) {
        nanos += time.toNanos();
    }

    private boolean isLeaderNamed() {
        KafkaRequest question = former.started.get(0);
        CompletableFuture<?> found = leaders.findFor(question);
        for (int i = 0; i < 30; i++) {
            former.pass(Duration.ofMillis(10));
        }
        found.join();
        return question.leaders().withheld().isEmpty();
    }

    private void deliver(Address to, Message message) {
        if (message instanceof Directory.ReadEnds question) {
            leaders.receive(to, new Directory.Ends(question.id(), List.of(newOwnersAnswer)));
        } else if (!isFormerOwnerSilent) {
            leaders.receive(to, (Directory) message);
        }
    }
}
