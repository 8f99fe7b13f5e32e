package io.cleave.server.kafka.topic;

import static org.assertj.core.api.Assertions.assertThat;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Message;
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
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.PartitionPage;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.server.kafka.common.TopicDirectory;
import io.netty.channel.embedded.EmbeddedChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Node 0 gives the controller's partition to node 1, which agrees to whatever it is asked. */
class ControllerTest implements Broker {
    private static final PartitionRef TOPIC = PartitionRef.named("t");
    private static final TopicResult FOUND = TopicResult.of(Outcome.OK, new TopicInfo("t", 7, 1));
    private static final Address HERE = new Address("here", 1);
    private static final Incarnation SOURCE = new Incarnation(0, 2);
    private static final Incarnation DESTINATION = new Incarnation(1, 2);

    private final EmbeddedChannel thread = new EmbeddedChannel();
    private final List<TopicAction> done = new ArrayList<>();
    private Table table = Table.UNSEEDED;
    private final TopicDirectory directory =
            new TopicDirectory(DESTINATION.node(), this, this::loopBack, () -> table, thread.eventLoop());
    private final Controller controller =
            new Controller(DESTINATION.node(), this, directory, () -> table, thread.eventLoop());

    /** Until it seals, the source may confirm a retry of the very deletion that is stuck on this connection. */
    @Test
    void aConnectionOpenedDuringTheHandOverMayNeverDelete() {
        Partition given = new Partition(0, HashRange.ALL, SOURCE, 2, List.of());
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", HERE, HERE)));
        commit(joined(SOURCE), joined(DESTINATION), new Change.PutPartition(given));
        Partition taken = given.passedTo(DESTINATION, 3);
        commit(new Change.PutPartition(taken));
        Caller early = controller.newCaller();
        table = table.apply(new Commit(4, 3, 1, 4, 0, "", "", List.of(new Change.PutPartition(taken.settled()))));

        assertThat(delete(early).doubted()).containsExactly(TOPIC);
        assertThat(done).isEmpty();

        assertThat(delete(controller.newCaller()).results()).containsEntry(TOPIC, FOUND);
        assertThat(done).containsExactly(TopicAction.CHECK, TopicAction.DELETE);
    }

    @Test
    void aBugInACallbackFailsTheDeletionInsteadOfLeavingItOpen() {
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", HERE, HERE)));
        commit(
                joined(DESTINATION),
                new Change.PutPartition(new Partition(0, HashRange.ALL, DESTINATION, 2, List.of())));

        var result = controller.delete(controller.newCaller(), List.of(TOPIC), Duration.ofMinutes(1), () -> {
            throw new IllegalStateException("planted");
        });
        thread.runPendingTasks();

        assertThat(result).isCompletedExceptionally();
    }

    @Test
    void aConnectionThatShowsAStampCountsAsThatOld() {
        assertThat(controller.newStamp("")).isEmpty();
        seat();
        long before = controller.newStamp("").orElseThrow();
        delete(controller.newCaller());
        long after = controller.newStamp("").orElseThrow();
        Caller late = controller.newCaller();
        Caller healthy = controller.newCaller();

        assertThat(controller.backdate(late, before + 1)).isFalse();
        assertThat(controller.backdate(late, before) && controller.backdate(late, after))
                .isTrue();
        assertThat(delete(late).doubted()).containsExactly(TOPIC);
        assertThat(controller.backdate(healthy, after)).isTrue();
        assertThat(delete(healthy).doubted()).isEmpty();
    }

    @Test
    void aFloodOfStampsCostsOnlyItsOwnTokenAny() {
        seat();
        long quiet = controller.newStamp("").orElseThrow();
        long first = controller.newStamp("flood").orElseThrow();
        for (int i = 0; i < 40_000; i++) {
            assertThat(controller.newStamp("flood")).isPresent();
        }
        Caller flooder = controller.newCaller();
        flooder.token = "flood";

        assertThat(controller.backdate(controller.newCaller(), quiet)).isTrue();
        assertThat(controller.backdate(flooder, first)).isFalse();
    }

    @Test
    void aNewSeatIsReportedOnce() {
        List<Long> reports = new ArrayList<>();
        controller.tableChanged(table, () -> reports.add(table.version()));
        seat();
        controller.tableChanged(table, () -> reports.add(table.version()));
        controller.tableChanged(table, () -> reports.add(table.version()));
        assertThat(reports).containsExactly(2L);
    }

    private void seat() {
        commit(new Change.Seed("test", 1), new Change.Lead(new Leader(1, "", HERE, HERE)));
        commit(
                joined(DESTINATION),
                new Change.PutPartition(new Partition(0, HashRange.ALL, DESTINATION, 2, List.of())));
    }

    private Controller.Result delete(Caller caller) {
        CompletableFuture<Controller.Result> result = controller.delete(
                caller, List.of(TOPIC), Duration.ofMinutes(1), () -> CompletableFuture.completedFuture(true));
        thread.runPendingTasks();
        assertThat(result).isDone();
        return result.join();
    }

    private void commit(Change... changes) {
        long version = table.version() + 1;
        table = table.apply(new Commit(version, version, 1, version, 0, "", "", List.of(changes)));
    }

    private static Change joined(Incarnation who) {
        return new Change.PutMember(new Member(new NodeInfo(who.node(), "", HERE, HERE, HERE), 0, who, true, false));
    }

    private void loopBack(Address to, Message message) {
        directory.receive(to, (Directory) message);
    }

    @Override
    public void append(long ringVersion, List<Append> appends, Consumer<List<Appended>> answer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void readState(
            long ringVersion,
            long askedAtNanos,
            List<PartitionRef> partitions,
            Consumer<List<TopicStateResult>> answer) {
        answer.accept(List.of(new TopicStateResult(Outcome.NO_SUCH_TOPIC, null)));
    }

    @Override
    public void listPartitions(long firstHash, Consumer<PartitionPage> answer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void deleteRecords(
            long ringVersion, List<RecordDeletion> deletions, Consumer<List<TopicStateResult>> answer) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void manage(List<TopicOrder> orders, Consumer<List<TopicResult>> answer) {
        orders.forEach(order -> done.add(order.action()));
        answer.accept(Collections.nCopies(orders.size(), FOUND));
    }
}
