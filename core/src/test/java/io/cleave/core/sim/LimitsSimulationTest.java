package io.cleave.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.coordinator.request.Cut;
import io.cleave.core.coordinator.request.OperatorRequest;
import io.cleave.core.group.Bytes;
import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.GroupError;
import io.cleave.core.group.GroupMember;
import io.cleave.core.group.GroupRequest;
import io.cleave.core.group.GroupRequest.Sender;
import io.cleave.core.group.GroupResponse.Joined;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.group.Subscriptions;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ChangeRecord;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.GroupIds;
import io.cleave.core.ring.Participant;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicNames;
import io.cleave.core.ring.TransactionalIds;
import io.cleave.core.table.FormatLevel;
import io.cleave.core.table.Split;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.transaction.ProducerEpoch;
import io.cleave.core.transaction.TransactionError;
import io.cleave.core.transaction.TransactionRequest;
import io.cleave.core.transaction.TransactorView;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * Builds groups, topics, transactors and requests at and just past their documented limits, with the longest names in characters of three bytes. Each
 * request must be refused cleanly, or else what it stored must survive a checkpoint, a split, a failover and a restart of everything.
 * The simulated log checks the size of each entry, and how much a writer piles up.
 */
class LimitsSimulationTest {
    private static final String WIDE = "端";
    private static final String GROUP = WIDE.repeat(GroupIds.MAX_LENGTH);
    private static final String TOPIC = "t".repeat(249);
    private static final String TRANSACTOR = WIDE.repeat(TransactionalIds.MAX_LENGTH);
    private static final int MAX_MEMBERS = 2000;
    private static final int MAX_PRODUCERS = 10_000;
    private static final int TIMEOUT_MS = 30 * 60_000;

    /** The characters in each member's instance id and in its client's id. */
    private enum Members {
        LONGEST_INSTANCE_IDS(255, 0),
        LONGEST_CLIENT_IDS(0, Short.MAX_VALUE / 3),
        MOST(8, 8),
        ANY(-1, -1);

        private final int instanceChars;
        private final int clientChars;

        Members(int instanceChars, int clientChars) {
            this.instanceChars = instanceChars;
            this.clientChars = clientChars;
        }
    }

    @Test
    void whateverIsAdmittedCanBeStoredAndMoved() throws IOException {
        Seeds.runAll(12, "mvn -pl core test -Dtest=LimitsSimulationTest", (seed, trace) -> {
            int level = List.of(FormatLevel.newest(), FormatLevel.FOURTH, FormatLevel.FIRST)
                    .get((int) (seed % 3));
            Scenario.idle(
                    seed,
                    trace,
                    ClusterShape.plain().foundedAt(level),
                    s -> new Run(s).play(Members.values()[(int) (seed % 4)]));
        });
    }

    private static final class Run {
        private final Scenario s;
        private final StockScript stock;
        private final Map<OffsetKey, CommittedOffset> offsets = new HashMap<>();
        private final List<Sender> members = new ArrayList<>();
        private final List<Append> batches = new ArrayList<>();
        private final List<Participant> participants = new ArrayList<>();
        private int nextTopic;

        Run(Scenario scenario) {
            s = scenario;
            stock = new StockScript(scenario);
        }

        void play(Members kind) {
            assertThat(change(new GroupRequest.Delete(GROUP + WIDE))).isEqualTo(GroupError.INVALID_GROUP_ID);
            fillWithOffsets(Sender.NO_MEMBER);
            deleteOffsetsAmongMissingOnes();
            commitAmongMissingOnes(600_000);
            commitAmongMissingOnes(s.world.random.nextInt(30_000, 32_768));
            fillWithMembers(kind);
            fillWithOffsets(members.get(0));
            commitOverManyConnections();
            fillWithProducers();
            fillATransaction();
            List<Runnable> events = new ArrayList<>(List.of(
                    this::checkpointAmongLargestBatches,
                    this::split,
                    () -> stock.failOver(GroupIds.hash(GROUP)),
                    () -> stock.failOver(TransactionalIds.hash(TRANSACTOR)),
                    () -> stock.failOver(TopicNames.hash(TOPIC))));
            while (!events.isEmpty()) {
                events.remove(s.world.random.nextInt(events.size())).run();
                checkWhatWasStored();
            }
            stock.restartEverything();
            checkWhatWasStored();
        }

        /** With ever smaller commits, until not even one more offset fits. */
        private void fillWithOffsets(Sender sender) {
            int nameChars = s.world.any(List.of(8, 100, 249));
            var value = new CommittedOffset(1, -1, WIDE.repeat(s.world.any(List.of(0, 0, 4096 / 3))));
            for (int partitions = 1024; partitions > 0; ) {
                String topic = (nextTopic++ + TOPIC).substring(0, nameChars);
                Map<OffsetKey, CommittedOffset> more = new HashMap<>();
                IntStream.range(0, partitions).forEach(partition -> more.put(new OffsetKey(topic, partition), value));
                GroupError error = change(new GroupRequest.CommitOffsets(GROUP, sender, more));
                assertThat(error).isIn(GroupError.NONE, GroupError.INVALID_COMMIT_OFFSET_SIZE);
                if (error == GroupError.NONE) {
                    offsets.putAll(more);
                } else {
                    partitions /= 2;
                }
            }
        }

        private void deleteOffsetsAmongMissingOnes() {
            List<OffsetKey> keys = new ArrayList<>(offsets.keySet());
            keys.addAll(missingKeys(250_000));
            assertThat(change(new GroupRequest.DeleteOffsets(GROUP, keys)).error())
                    .isEqualTo(GroupError.NONE);
            offsets.clear();
        }

        private void commitAmongMissingOnes(int missing) {
            offsets.put(StockScript.KEY, new CommittedOffset(1, -1, ""));
            assertThat(change(
                            new GroupRequest.CommitOffsets(GROUP, Sender.NO_MEMBER, Map.copyOf(offsets)),
                            missingKeys(missing)))
                    .isEqualTo(GroupError.NONE);
        }

        private static List<OffsetKey> missingKeys(int count) {
            return IntStream.range(0, count)
                    .mapToObj(i -> new OffsetKey("missing", i))
                    .toList();
        }

        private void fillWithMembers(Members kind) {
            int instanceChars = kind == Members.ANY ? s.world.random.nextInt(4, 256) : kind.instanceChars;
            int clientChars = kind == Members.ANY ? s.world.random.nextInt(100) : kind.clientChars;
            var client = new GroupMember.Client(WIDE.repeat(clientChars), "/127.0.0.1", TIMEOUT_MS, TIMEOUT_MS);
            assertThat(change(join(WIDE.repeat(256), client)).error()).isEqualTo(GroupError.INVALID_REQUEST);
            List<Joined> answers = changeAll(IntStream.rangeClosed(0, MAX_MEMBERS)
                    .mapToObj(i -> join((i + WIDE.repeat(255)).substring(0, instanceChars), client))
                    .toList());
            assertThat(answers)
                    .extracting(Joined::error)
                    .containsOnly(GroupError.NONE, GroupError.GROUP_MAX_SIZE_REACHED);
            answers.stream()
                    .filter(joined -> joined.error() == GroupError.NONE)
                    .forEach(joined -> members.add(new Sender(joined.memberId(), "", joined.generation())));
            Joined any = answers.stream()
                    .filter(joined -> joined.error() == GroupError.NONE)
                    .findFirst()
                    .orElseThrow();
            var sync = new GroupRequest.Sync(GROUP, new Sender(any.leader(), "", any.generation()), "", "", Map.of());
            assertThat(change(sync).error()).isEqualTo(GroupError.NONE);
        }

        private static GroupRequest.Join join(String instanceId, GroupMember.Client client) {
            return new GroupRequest.Join(
                    GROUP,
                    new Sender("", instanceId, -1),
                    client,
                    WIDE.repeat(255),
                    Subscriptions.of(Map.of("range", Bytes.EMPTY)),
                    false,
                    false);
        }

        /** Each is to another server, so that it takes no earlier one's place in its member's record of changes. */
        private void commitOverManyConnections() {
            for (int round = 0; round < ChangeRecord.FEW_ENTRIES; round++) {
                var commit = Map.of(StockScript.KEY, new CommittedOffset(2L + round, -1, ""));
                assertThat(changeAll(members.stream()
                                .map(member -> new GroupRequest.CommitOffsets(GROUP, member, commit))
                                .toList()))
                        .containsOnly(GroupError.NONE);
                offsets.putAll(commit);
            }
        }

        private void fillWithProducers() {
            for (int sequence = 0; sequence < 5; sequence++) {
                for (int producer = 0; producer < MAX_PRODUCERS; producer++) {
                    batches.add(new Batch(0, TOPIC, producer, sequence, 1, 0).attempt(0));
                }
            }
            assertThat(s.appendAll(s.ownerOf(TOPIC), batches))
                    .extracting(Appended::outcome)
                    .containsOnly(Outcome.OK);
            if (s.table().formatLevel() >= FormatLevel.SEVENTH) {
                assertThat(ProducerMemoryTest.startFleets(s, TOPIC, 0, 16_000))
                        .startsWith(Outcome.OK)
                        .endsWith(Outcome.TOO_MANY_PRODUCERS);
            }
            assertThat(s.appendAll(
                            s.ownerOf(TOPIC),
                            List.of(
                                    new Batch(0, TOPIC, MAX_PRODUCERS, 0, 1, 0).attempt(0),
                                    batchOf(TOPIC, Append.MAX_BATCH_BYTES + 1))))
                    .extracting(Appended::outcome)
                    .containsExactly(Outcome.TOO_MANY_PRODUCERS, Outcome.TOO_LARGE);
        }

        /** With ever fewer participants at a time, until not even one more fits. */
        private void fillATransaction() {
            var init = transact(new TransactionRequest.Init(TRANSACTOR, ProducerEpoch.NONE, 15 * 60_000));
            if (s.table().formatLevel() == FormatLevel.FIRST) {
                assertThat(init.error()).isNotEqualTo(TransactionError.NONE);
                return;
            }
            int nameChars = s.world.any(List.of(128, 249));
            for (int count = 4096; count > 0; ) {
                List<Participant> more = IntStream.range(participants.size(), participants.size() + count)
                        .mapToObj(i -> Participant.of(PartitionRef.named((i + TOPIC).substring(0, nameChars))))
                        .toList();
                TransactionError error = transact(new TransactionRequest.Add(TRANSACTOR, init.producer(), more))
                        .error();
                if (error == TransactionError.NONE) {
                    participants.addAll(more);
                } else {
                    count /= 2;
                }
            }
            assertThat(participants.size()).isEqualTo(128 * 10_000 / nameChars);
        }

        private TransactionRequest.Answer transact(TransactionRequest request) {
            NodeHost owner = transactorsOwner();
            var connection = new ClientConnection(1, 1, 1, ClientConnection.Route.DIRECT);
            return s.awaitAnswer(answer -> owner.call(broker -> owner.transactors()
                    .transact(
                            Broker.NO_RING,
                            request,
                            Attempt.arrivingAt(owner.nanos(), connection),
                            bytes -> {},
                            answer)));
        }

        private NodeHost transactorsOwner() {
            return s.cluster.nodes.get(stock.ownerOf(TransactionalIds.hash(TRANSACTOR)));
        }

        /** Their sizes vary, since it matters how much of an entry is taken when a checkpoint reaches the group. */
        private void checkpointAmongLargestBatches() {
            String neighbour =
                    s.spareTopicIn(s.table().partitionOf(GroupIds.hash(GROUP)).range());
            for (int i = 0; i < 50; i++) {
                int bytes = i % 5 == 0 ? Append.MAX_BATCH_BYTES : s.world.random.nextInt(500_000, 790_000);
                assertThat(s.appendAll(s.ownerOf(neighbour), List.of(batchOf(neighbour, bytes))))
                        .extracting(Appended::outcome)
                        .containsOnly(Outcome.OK);
            }
            s.world.runFor(2 * ClusterShape.CHECKPOINT_AGE.toNanos());
        }

        private static Append batchOf(String topic, int bytes) {
            return new Batch(0, topic, Append.NO_PRODUCER, -1, 1, bytes - 2 * Integer.BYTES).attempt(0);
        }

        /** A move follows, since the item may be in the half that stays. */
        private void split() {
            for (long hash : List.of(GroupIds.hash(GROUP), TopicNames.hash(TOPIC), TransactionalIds.hash(TRANSACTOR))) {
                int owner = stock.ownerOf(hash);
                s.start(new OperatorRequest.Divide(
                        s.table().partitionOf(hash).id(),
                        new Cut.At(List.of(hash)),
                        List.of((owner + 1) % 5),
                        new Split.Terms(0, false, -1, "operator", ""),
                        false));
                s.awaitRest();
                stock.move(hash, (owner + 2) % 5);
            }
        }

        private void checkWhatWasStored() {
            NodeHost owner = transactorsOwner();
            List<TransactorView> views = s.awaitAnswer(answer ->
                    owner.call(broker -> owner.transactors().describeTransactions(List.of(TRANSACTOR), answer)));
            assertThat(views.get(0).partitions().equals(participants))
                    .as("the participants are those added")
                    .isTrue();
            assertThat(change(new GroupRequest.FetchOffsets(GROUP, null))
                            .offsets()
                            .equals(offsets))
                    .as("the offsets are those committed")
                    .isTrue();
            assertThat(changeAll(members.stream()
                            .map(member -> new GroupRequest.Heartbeat(GROUP, member))
                            .toList()))
                    .containsOnly(GroupError.NONE);
            List<Appended> repeats = s.appendAll(s.ownerOf(TOPIC), batches);
            assertThat(IntStream.range(0, batches.size())
                            .allMatch(i -> repeats.get(i).offset() == i))
                    .as("each repeat is told its offset")
                    .isTrue();
        }

        private <R> R change(GroupRequest<R> request) {
            return change(request, List.of());
        }

        private <R> R change(GroupRequest<R> request, List<OffsetKey> missing) {
            return stock.changeAll(List.of(request), missing).get(0);
        }

        private <R> List<R> changeAll(List<? extends GroupRequest<R>> requests) {
            return stock.changeAll(requests, List.of());
        }
    }
}
