package io.cleave.client.internal.read;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.client.CleaveException;
import io.cleave.client.ClientListener;
import io.cleave.client.Position;
import io.cleave.client.RecordHandler;
import io.cleave.client.StalePositionException;
import io.cleave.client.TopicRecord;
import io.cleave.client.model.ModelCluster;
import io.cleave.client.model.ModelNetwork;
import io.cleave.core.ring.PartitionRef;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadersTest implements RecordHandler {
    private static final int SEEDS = 100;
    private static final Duration TIMEOUT = Duration.ofSeconds(30);
    private static final List<String> TOPICS = List.of("a", "b", "c", "d", "topic-5");

    private final Map<String, List<String>> seen = new HashMap<>();
    private final List<String> failed = new ArrayList<>();
    private ModelCluster cluster = new ModelCluster();

    @Override
    public void onRecord(TopicRecord record) {
        seen.computeIfAbsent(record.topic(), topic -> new ArrayList<>())
                .add(new String(record.value(), StandardCharsets.UTF_8));
    }

    @Override
    public void onFailure(String topic, CleaveException failure) {
        failed.add(topic);
    }

    private ModelNetwork tail() {
        return new ModelNetwork(cluster, transport -> new Tailer(transport, cluster, ClientListener.NONE, this));
    }

    private ModelNetwork bulk() {
        return new ModelNetwork(
                cluster,
                transport -> new BulkReads(
                        new TopicRequests<>(transport, cluster, new Fetches(ClientListener.NONE), TIMEOUT)));
    }

    private void write(String topic, int count) {
        List<String> values = cluster.topic(topic).values();
        IntStream.range(0, count).forEach(i -> values.add(topic + values.size()));
    }

    private void stir(ModelNetwork network, RandomGenerator random, boolean writing) {
        for (int step = 0; step < 1000; step++) {
            String topic = TOPICS.get(random.nextInt(TOPICS.size()));
            int draw = random.nextInt(100);
            if (draw < 3) {
                cluster.move(topic, random.nextInt(ModelCluster.NODES));
            } else if (draw < 4) {
                cluster.forgetSessions();
            } else if (draw < 15 && writing) {
                write(topic, 1);
            } else {
                network.misbehave(random);
            }
        }
        network.heal();
    }

    private void assertSawEverything(int seed) {
        for (String topic : TOPICS) {
            assertThat(seen.getOrDefault(topic, List.of()))
                    .as("seed %d", seed)
                    .isEqualTo(cluster.topic(topic).values());
        }
        assertThat(failed).isEmpty();
        seen.clear();
        cluster = new ModelCluster();
    }

    @Test
    void aTailSeesEachRecordOnceWhateverMovesOrIsLost() {
        for (int seed = 0; seed < SEEDS; seed++) {
            ModelNetwork network = tail();
            TOPICS.forEach(topic -> network.activity(Tailer.class).follow(PartitionRef.named(topic), 0));
            stir(network, new SplittableRandom(seed), true);
            assertSawEverything(seed);
        }
    }

    @Test
    void aBulkReadSeesEachRecordOnceWhateverMovesOrIsLost() {
        for (int seed = 0; seed < SEEDS; seed++) {
            TOPICS.subList(1, TOPICS.size()).forEach(topic -> write(topic, 150));
            ModelNetwork network = bulk();
            CompletableFuture<Void> done = new CompletableFuture<>();
            network.activity(BulkReads.class)
                    .add(TOPICS.stream().map(PartitionRef::named).iterator(), this, done);
            stir(network, new SplittableRandom(seed), false);
            assertThat(done).isCompleted();
            assertSawEverything(seed);
        }
    }

    @Test
    void aTailFollowsMoreTopicsThanOneRequestCanName() {
        ModelNetwork network = tail();
        List<String> topics =
                IntStream.range(0, 36_000).mapToObj(i -> i + "t".repeat(230)).toList();
        topics.forEach(topic -> network.activity(Tailer.class).follow(PartitionRef.named(topic), 0));
        for (int round = 1; round <= 2; round++) {
            topics.forEach(topic -> write(topic, 1));
            cluster.forgetSessions();
            for (int poll = 0; poll < 7; poll++) {
                cluster.pass(Duration.ofSeconds(1));
                network.activity(Tailer.class).poll();
                network.roundTrip(0);
            }

            assertThat(seen.values().stream().mapToInt(List::size).sum()).isEqualTo(round * topics.size());
        }
    }

    @Test
    void aTailDropsADeletedTopicAndKeepsTheRest() {
        ModelNetwork network = tail();
        write("a", 3);
        network.activity(Tailer.class).follow(PartitionRef.named("a"), 1);
        network.activity(Tailer.class).follow(PartitionRef.named("b"), 0);
        network.heal();

        cluster.delete("a");
        write("b", 1);
        network.heal();

        assertThat(failed).containsExactly("a");
        assertThat(seen).isEqualTo(Map.of("a", List.of("a1", "a2"), "b", List.of("b0")));
    }

    @Test
    void aTailFailsIfItsTopicWasDeletedAndHasGrownPastItsOffset() {
        ModelNetwork network = tail();
        write("a", 2);
        network.activity(Tailer.class).follow(PartitionRef.named("a"), 0);
        network.heal();

        cluster.delete("a");
        write("a", 5);
        network.heal();

        assertThat(seen).isEqualTo(Map.of("a", List.of("a0", "a1")));
        assertThat(failed).containsExactly("a");
    }

    @Test
    void aPositionFromADeletedTopicIsStaleWhereverTheNewOneStarts() {
        write("a", 3);
        Position next = read(PartitionRef.named("a"), 0).join().get(2).next();
        cluster.delete("a");
        write("a", 8);
        cluster.topic("a").deleteBefore(5);

        assertThat(read(PartitionRef.named("a").inLife(next.life()), next.offset()))
                .failsWithin(Duration.ZERO)
                .withThrowableThat()
                .withCauseInstanceOf(StalePositionException.class);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 8})
    void aReaderThatOnlyLearnedADeletedTopicsStartGetsTheNewOnesFirstRecords(int newRecords) {
        write("a", 6);
        cluster.topic("a").deleteBefore(5);
        ModelNetwork network = bulk();
        Page page = new Page(PartitionRef.named("a"), ReadCursor.EARLIEST);
        network.activity(BulkReads.class).add(page);
        for (int trips = 0; page.offset == 0 && trips < 10; trips++) {
            network.activity(BulkReads.class).poll();
            network.roundTrip(0);
        }
        assertThat(page.offset).isEqualTo(5);

        cluster.delete("a");
        write("a", newRecords);
        network.heal();

        assertThat(page.result().join().get(0).offset()).isZero();
    }

    @Test
    void aBulkReadFailsIfItsHandlerThrowsAnError() {
        write("a", 1);
        ModelNetwork network = bulk();
        CompletableFuture<Void> done = new CompletableFuture<>();
        RecordHandler throwing = record -> {
            throw new AssertionError("the handler's");
        };
        network.activity(BulkReads.class).add(List.of(PartitionRef.named("a")).iterator(), throwing, done);
        network.heal();

        assertThat(done).isCompletedExceptionally();
    }

    @Test
    void aNewTailFailsIfItsPositionIsFromADeletedTopic() {
        write("a", 2);
        Position next = read(PartitionRef.named("a"), 0).join().get(1).next();
        cluster.delete("a");
        write("a", 5);
        ModelNetwork network = tail();
        network.activity(Tailer.class).follow(PartitionRef.named("a").inLife(next.life()), next.offset());
        network.heal();

        assertThat(failed).containsExactly("a");
        assertThat(seen).isEmpty();
    }

    @Test
    void aPositionServesUntilItsTopicIsDeleted_whateverLengthTheNextOneHas() {
        write("a", 2);
        Position next = read(PartitionRef.named("a"), 0).join().get(1).next();
        PartitionRef place = PartitionRef.named("a").inLife(next.life());
        write("a", 1);
        assertThat(read(place, next.offset()).join())
                .extracting(TopicRecord::offset)
                .containsExactly(2L);

        for (int length : List.of(0, 1, 5)) {
            cluster.delete("a");
            write("a", length);

            assertThat(read(place, next.offset()))
                    .failsWithin(Duration.ZERO)
                    .withThrowableThat()
                    .withCauseInstanceOf(StalePositionException.class);
        }
        assertThat(read(place, 0).join())
                .as("nothing is skipped from the start")
                .isNotEmpty()
                .allSatisfy(record -> assertThat(record.life()).isPositive().isNotEqualTo(next.life()));
    }

    private CompletableFuture<List<TopicRecord>> read(PartitionRef partition, long offset) {
        ModelNetwork network = bulk();
        Page page = new Page(partition, offset);
        network.activity(BulkReads.class).add(page);
        network.heal();
        return page.result();
    }

    @Test
    void anIllegalNameEndsABulkRead() {
        ModelNetwork network = bulk();
        CompletableFuture<Void> done = new CompletableFuture<>();
        network.activity(BulkReads.class)
                .add(Stream.of("a", "not legal").map(PartitionRef::named).iterator(), this, done);

        network.heal();

        assertThat(done).isCompletedExceptionally();
    }

    @Test
    void aBulkReadMayOutlastTheTimeoutWhileItsNodesAnswer() {
        ModelNetwork network = bulk();
        CompletableFuture<Void> done = readManyTopics(network);

        int rounds = 0;
        for (; rounds < 100 && !done.isDone(); rounds++) {
            cluster.pass(TIMEOUT.dividedBy(16));
            network.roundTrip(0);
        }

        assertThat(rounds).as("sixteenths of the timeout that it took").isGreaterThan(32);
        assertThat(failed).isEmpty();
        assertThat(done).isCompleted();
    }

    @Test
    void aBulkReadFailsOnceItsNodesHaveStoppedAnswering() {
        ModelNetwork network = bulk();
        CompletableFuture<Void> done = readManyTopics(network);
        network.roundTrip(0);

        for (int round = 0; round < 32; round++) {
            cluster.pass(TIMEOUT.dividedBy(16));
            network.activity(BulkReads.class).poll();
        }

        assertThat(done).isCompletedExceptionally();
    }

    @Test
    void aReadForWhichABulkReadLeftNoRoomComesFirstInTheNextRequest() {
        Page page = readBehindABulkRead(1, 3);

        assertThat(page.result()).isCompleted();
    }

    @Test
    void aReadThatNeverFindsRoomTimesOut() {
        Page page = readBehindABulkRead(0, 20);

        assertThat(page.result()).isCompletedExceptionally();
    }

    /** Each answer has room only for the records of the request's first few topics, and takes a sixteenth of the timeout. */
    private Page readBehindABulkRead(int topicsWithRoom, int answers) {
        Fetches whole = new Fetches(ClientListener.NONE);
        List<String> withRoom = new ArrayList<>();
        TopicRequestKind<ReadCursor> cramped = new TopicRequestKind<>() {
            @Override
            ApiMessage request(List<ReadCursor> cursors) {
                withRoom.clear();
                cursors.stream().limit(topicsWithRoom).forEach(cursor -> withRoom.add(cursor.partition.topic()));
                return whole.request(cursors);
            }

            @Override
            Function<ReadCursor, TopicRequest.Next> outcomes(ApiMessage response, int node, long askedAtNanos) {
                ((FetchResponseData) response)
                        .responses().stream()
                                .filter(topic -> !withRoom.contains(topic.topic()))
                                .forEach(topic -> topic.partitions().get(0).setRecords(MemoryRecords.EMPTY));
                return whole.outcomes(response, node, askedAtNanos);
            }
        };
        ModelNetwork network = new ModelNetwork(
                cluster, transport -> new BulkReads(new TopicRequests<>(transport, cluster, cramped, TIMEOUT)));
        cluster.move("a", 0);
        cluster.move("b", 0);
        network.learn(cluster.ring());
        write("a", 10_000);
        write("b", 1);
        BulkReads reads = network.activity(BulkReads.class);
        Page page = new Page(PartitionRef.named("b"), 0);
        // A job's names are drawn just before a request is sent, so this queues the read right behind the job's topic.
        Iterator<PartitionRef> names = List.of(PartitionRef.named("a")).iterator();
        reads.add(
                new Iterator<>() {
                    @Override
                    public boolean hasNext() {
                        if (!names.hasNext()) {
                            reads.add(page);
                        }
                        return names.hasNext();
                    }

                    @Override
                    public PartitionRef next() {
                        return names.next();
                    }
                },
                this,
                new CompletableFuture<>());
        reads.poll();
        for (int answer = 0; answer < answers; answer++) {
            cluster.pass(TIMEOUT.dividedBy(16));
            network.roundTrip(0);
        }
        return page;
    }

    private CompletableFuture<Void> readManyTopics(ModelNetwork network) {
        CompletableFuture<Void> done = new CompletableFuture<>();
        BulkReads reads = network.activity(BulkReads.class);
        reads.add(
                IntStream.range(0, 19_000)
                        .mapToObj(i -> PartitionRef.named("topic-" + i))
                        .iterator(),
                this,
                done);
        reads.poll();
        return done;
    }

    @Test
    void aReadThatIsNeverAnsweredFails() {
        BulkReads reads = bulk().activity(BulkReads.class);
        Page page = new Page(PartitionRef.named("a"), 0);
        reads.add(page);
        reads.poll();

        cluster.pass(TIMEOUT);
        reads.poll();

        assertThat(page.result()).isCompletedExceptionally();
    }
}
