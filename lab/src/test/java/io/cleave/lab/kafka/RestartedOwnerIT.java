package io.cleave.lab.kafka;

import static io.cleave.lab.kafka.Calls.ask;
import static io.cleave.lab.kafka.Calls.call;
import static io.cleave.lab.kafka.Calls.connect;
import static io.cleave.lab.kafka.Calls.sendLate;
import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.ring.Address;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.TopicNames;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A client's routes are from before a node's restart, so it times out there and goes on at the owner. */
@Timeout(180)
class RestartedOwnerIT {
    private static final String TOPIC = topicWithItsGroupIn(0);
    private static final String OTHER = topicWithItsGroupIn(1);

    @Test
    void changesThatWereSentWhileTheGroupWasAwayUndoNothingOnceItIsBack(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) throws Exception {
        try (Stock stock = Stock.start(folder);
                Admin admin = stock.admin()) {
            admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 3))).all().get();
            int first = stock.ownerOf(TOPIC);
            int second = (first + 1) % 3;
            List<Address> nodes = stock.cluster().kafkaAddresses();
            stock.moveTo(TOPIC, second);
            stock.cluster().node(first).stop();
            stock.cluster().node(first).start();
            stock.cluster().awaitServing();
            // The first partition after a restart voids every older connection anyway.
            if (stock.ownerOf(OTHER) != first) {
                stock.moveTo(OTHER, first);
            }
            try (RawClient committer = connect(nodes.get(first));
                    RawClient trimmer = connect(nodes.get(first));
                    var producer = stock.producer(Map.of())) {
                commit(nodes.get(second), 100);
                ask(nodes.get(second), LateCreationIT.deletionOfAllRecords(TOPIC));
                producer.send(new ProducerRecord<>(TOPIC, "new")).get();
                stock.moveTo(TOPIC, first);

                sendLate(committer, Changes.commit(TOPIC, 20));
                sendLate(trimmer, LateCreationIT.deletionOfAllRecords(TOPIC));
                assertThat(List.of(committed(admin), start(admin))).containsExactly(100L, 0L);
            }
            commit(nodes.get(first), 110);
        }
    }

    /** Every client repeats a commit whose topic couldn't be looked up in time. */
    private static void commit(Address node, int offset) throws IOException {
        try (RawClient client = connect(node)) {
            Errors error;
            do {
                var answer = (OffsetCommitResponseData) call(client, Changes.commit(TOPIC, offset));
                error = Errors.forCode(
                        answer.topics().get(0).partitions().get(0).errorCode());
            } while (error == Errors.COORDINATOR_LOAD_IN_PROGRESS);
            assertThat(error).isEqualTo(Errors.NONE);
        }
    }

    private static String topicWithItsGroupIn(int partition) {
        HashRange range = HashRange.evenShare(partition, 3);
        return IntStream.iterate(0, i -> i + 1)
                .mapToObj(i -> "restarted-" + i)
                .filter(name ->
                        range.contains(TopicNames.hash(name)) && range.contains(GroupIds.hash(name + "-readers")))
                .findFirst()
                .orElseThrow();
    }

    private static long committed(Admin admin) throws Exception {
        var offsets = admin.listConsumerGroupOffsets(TOPIC + "-readers").partitionsToOffsetAndMetadata();
        return offsets.get().values().iterator().next().offset();
    }

    private static long start(Admin admin) throws Exception {
        var first = Stock.partition(TOPIC);
        return admin.listOffsets(Map.of(first, OffsetSpec.earliest()))
                .partitionResult(first)
                .get()
                .offset();
    }
}
