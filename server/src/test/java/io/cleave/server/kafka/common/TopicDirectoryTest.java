package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import io.cleave.core.table.Incarnation;
import io.cleave.core.table.Leader;
import io.cleave.core.table.Member;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Partition;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.settings.SettingsEdit;
import io.cleave.core.topic.settings.TopicSettings;
import java.lang.reflect.Proxy;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The test plays the owners. The directory's patience outlasts the test's, so a missed answer shows as a timeout. */
@Timeout(60)
class TopicDirectoryTest {
    private static final Duration TIMEOUT = Duration.ofHours(1);
    private static final TopicInfo TOPIC = new TopicInfo("t", 7, 1);
    private static final Member OWNER = member(0);
    private static final Member HEIR = member(1);
    private static final Partition RING = new Partition(0, HashRange.ALL, OWNER.incarnation(), 2, List.of());

    private record Sent(Address to, Directory.Manage question) {}

    private final BlockingQueue<Sent> sent = new LinkedBlockingQueue<>();
    private final AtomicReference<Table> table = new AtomicReference<>(Table.UNSEEDED);
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final TopicDirectory directory = new TopicDirectory(
            HEIR.id(),
            unusedBroker(),
            (to, message) -> sent.add(new Sent(to, (Directory.Manage) message)),
            table::get,
            thread);

    @BeforeEach
    void seed() {
        Address leader = new Address("leader", 1);
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", leader, leader)));
        commit(new Change.PutMember(OWNER), new Change.PutMember(HEIR), new Change.PutPartition(RING));
    }

    @AfterEach
    void stop() {
        thread.shutdownNow();
    }

    @Test
    void aSilentOwnerIsAskedAgain_andItsLateAnswerToTheFirstCopyCounts() throws Exception {
        var results = directory.submitThroughFailover(
                List.of(order(TopicAction.CHECK)), System.nanoTime() + TIMEOUT.toNanos());
        Sent first = sent.take();
        assertThat(sent.take().question().orders()).isEqualTo(first.question().orders());

        answer(first, Outcome.OK);

        assertThat(results.get()).containsExactly(TopicResult.of(Outcome.OK, TOPIC));
    }

    /** This is what a large group's members do after each change of owner, each for all of the group's topics. */
    @Test
    void manyClientsThatAskAboutTheSameTopicAtOnceShareTheQuestionsToItsOwner() throws Exception {
        int members = 100;
        for (int member = 0; member < members; member++) {
            var unused = directory.submit(List.of(order(TopicAction.CHECK)), TIMEOUT);
        }
        for (int turn = 0; turn < 10; turn++) {
            thread.submit(() -> {}).get();
        }
        int orders =
                sent.stream().mapToInt(each -> each.question().orders().size()).sum();
        assertThat(orders).isPositive();

        assertThat(orders).isLessThan(members);
    }

    /** If the heir has the topic, this very order may have created it. */
    @ParameterizedTest
    @CsvSource({"OK, OK", "ALREADY_EXISTS, UNKNOWN", "DISK_FULL, UNKNOWN"})
    void aCreationGoesToTheHeirOfAnEvictedOwner(Outcome heirSays, Outcome expected) throws Exception {
        var results = directory.submit(
                List.of(order(TopicAction.CREATE)), TIMEOUT, () -> CompletableFuture.completedFuture(true));
        Sent first = sent.take();
        directory.receive(
                first.to(),
                new Directory.Managed(
                        first.question().id(),
                        List.of(new TopicResult(Outcome.NEEDS_TICKET, null, 5, TopicSettings.NONE))));
        assertThat(sent.take().to()).isEqualTo(OWNER.info().peer());

        commit(new Change.PutMember(OWNER.evicted()), new Change.PutPartition(RING.passedTo(HEIR.incarnation(), 3)));
        Sent second = sent.take();
        answer(second, heirSays);

        assertThat(second.to()).isEqualTo(HEIR.info().peer());
        assertThat(results.get().get(0).outcome()).isEqualTo(expected);
    }

    /** The first copy may be waiting for a stalled log, or its answer may have been lost. */
    @ParameterizedTest
    @CsvSource({"OK, OK", "NOT_OWNER, UNKNOWN", "DISK_FULL, UNKNOWN", "NO_SUCH_TOPIC, UNKNOWN", "NEEDS_TICKET, UNKNOWN"
    })
    void theRefusalOfAnEditsSecondCopySaysNothingOfItsFirst(Outcome ownerSays, Outcome expected) throws Exception {
        AtomicBoolean isWaiting = new AtomicBoolean(true);
        var results = directory.submitEdits(
                List.of(TopicOrder.toConfigure(PartitionRef.named(TOPIC.name()), SettingsEdit.NONE)),
                System.nanoTime() + TIMEOUT.toNanos(),
                () -> CompletableFuture.completedFuture(isWaiting.get()));
        Sent first = sent.take();
        directory.receive(
                first.to(),
                new Directory.Managed(
                        first.question().id(),
                        List.of(new TopicResult(Outcome.NEEDS_TICKET, TOPIC, 5, TopicSettings.NONE))));
        while (sent.take().question().id() == first.question().id()) {
            // On a slow machine the question for the ticket is sent twice too.
        }
        Sent copy = sent.take();

        // A new ticket is refused even for a client that still waits.
        isWaiting.set(ownerSays == Outcome.NEEDS_TICKET);
        answer(copy, ownerSays);

        assertThat(results.get().get(0).outcome()).isEqualTo(expected);
    }

    private void answer(Sent question, Outcome outcome) {
        directory.receive(
                question.to(),
                new Directory.Managed(question.question().id(), List.of(TopicResult.of(outcome, TOPIC))));
    }

    private void commit(Change... changes) {
        table.updateAndGet(old -> {
            long version = old.version() + 1;
            return old.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
        });
    }

    private static TopicOrder order(TopicAction action) {
        return TopicOrder.of(action, PartitionRef.named(TOPIC.name()));
    }

    private static Member member(int node) {
        Address address = new Address("node" + node, 1);
        return new Member(new NodeInfo(node, "", address, address, address), 0, new Incarnation(node, 2), true, false);
    }

    private static Broker unusedBroker() {
        return (Broker) Proxy.newProxyInstance(
                Broker.class.getClassLoader(), new Class<?>[] {Broker.class}, (proxy, method, arguments) -> {
                    throw new UnsupportedOperationException();
                });
    }
}
