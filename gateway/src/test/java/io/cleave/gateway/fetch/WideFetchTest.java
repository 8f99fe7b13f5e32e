package io.cleave.gateway.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.Clock;
import io.cleave.core.ring.PartitionRef;
import io.cleave.server.kafka.fetch.FetchMessages;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.wire.ClientEnd;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.message.FetchResponseData.PartitionData;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;

/** Fetches that together name more partitions than a gateway has memory for. */
class WideFetchTest implements Clock {
    private static final short VERSION = 12;
    private static final int LIMIT = 1000;

    private final FetchMemory memory = new FetchMemory(new Limits(1, 100, 1 << 20, 1 << 20, 1000, LIMIT));
    private long nanos;

    @Test
    void openFetchesFollowLittleMoreThanSessionsMay() {
        int followed = 0;
        for (int i = 0; i < 10; i++) {
            followed += new Reader(memory).fetch(partitions(0, LIMIT)).size();
        }

        assertThat(followed).isBetween(LIMIT, LIMIT * 5 / 4);
    }

    @Test
    void aSmallHeapHoldsFewerTopicsAndStillFewerWithLongNames() {
        FetchMemory small = new FetchMemory(Limits.SMALL, 256 << 20);
        assertThat(topicsThatFit(small, "t")).isBetween(130_000, 140_000);

        small = new FetchMemory(Limits.SMALL, 256 << 20);
        assertThat(topicsThatFit(small, "t".repeat(240))).isBetween(80_000, 90_000);
    }

    private int topicsThatFit(FetchMemory share, String prefix) {
        Subscription subscription = new Subscription(new HeldPolls(), this, share);
        while (share.hasRoomForTopics()) {
            subscription.follow(
                    PartitionRef.named(prefix + subscription.cursors().size()), 0, 1);
        }
        return subscription.cursors().size();
    }

    @Test
    void oneTokenLeavesAnotherSomeRoom() {
        for (int i = 0; i < 10; i++) {
            new Reader(memory).fetch(partitions(0, LIMIT));
        }

        assertThat(new Reader(memory.newShare()).fetch(partitions(0, 20))).hasSize(20);
    }

    @Test
    void aFetchThatDoesNotFitIsAnsweredAboutAllAndInTimeAsksAboutAll() {
        new Reader(memory).fetch(partitions(0, LIMIT));
        Reader reader = new Reader(memory);
        Set<Integer> asked = new HashSet<>();

        for (int i = 0; i < 1000 && asked.size() < 100; i++) {
            Set<Integer> followed = reader.fetch(partitions(0, 100).setSessionEpoch(0));
            asked.addAll(followed);
            FetchResponseData response = reader.response().orElseThrow();
            assertThat(response.sessionId()).isZero();
            assertThat(response.responses().get(0).partitions())
                    .hasSize(100)
                    .allMatch(partition -> Errors.forCode(partition.errorCode())
                            == (followed.contains(partition.partitionIndex())
                                    ? Errors.NONE
                                    : Errors.UNKNOWN_LEADER_EPOCH))
                    .allMatch(partition ->
                            partition.highWatermark() == (followed.contains(partition.partitionIndex()) ? 0 : -1));
        }

        assertThat(asked).hasSize(100);
    }

    @Test
    void aSessionThatWouldOutgrowTheMemoryEnds() {
        Reader reader = new Reader(memory);
        reader.fetch(partitions(0, LIMIT).setSessionEpoch(0));
        int id = reader.response().orElseThrow().sessionId();

        reader.fetch(partitions(LIMIT, LIMIT).setSessionId(id).setSessionEpoch(1));

        assertThat(reader.response().orElseThrow().errorCode()).isEqualTo(Errors.FETCH_SESSION_ID_NOT_FOUND.code());
        assertThat(new Reader(memory).fetch(partitions(0, LIMIT))).hasSize(LIMIT);
    }

    @Test
    void aFetchOfMoreThanAllSessionsMayHaveIsNotBegun() {
        Reader reader = new Reader(memory);

        assertThat(reader.fetch(partitions(0, LIMIT + 1))).isEmpty();
        assertThat(reader.response()).isEmpty();
    }

    @Test
    void aReaderThatDropsMostOfItsPartitionsStartsAfreshAtTheOwners() {
        Subscription subscription = new Subscription(new HeldPolls(), this, memory);
        IntStream.range(0, LIMIT).forEach(index -> subscription.follow(PartitionRef.named("t", index), 0, 1));
        for (OwnerSession session : subscription.sessions()) {
            session.nextRequest(0, 1, 1);
            session.accepted(new FetchResponseData().setSessionId(1));
        }

        subscription.keepOnly(Set.of(PartitionRef.named("t", 7)));

        FetchRequestData next = subscription.sessions().iterator().next().nextRequest(0, 1, 1);
        assertThat(next.forgottenTopicsData()).isEmpty();
        assertThat(FetchMessages.partitionCount(next)).isEqualTo(1);
    }

    private static FetchRequestData partitions(int first, int count) {
        List<FetchPartition> partitions = IntStream.range(first, first + count)
                .mapToObj(index -> new FetchPartition().setPartition(index % 1000))
                .toList();
        return new FetchRequestData()
                .setMinBytes(1)
                .setMaxWaitMs(500)
                .setTopics(List.of(new FetchTopic().setTopic("t" + first).setPartitions(partitions)));
    }

    private final class Reader {
        private final HeldPolls polls = new HeldPolls();
        private final ClientEnd end = new ClientEnd(this::handle);
        private final FetchRouter router;

        Reader(FetchMemory share) {
            router = new FetchRouter(polls, WideFetchTest.this, share, end.budgets.responses(), Runnable::run);
        }

        private void handle(KafkaRequest request) {
            router.handle(request);
        }

        /** Returns the partitions that the owners are asked about. They answer that they have no news. */
        Set<Integer> fetch(FetchRequestData request) {
            end.send(request, VERSION);
            router.poll();
            Set<Integer> asked = new HashSet<>();
            for (int node = 0; node < 2; node++) {
                if (polls.isOpen(node)) {
                    HeldPolls.Poll poll = polls.take(node);
                    FetchResponseData ends = new FetchResponseData();
                    FetchMessages.forEachAsked(poll.request(), (partition, place) -> {
                        asked.add(partition.index());
                        FetchMessages.add(ends, partition, new PartitionData().setPartitionIndex(partition.index()));
                    });
                    poll.reply().answered(ends);
                }
            }
            return asked;
        }

        Optional<FetchResponseData> response() {
            nanos += Duration.ofSeconds(2).toNanos();
            router.poll();
            return end.receive(new FetchResponseData(), VERSION);
        }
    }

    @Override
    public long nanos() {
        return nanos;
    }

    @Override
    public long wallMillis() {
        return 0;
    }
}
