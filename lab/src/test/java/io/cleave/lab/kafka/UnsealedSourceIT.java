package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.sendLate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.table.Phase;
import io.cleave.server.admin.api.SplitOrder;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.message.FindCoordinatorResponseData;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Between a cutover and the seal, clients are sent to the destination while the source still has the group. */
@Timeout(180)
class UnsealedSourceIT {
    /** The topic stays with the third node, where the source can look it up. */
    private static final String TOPIC = IntStream.iterate(0, i -> i + 1)
            .mapToObj(i -> "unsealed-" + i)
            .filter(name -> HashRange.evenShare(1, 3).contains(TopicNames.hash(name))
                    && HashRange.evenShare(0, 3).contains(GroupIds.hash(name + "-readers")))
            .findFirst()
            .orElseThrow();

    private static final String GROUP = TOPIC + "-readers";

    @Test
    void whatTheSourceConfirmsIsNotUndoneByWhatWasSentToTheDestinationBefore(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Stock stock = Stock.start(folder);
                Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3), new NewTopic(besideTheGroup(), 1, (short) 3)))
                    .all()
                    .get();
            List<Address> nodes = stock.cluster().kafkaAddresses();
            int source = stock.ownerOf(besideTheGroup());
            int destination = 3 - source - stock.ownerOf(TOPIC);
            try (RawClient old = connect(nodes.get(destination))) {
                long move = moveUpToCutover(stock, destination);
                Errors repeat;
                stock.cluster().node(destination).freeze();
                try {
                    stock.cluster().admin().hold(move, false);
                    // It stands for a commit's timeout at the destination. An older table then names the source.
                    Thread.sleep(2000);
                    assumeTrue(
                            coordinatorAt(nodes.get(source)) == destination,
                            "the coordinator noticed the silence before it cut over");
                    repeat = commit(nodes.get(source), 100);
                } finally {
                    stock.cluster().node(destination).resume();
                }
                await().atMost(Stock.TIMEOUT)
                        .until(() -> stock.cluster().admin().split(move).phase() == Phase.DONE);
                if (repeat != Errors.NONE) {
                    assertThat(commit(nodes.get(destination), 100)).isEqualTo(Errors.NONE);
                }

                sendLate(old, Changes.commit(TOPIC, 20));
            }
            var offsets = admin.listConsumerGroupOffsets(GROUP).partitionsToOffsetAndMetadata();
            assertThat(offsets.get().values())
                    .singleElement()
                    .satisfies(stored -> assertThat(stored.offset()).isEqualTo(100));
        }
    }

    private static String besideTheGroup() {
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "any-" + i)
                .filter(name -> HashRange.evenShare(0, 3).contains(TopicNames.hash(name)))
                .findFirst()
                .orElseThrow();
    }

    private static long moveUpToCutover(Stock stock, int destination) throws InterruptedException {
        String partition = Long.toString(
                stock.cluster().admin().locate(besideTheGroup()).partition().id());
        var order = new SplitOrder(partition, null, null, null, null, null, List.of(destination), 0, true, null, false);
        long move = stock.cluster().admin().startMove(order).id();
        await().atMost(Stock.TIMEOUT)
                .until(() -> stock.cluster().admin().split(move).progress() >= 1);
        // The destination reports a little later that it has caught up.
        Thread.sleep(1000);
        return move;
    }

    private static int coordinatorAt(Address node) throws IOException {
        try (RawClient client = connect(node)) {
            return client.call(new FindCoordinatorRequestData().setKey(GROUP), new FindCoordinatorResponseData(), 3)
                    .nodeId();
        }
    }

    /** Every client repeats a commit whose topic couldn't be looked up in time. */
    private static Errors commit(Address node, int offset) throws IOException {
        try (RawClient client = connect(node)) {
            Errors error;
            do {
                var answer = (OffsetCommitResponseData) call(client, Changes.commit(TOPIC, offset));
                error = Errors.forCode(
                        answer.topics().get(0).partitions().get(0).errorCode());
            } while (error == Errors.COORDINATOR_LOAD_IN_PROGRESS);
            return error;
        }
    }
}
