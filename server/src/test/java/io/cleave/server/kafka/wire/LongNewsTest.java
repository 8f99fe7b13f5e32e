package io.cleave.server.kafka.wire;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.order.Precedence;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestPartition;
import org.apache.kafka.common.message.OffsetCommitRequestData.OffsetCommitRequestTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A commit through a gateway is answered before the other nodes have heard of it. */
class LongNewsTest {
    private final Queue<CompletableFuture<Boolean>> untold = new ArrayDeque<>();
    private final Precedence node = new Precedence(news -> {
        CompletableFuture<Boolean> told = new CompletableFuture<>();
        untold.add(told);
        return told;
    });
    private final Asker gateway = Asker.throughGateway(node, 1, 0);
    private final MemoryPool entries = gateway.budgets.entries();

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void itCountsAgainstItsTokenUntilItIsToldOrGivenUp(boolean isHeard) {
        gateway.isServed(wideCommit());
        assertThat(entries.used()).isPositive();

        while (!untold.isEmpty()) {
            untold.remove().complete(isHeard);
        }
        assertThat(entries.used()).isZero();
    }

    @Test
    void withoutRoomForItNothingIsToldOrChanged() {
        entries.charge(entries.left());

        gateway.send(wideCommit());

        assertThat(untold).isEmpty();
        assertThat(gateway.last().hasLostItsClient()).isTrue();
    }

    private static OffsetCommitRequestData wideCommit() {
        var partitions = IntStream.range(0, 10_000)
                .mapToObj(index -> new OffsetCommitRequestPartition().setPartitionIndex(index))
                .toList();
        return new OffsetCommitRequestData()
                .setGroupId("g")
                .setTopics(List.of(new OffsetCommitRequestTopic().setName("t").setPartitions(partitions)));
    }
}
