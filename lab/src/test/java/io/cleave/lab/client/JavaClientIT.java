package io.cleave.lab.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.cleave.client.CleaveClient;
import io.cleave.client.CleaveException;
import io.cleave.client.Position;
import io.cleave.client.RecordHandler;
import io.cleave.client.StalePositionException;
import io.cleave.client.Tail;
import io.cleave.client.TopicRecord;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.lab.cluster.ClusterSpec;
import io.cleave.lab.cluster.LocalCluster;
import io.cleave.lab.cluster.ServerProcess;
import io.cleave.server.admin.api.AdminException;
import io.cleave.server.admin.api.PartitionView;
import io.cleave.server.admin.api.SplitOrder;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The Java client against real processes: exactly once and in order, for writers and readers, whatever the owner does.
 */
@Timeout(180)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class JavaClientIT {
    private final LocalCluster cluster;
    private final CleaveClient client;

    JavaClientIT(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        cluster = LocalCluster.start(folder, ClusterSpec.ofNodes(4).withMachines(4));
        client = CleaveClient.connect(cluster.bootstrapServers());
    }

    @BeforeEach
    void awaitServing() {
        cluster.awaitServing();
    }

    @AfterEach
    void nothingCrashed() {
        assertThat(cluster.processes()).noneMatch(ServerProcess::hasCrashed);
    }

    @AfterAll
    void stop() {
        client.close();
        cluster.close();
    }

    private CheckedWriter writer(String prefix) {
        CheckedWriter writer = new CheckedWriter(
                client, IntStream.range(0, 2000).mapToObj(i -> prefix + "-" + i).toList());
        writer.awaitProgress();
        return writer;
    }

    private int ownerOf(String topic) {
        return client.ring().routeOf(TopicNames.hash(topic)).node();
    }

    private String partitionOf(String topic) {
        return cluster.admin().partitions().stream()
                .filter(partition -> HashRange.parse(partition.last()) >= TopicNames.hash(topic))
                .map(PartitionView::id)
                .findFirst()
                .orElseThrow()
                .toString();
    }

    /**
     * A partition that the coordinator is moving, to even out the nodes after another test, can't be split just then.
     */
    private long startSplitOf(String topic) {
        return Awaitility.await()
                .atMost(Duration.ofSeconds(60))
                .ignoreException(AdminException.class)
                .until(() -> cluster.admin().startSplit(SplitOrder.of(partitionOf(topic), 2, 0)), Objects::nonNull)
                .id();
    }

    @Test
    void aTopicIsCreatedWrittenReadDeletedAndWrittenAgain() throws Exception {
        byte[] largest = new byte[CleaveClient.MAX_VALUE_BYTES];
        new Random(1).nextBytes(largest);
        assertThat(client.endOffset("life").get()).isZero();
        assertThat(client.read("life", 0).get()).isEmpty();
        assertThat(client.create("life").get()).isTrue();
        assertThat(client.create("life").get()).isFalse();

        assertThat(client.append("life", new byte[0]).get()).isZero();
        assertThat(client.append("life", largest).get()).isOne();
        assertThat(client.read("life", 1).get())
                .singleElement()
                .extracting(TopicRecord::value)
                .isEqualTo(largest);
        assertThat(client.read("life", 2).get()).isEmpty();
        assertThatThrownBy(() -> client.read("life", 3).get()).hasCauseInstanceOf(CleaveException.class);

        assertThat(client.delete("life").get()).isTrue();
        assertThat(client.delete("life").get()).isFalse();
        assertThat(client.append("life", new byte[1]).get()).isZero();
    }

    @Test
    void aPositionIsGoodOnlyForTheTopicThatItCameFrom() throws Exception {
        assertThat(client.endPosition("again").get()).isEqualTo(new Position("again", 0, 0, 0));
        client.append("again", new byte[1]).get();
        Position next = client.read("again", 0).get().get(0).next();
        assertThat(client.endPosition("again").get()).isEqualTo(next);
        client.append("again", new byte[2]).get();
        assertThat(client.read(next).get()).extracting(TopicRecord::offset).containsExactly(1L);

        client.delete("again").get();
        for (int i = 0; i < 3; i++) {
            client.append("again", new byte[3]).get();
        }

        assertThatThrownBy(() -> client.read(next).get()).hasCauseInstanceOf(StalePositionException.class);
        CompletableFuture<Object> first = new CompletableFuture<>();
        try (Tail tail = client.tail(new RecordHandler() {
            @Override
            public void onRecord(TopicRecord record) {
                first.complete(record);
            }

            @Override
            public void onFailure(String topic, CleaveException failure) {
                first.complete(failure);
            }
        })) {
            tail.follow(next);
            assertThat(first).succeedsWithin(Duration.ofSeconds(60)).isInstanceOf(StalePositionException.class);
        }
    }

    @Test
    void throughSplits() throws Exception {
        try (CheckedWriter writer = writer("split")) {
            for (int i = 0; i < 3; i++) {
                long split = startSplitOf("split-" + i);
                Awaitility.await()
                        .atMost(Duration.ofSeconds(60))
                        .until(() -> cluster.admin().split(split).phase() == Phase.DONE);
                writer.awaitProgress();
            }
            writer.finishAndCheck();
        }
    }

    @Test
    void throughAKilledOwner() throws Exception {
        try (CheckedWriter writer = writer("killed")) {
            ServerProcess owner = cluster.node(ownerOf("killed-0"));
            owner.kill();
            try {
                writer.awaitProgress();
                writer.finishAndCheck();
            } finally {
                owner.start();
            }
        }
    }

    @Test
    void throughAFrozenOwnerThatWakesAfterItsHeirHasServed() throws Exception {
        try (CheckedWriter writer = writer("frozen")) {
            int owner = ownerOf("frozen-0");
            cluster.node(owner).pause();
            try {
                client.endOffset("frozen-0").get();
                writer.awaitProgress();
                assertThat(ownerOf("frozen-0")).isNotEqualTo(owner);
            } finally {
                cluster.node(owner).resume();
            }
            writer.awaitProgress();
            writer.finishAndCheck();
        }
    }

    @Test
    void throughARestartOfEverything() throws Exception {
        try (CheckedWriter writer = writer("restart")) {
            cluster.processes().forEach(ServerProcess::kill);
            cluster.processes().forEach(ServerProcess::start);
            writer.awaitProgress();
            writer.finishAndCheck();
        }
    }
}
