package io.cleave.server.kafka.admin;

import com.google.common.collect.Lists;
import io.cleave.core.Bugs;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.RecordDeletion;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.common.protocol.Errors;

/** Moves the starts of this node's own partitions forward. The records stay on disk until the cluster's retention ends. */
record DeleteRecordsApi(Broker broker, LogReader logs) {
    /** Keeps each turn on the node's thread short. */
    private static final int PARTITIONS_PER_STEP = 256;

    void handle(KafkaRequest request, Executor thread) {
        RecordDeletions deletions = new RecordDeletions(request);
        CompletableFuture<Long> done = CompletableFuture.completedFuture(0L);
        for (List<RecordDeletions.Item> some : Lists.partition(deletions.items(), PARTITIONS_PER_STEP)) {
            done = done.thenCompose(debtNanos -> after(debtNanos, thread))
                    .thenCompose(paid -> delete(request, some, thread));
        }
        var unused = done.whenComplete(
                Bugs.guarded((all, failure) -> thread.execute(() -> request.answer(deletions.response()))));
    }

    private static CompletableFuture<Void> after(long nanos, Executor thread) {
        return nanos <= 0
                ? CompletableFuture.completedFuture(null)
                : CompletableFuture.runAsync(
                        () -> {}, CompletableFuture.delayedExecutor(nanos, TimeUnit.NANOSECONDS, thread));
    }

    /** Gives the nanoseconds until its token has paid for what this step has written. */
    private CompletableFuture<Long> delete(KafkaRequest request, List<RecordDeletions.Item> items, Executor thread) {
        CompletableFuture<List<TopicStateResult>> stored = new CompletableFuture<>();
        Attempt attempt = request.lateness().attempt();
        List<RecordDeletion> deletions =
                items.stream().map(item -> item.deletion(attempt)).toList();
        var unused = request.lateness()
                .catchUpWithClient()
                .thenRun(() -> {
                    String doubt = request.lateness()
                            .actUnlessLate(() ->
                                    broker.deleteRecords(request.lateness().senderRing(), deletions, stored::complete));
                    if (doubt != null) {
                        items.forEach(item -> refuseAsLate(request, item));
                        stored.complete(List.of());
                    }
                })
                .exceptionally(request::fail);
        return stored.thenComposeAsync(
                results -> CompletableFuture.allOf(IntStream.range(0, results.size())
                                .mapToObj(i -> answer(request, items.get(i), results.get(i)))
                                .toArray(CompletableFuture[]::new))
                        .thenApply(answered -> charge(request, results)),
                thread);
    }

    private static long charge(KafkaRequest request, List<TopicStateResult> results) {
        int bytes = results.stream().mapToInt(TopicStateResult::loggedBytes).sum();
        return bytes == 0 ? 0 : request.access().principal().chargeTopicWrite(bytes);
    }

    private CompletableFuture<?> answer(KafkaRequest request, RecordDeletions.Item item, TopicStateResult result) {
        if (result.outcome() == Outcome.LATE) {
            refuseAsLate(request, item);
            return CompletableFuture.completedFuture(null);
        }
        TopicView view = result.view();
        Errors error = errorOf(item, result);
        if (error == Errors.NONE || error == Errors.REQUEST_TIMED_OUT) {
            long offset = view != null && item.beforeOffset() == RecordDeletion.END ? view.end() : item.beforeOffset();
            request.access().audit(PartitionRef.label(item.topic(), item.index()) + " before=" + offset, error);
        }
        if (view == null || error != Errors.NONE) {
            item.refuse(error);
            return CompletableFuture.completedFuture(null);
        }
        // The deletion stands, even if the log can't say just now whether more has expired.
        return view.start(logs)
                .exceptionally(failure -> view.deletedBefore())
                .thenAccept(start -> item.answer(Errors.NONE, start));
    }

    private static void refuseAsLate(KafkaRequest request, RecordDeletions.Item item) {
        request.closeAfterAnswer();
        item.refuse(
                request.lateness().attempt().connection().route() == ClientConnection.Route.GATEWAY
                        ? RecordDeletions.CLIENT_MUST_RECONNECT
                        : Errors.NOT_LEADER_OR_FOLLOWER);
    }

    private static Errors errorOf(RecordDeletions.Item item, TopicStateResult result) {
        Refusal refusal = Refusal.of(result.outcome());
        if (refusal != null) {
            return refusal.error();
        }
        TopicView view = Objects.requireNonNull(result.view());
        return (item.beforeOffset() == RecordDeletion.UNDO
                        ? view.deletedBefore() > 0
                        : item.beforeOffset() > view.end())
                ? Errors.OFFSET_OUT_OF_RANGE
                : Errors.NONE;
    }
}
