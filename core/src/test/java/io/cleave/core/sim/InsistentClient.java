package io.cleave.core.sim;

import static io.cleave.core.sim.World.MS;
import static io.cleave.core.sim.World.SECOND;

import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Repeats each request until it has the awaited answer. */
final class InsistentClient {
    private final Cluster cluster;
    private final World world;
    private int unanswered;

    InsistentClient(Cluster cluster) {
        this.cluster = cluster;
        world = cluster.world;
    }

    void append(Append append, Consumer<Appended> answer) {
        append(append, Set.of(Outcome.OK), answer);
    }

    void append(Append append, Set<Outcome> awaited, Consumer<Appended> answer) {
        this.<Appended>insist(
                append.partition(),
                (node, heard) -> node.call(broker -> broker.append(Broker.NO_RING, List.of(append), heard)),
                result -> awaited.contains(result.outcome()),
                answer);
    }

    void trim(PartitionRef ref, long beforeOffset) {
        List<RecordDeletion> deletion = List.of(new RecordDeletion(ref, beforeOffset, false, null));
        this.<TopicStateResult>insist(
                ref,
                (node, heard) -> node.call(broker -> broker.deleteRecords(Broker.NO_RING, deletion, heard)),
                result -> result.outcome() == Outcome.OK || result.outcome() == Outcome.NO_SUCH_TOPIC,
                result -> {});
    }

    void look(PartitionRef ref, Consumer<TopicStateResult> answer) {
        this.<TopicStateResult>insist(
                ref,
                (node, heard) ->
                        node.call(broker -> broker.readState(Broker.NO_RING, node.nanos(), List.of(ref), heard)),
                result -> result.outcome() == Outcome.OK || result.outcome() == Outcome.NO_SUCH_TOPIC,
                answer);
    }

    /** For a partition that nothing has been taken from. A missing one has no records. */
    <T> void readAll(PartitionRef ref, Function<ByteBuffer, List<T>> recordsIn, Consumer<List<T>> answer) {
        look(ref, result -> {
            List<T> held = new ArrayList<>();
            for (TopicView view = result.view(); view != null && held.size() < view.end(); ) {
                view.read(cluster.logs.instant(), held.size(), 1 << 20)
                        .join()
                        .forEach(batch -> held.addAll(recordsIn.apply(ByteBuffer.wrap(batch.batch()))));
            }
            answer.accept(held);
        });
    }

    void order(TopicOrder order, Set<Outcome> awaited, Consumer<TopicResult> answer) {
        this.<TopicResult>insist(
                order.partition(),
                (node, heard) -> node.call(broker -> broker.manage(List.of(order), heard)),
                result -> awaited.contains(result.outcome()),
                answer);
    }

    /** Asks the present owner again and again, until any attempt has the awaited answer. */
    private <R> void insist(
            PartitionRef ref,
            BiConsumer<NodeHost, Consumer<List<R>>> attempt,
            Predicate<R> isAwaited,
            Consumer<R> answer) {
        unanswered++;
        new Runnable() {
            private boolean isAnswered;

            @Override
            public void run() {
                if (isAnswered) {
                    return;
                }
                world.after(world.between(10 * MS, 600 * MS), this);
                attempt.accept(
                        cluster.hostOf(
                                cluster.store.table().partitionOf(ref.hash()).owner()),
                        results -> {
                            if (!isAnswered && isAwaited.test(results.get(0))) {
                                isAnswered = true;
                                unanswered--;
                                answer.accept(results.get(0));
                            }
                        });
            }
        }.run();
    }

    void awaitAnswers() {
        cluster.await("the clients are answered", () -> unanswered == 0, Cluster.RECOVERY_BOUND + 10 * SECOND);
    }
}
