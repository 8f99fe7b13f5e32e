package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.knownbugs.KnownBug;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Snapshot;
import io.cleave.core.table.Table;
import io.cleave.core.table.Tenure;
import io.cleave.server.kafka.moves.NewLeaders;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataRequestData.MetadataRequestTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A real former owner, which is stopping, with a librdkafka producer's connection. All its topics move to node 1, which the test plays. */
class NewLeadersTest {
    private static final Address THERE = new Address("there", 1);
    private static final Incarnation FORMER = new Incarnation(0, 2);
    private static final Incarnation NEW = new Incarnation(1, 3);

    private final LoneNode former = new LoneNode();
    private final StockCalls producer = new StockCalls(former);
    private Table table = LoneNode.TABLE;
    private long nanos;
    private boolean keepsARange;
    private boolean isFormerOwnerSilent;
    private boolean isFormerOwnerDead;
    private final NewLeaders leaders = new NewLeaders(
            this::deliver,
            () -> table,
            node -> CompletableFuture.completedFuture(!isFormerOwnerDead),
            () -> nanos,
            () -> Duration.ofMinutes(isFormerOwnerSilent ? 0 : 1));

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

    /** The one connection stands for all of a host's producers that have the default id. */
    @Test
    void othersRefusalsDoNotHoldAProducerUpForLong_butItsNextTopicWaitsAfresh() {
        KafkaRequest first = questionAbout("first");
        KafkaRequest firstAgain = questionAbout("first");
        KafkaRequest other = questionAbout("other");
        move(true);
        former.closeItsLog();
        append();
        for (int i = 0; i < 2; i++) {
            append();
            assertThat(isLeaderNamed(first)).isFalse();
            pass(Duration.ofSeconds(5));
        }

        append();
        assertThat(isLeaderNamed(firstAgain)).isTrue();
        append();
        assertThat(isLeaderNamed(other)).isFalse();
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
    void aFormerOwnerThatPassesBatchesOnIsNotWaitedFor() {
        keepsARange = true;
        move(true);
        isFormerOwnerSilent = true;

        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void aSilentFormerOwnerThatNobodyEvictsDoesNotStopThePartitionForGood() {
        move(true);
        isFormerOwnerSilent = true;
        assertThat(isLeaderNamed()).isFalse();

        pass(Duration.ofSeconds(3));
        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void aDeadOwnersHeirIsNamedAtOnce() {
        append();
        isFormerOwnerSilent = true;
        isFormerOwnerDead = true;
        move(false);

        assertThat(isLeaderNamed()).isTrue();
    }

    @Test
    void noLeaderIsNamedWhileAFrozenOwnerHasABatch() {
        append();
        former.started.get(0).connection.inbox().hold();
        isFormerOwnerSilent = true;
        move(false);
        pass(Duration.ofSeconds(9));
        assertThat(isLeaderNamed()).isFalse();

        pass(Duration.ofSeconds(20));
        boolean isNamed = isLeaderNamed();

        KnownBug.stillShows(
                "plain-producers-reorder-in-moves", () -> assertThat(isNamed).isFalse());
    }

    private Errors append() {
        return Errors.forCode(
                producer.produce(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[1])))
                        .errorCode());
    }

    private void move(boolean isFormerOwnerLive) {
        Snapshot old = table.snapshot();
        table = new Table(new Snapshot(
                old.clusterId(),
                old.logEngine(),
                3,
                3,
                old.leader(),
                List.of(
                        new Member(LoneNode.INFO, 0, FORMER, isFormerOwnerLive, false),
                        new Member(new NodeInfo(1, "", THERE, THERE, THERE), 0, NEW, true, false)),
                old.evicted(),
                List.of(
                        new Partition(0, HashRange.evenShare(0, 2), NEW, 3, List.of(new Tenure(FORMER, 2))),
                        new Partition(1, HashRange.evenShare(1, 2), keepsARange ? FORMER : NEW, 3, List.of())),
                old.splits(),
                old.nextId(),
                old.seededPartitions(),
                old.policy(),
                old.formatLevel(),
                old.retention(),
                old.families(),
                old.tokens(),
                old.tableEpoch(),
                old.commitId(),
                old.pastOrders(),
                old.formerRanges(),
                old.rounds()));
        leaders.tableChanged(table);
    }

    private void pass(Duration time) {
        nanos += time.toNanos();
    }

    private KafkaRequest questionAbout(String topic) {
        var asked = new MetadataRequestData().setTopics(List.of(new MetadataRequestTopic().setName(topic)));
        producer.call(asked.setAllowAutoTopicCreation(false), 4);
        return former.started.get(former.started.size() - 1);
    }

    private boolean isLeaderNamed() {
        return isLeaderNamed(former.started.get(0));
    }

    private boolean isLeaderNamed(KafkaRequest question) {
        CompletableFuture<?> found = leaders.findFor(question);
        for (int i = 0; i < 30; i++) {
            former.pass(Duration.ofMillis(10));
        }
        found.join();
        return question.leaders().withheld().isEmpty();
    }

    private void deliver(Address to, Message message) {
        if (!isFormerOwnerSilent) {
            leaders.receive(to, (Directory) message);
        }
    }
}
