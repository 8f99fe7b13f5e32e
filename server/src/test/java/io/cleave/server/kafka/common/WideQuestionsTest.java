package io.cleave.server.kafka.common;

import static org.assertj.core.api.Assertions.assertThat;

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
import io.cleave.core.topic.settings.TopicSettings;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests about very many topics of one owner, which the test plays. */
class WideQuestionsTest {
    private static final Address THERE = new Address("there", 1);
    private static final Incarnation OWNER = new Incarnation(0, 2);

    private final EmbeddedChannel thread = new EmbeddedChannel();
    private final Deque<Directory.Manage> sent = new ArrayDeque<>();
    private Table table = Table.UNSEEDED;
    private boolean clientWaits = true;

    @SuppressWarnings("NullAway") // The directory needs a broker only for other nodes' questions.
    private final TopicDirectory directory = new TopicDirectory(
            1, null, (to, message) -> sent.add((Directory.Manage) message), () -> table, thread.eventLoop());

    @BeforeEach
    void seed() {
        thread.freezeTime();
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", THERE, THERE)));
        commit(
                new Change.PutMember(new Member(new NodeInfo(0, "", THERE, THERE, THERE), 0, OWNER, true, false)),
                new Change.PutPartition(new Partition(0, HashRange.ALL, OWNER, 2, List.of())));
    }

    @Test
    void fewOrdersAreOnTheirWayAtOnceAndAllAreAnswered() {
        var one = submit(TopicAction.CHECK, 50_000);
        var other = submit(TopicAction.CHECK, 50_000);

        while (!sent.isEmpty()) {
            assertThat(ordersOnTheirWay()).isLessThanOrEqualTo(OwnerWindow.MAX_ORDERS + 1024);
            answerOldest();
        }

        assertThat(List.of(one, other))
                .allMatch(results -> results.getNow(List.of()).stream()
                                .filter(TopicResult::isDecided)
                                .count()
                        == 50_000);
    }

    @Test
    void aNarrowRequestGoesAtOnceAndAWiderOneAfterOneQuestion() {
        var unused = submit(TopicAction.CHECK, 100_000);

        unused = submit(TopicAction.CHECK, 3);
        assertThat(sent.getLast().orders()).hasSize(3);

        unused = submit(TopicAction.CHECK, 100);
        answerOldest();
        answerOldest();
        assertThat(sent).anyMatch(question -> question.orders().size() == 100);
    }

    @Test
    void unansweredQuestionsLoseTheirPlaces() {
        var unused = submit(TopicAction.CHECK, 100_000);
        sent.clear();

        thread.advanceTimeBy(250, TimeUnit.MILLISECONDS);
        runTasks();

        assertThat(ordersOnTheirWay()).isEqualTo(OwnerWindow.MAX_ORDERS);
    }

    @Test
    void aChangeWhoseClientGaveUpWhileItWaitedIsNotSent() {
        var unused = submit(TopicAction.CHECK, OwnerWindow.MAX_ORDERS);
        unused = submit(TopicAction.GROW, 100);
        clientWaits = false;

        while (!sent.isEmpty()) {
            assertThat(sent).allMatch(question -> question.orders().get(0).action() == TopicAction.CHECK);
            answerOldest();
        }
    }

    /** This is what a large group's members do after each change of owner. Each names the topics in an order of its own. */
    @ParameterizedTest
    @EnumSource(names = {"CHECK", "CREATE"})
    void theOwnersWorkDoesNotGrowWithTheClientsThatAskAboutTheSameTopics(TopicAction action) {
        int topics = 10_000;
        List<CompletableFuture<List<TopicResult>>> members = new ArrayList<>();
        int lookups = 0;
        for (int member = 0; member < 100 || !sent.isEmpty(); member++) {
            if (member < 100) {
                List<TopicOrder> orders = new ArrayList<>(orders(action, topics));
                Collections.shuffle(orders, new Random(member));
                members.add(submit(orders));
            }
            if (member % 10 == 0) {
                lookups += sent.element().orders().size();
                answerOldest();
            }
        }

        assertThat(lookups).isLessThan(10 * topics);
        assertThat(members)
                .allMatch(results -> results.getNow(List.of()).stream()
                                .filter(TopicResult::isDecided)
                                .count()
                        == topics);
    }

    /** The topic may have been created, and its creator told, after the owner answered the first. */
    @ParameterizedTest
    @ValueSource(ints = {1, 100})
    void aLookupIsNeverAnsweredByAQuestionThatLeftBeforeIt(int topics) {
        var first = submit(TopicAction.CHECK, topics);
        var second = submit(TopicAction.CHECK, topics);

        answerOldest();
        assertThat(first).isDone();
        assertThat(second).isNotDone();

        answerOldest();
        assertThat(second).isDone();
    }

    @Test
    void aLostQuestionHoldsUpAnEqualOneOnlyBriefly() {
        var unused = submit(TopicAction.CHECK, 1);
        var second = submit(TopicAction.CHECK, 1);
        sent.clear();

        thread.advanceTimeBy(5, TimeUnit.MILLISECONDS);
        runTasks();
        answerOldest();

        assertThat(second).isDone();
    }

    @Test
    void twoCreationsNeverShareATicket() {
        for (int client = 0; client < 5; client++) {
            var unused = submit(TopicAction.CREATE, 1);
        }

        List<Long> used = new ArrayList<>();
        for (long ticket = 1; !sent.isEmpty(); ticket++) {
            long shown = sent.element().orders().get(0).token();
            if (shown == TopicOrder.WANTS_TICKET) {
                answerOldest(new TopicResult(Outcome.NEEDS_TICKET, null, ticket, TopicSettings.NONE));
            } else {
                used.add(shown);
                answerOldest();
            }
        }

        assertThat(used).hasSize(5).doesNotHaveDuplicates();
    }

    private CompletableFuture<List<TopicResult>> submit(TopicAction action, int topics) {
        return submit(orders(action, topics));
    }

    private static List<TopicOrder> orders(TopicAction action, int topics) {
        return IntStream.range(0, topics)
                .mapToObj(i -> TopicOrder.of(action, PartitionRef.named("t" + i)))
                .toList();
    }

    private CompletableFuture<List<TopicResult>> submit(List<TopicOrder> orders) {
        var results =
                directory.submit(orders, Duration.ofHours(1), () -> CompletableFuture.completedFuture(clientWaits));
        runTasks();
        return results;
    }

    private int ordersOnTheirWay() {
        return sent.stream().mapToInt(question -> question.orders().size()).sum();
    }

    private void answerOldest() {
        answerOldest(TopicResult.of(Outcome.NO_SUCH_TOPIC));
    }

    private void answerOldest(TopicResult result) {
        Directory.Manage question = sent.remove();
        directory.receive(
                THERE,
                new Directory.Managed(
                        question.id(), Collections.nCopies(question.orders().size(), result)));
        runTasks();
    }

    private void runTasks() {
        thread.runPendingTasks();
        thread.runPendingTasks();
    }

    private void commit(Change... changes) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
    }
}
