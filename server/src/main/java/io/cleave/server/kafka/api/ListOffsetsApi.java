package io.cleave.server.kafka.api;

import io.cleave.core.Bugs;
import io.cleave.core.Clock;
import io.cleave.core.access.Permission;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.TopicStateResult;
import io.cleave.core.topic.TopicView;
import io.cleave.server.kafka.common.Entries;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.message.ListOffsetsRequestData;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsPartition;
import org.apache.kafka.common.message.ListOffsetsRequestData.ListOffsetsTopic;
import org.apache.kafka.common.message.ListOffsetsResponseData;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsPartitionResponse;
import org.apache.kafka.common.message.ListOffsetsResponseData.ListOffsetsTopicResponse;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ListOffsetsRequest;

/** Where a topic starts, ends, or reaches a time. */
public final class ListOffsetsApi {
    /** Keeps each turn on the node's thread short. */
    private static final int TOPICS_PER_STEP = 1024;

    /** Each search reads a whole batch. */
    private static final int SEARCHES_PER_STEP = 16;

    private record Question(PartitionRef partition, long timestamp, ListOffsetsPartitionResponse answer) {
        boolean isSearch() {
            return timestamp >= 0 || timestamp == ListOffsetsRequest.MAX_TIMESTAMP;
        }
    }

    private final Broker broker;
    private final LogReader logs;
    private final RingUpdates ringUpdates;
    private final Clock clock;

    public ListOffsetsApi(Broker broker, LogReader logs, RingUpdates ringUpdates, Clock clock) {
        this.clock = clock;
        this.broker = broker;
        this.logs = logs;
        this.ringUpdates = ringUpdates;
    }

    public void handle(KafkaRequest request, Executor thread) {
        ListOffsetsRequestData asked = request.parse(new ListOffsetsRequestData());
        Listing listing = new Listing(
                request,
                asked.isolationLevel() == IsolationLevel.READ_COMMITTED.id(),
                task -> request.on(thread, task));
        List<ListOffsetsTopic> topics = asked.topics();
        Entries.hold(request, topics, ListOffsetsTopic::partitions);
        topics.forEach(listing::add);
        if (listing.questions.stream().anyMatch(Question::isSearch)) {
            request.after(request.memory().awaitTurn(), thread, listing::step);
        } else {
            listing.step();
        }
    }

    private final class Listing {
        private final KafkaRequest request;
        private final boolean readsCommitted;
        private final Executor thread;
        private final ListOffsetsResponseData response = new ListOffsetsResponseData();
        private final Queue<Question> questions = new ArrayDeque<>();

        /** Those of this step whose answer depends on what has expired. */
        private final List<Question> expired = new ArrayList<>();

        private boolean refused;

        Listing(KafkaRequest request, boolean readsCommitted, Executor thread) {
            this.readsCommitted = readsCommitted;
            this.request = request;
            this.thread = thread;
        }

        void add(ListOffsetsTopic topic) {
            ListOffsetsTopicResponse answers = new ListOffsetsTopicResponse().setName(topic.name());
            response.topics().add(answers);
            for (ListOffsetsPartition partition : topic.partitions()) {
                var answer = new ListOffsetsPartitionResponse().setPartitionIndex(partition.partitionIndex());
                answers.partitions().add(answer);
                Refusal refusal =
                        Refusal.ofAccess(request, Permission.DESCRIBE, topic.name(), partition.partitionIndex());
                if (refusal != null) {
                    refuse(answer, refusal.error());
                } else if (partition.timestamp() < ListOffsetsRequest.LATEST_TIERED_TIMESTAMP) {
                    refuse(answer, Errors.UNSUPPORTED_VERSION);
                } else {
                    questions.add(new Question(
                            PartitionRef.named(topic.name(), partition.partitionIndex()),
                            partition.timestamp(),
                            answer));
                }
            }
        }

        void step() {
            if (request.hasLostItsClient()) {
                request.answerNothing();
                return;
            }
            if (questions.isEmpty()) {
                if (refused) {
                    ringUpdates.attach(request, response);
                }
                request.answer(response);
                return;
            }
            List<Question> some = new ArrayList<>();
            int searches = 0;
            while (!questions.isEmpty() && some.size() < TOPICS_PER_STEP && searches < SEARCHES_PER_STEP) {
                searches += questions.element().isSearch() ? 1 : 0;
                some.add(questions.remove());
            }
            broker.readState(
                    request.tags().route(),
                    request.arrivedAtNanos(),
                    some.stream().map(Question::partition).toList(),
                    results -> thread.execute(() -> seen(some, results)));
        }

        private void seen(List<Question> asked, List<TopicStateResult> results) {
            List<CompletableFuture<?>> searches = new ArrayList<>();
            for (int i = 0; i < asked.size(); i++) {
                Question question = asked.get(i);
                TopicView view = results.get(i).view();
                if (view == null) {
                    refuse(question.answer(), Refusal.ofLook(results.get(i).outcome()));
                } else if (question.isSearch()) {
                    searches.add(search(question, view));
                } else if (question.timestamp() == ListOffsetsRequest.LATEST_TIMESTAMP) {
                    question.answer().setOffset(endOf(view));
                } else if (question.timestamp() != ListOffsetsRequest.LATEST_TIERED_TIMESTAMP) {
                    // No record is in tiered storage, so the earliest local one is the earliest.
                    searches.add(findStart(question, view));
                }
            }
            CompletableFuture.allOf(searches.toArray(CompletableFuture[]::new))
                    .whenComplete(Bugs.guarded((done, failure) -> thread.execute(this::confirmStarts)));
        }

        /** The next owner is sure to know only of the expiry that this node had heard of while it was still the owner. */
        private void confirmStarts() {
            if (expired.isEmpty()) {
                step();
                return;
            }
            broker.readState(
                    request.tags().route(),
                    clock.nanos(),
                    expired.stream().map(Question::partition).toList(),
                    results -> thread.execute(() -> {
                        for (int i = 0; i < results.size(); i++) {
                            if (results.get(i).view() == null) {
                                refuse(
                                        expired.get(i).answer().setOffset(-1),
                                        Refusal.ofLook(results.get(i).outcome()));
                            }
                        }
                        expired.clear();
                        step();
                    }));
        }

        private CompletableFuture<?> findStart(Question question, TopicView view) {
            return view.start(logs)
                    .whenCompleteAsync(
                            (start, failure) -> {
                                if (failure != null) {
                                    refuse(question.answer(), Errors.KAFKA_STORAGE_ERROR);
                                } else {
                                    question.answer().setOffset(start);
                                    if (start > view.deletedBefore()) {
                                        expired.add(question);
                                    }
                                }
                            },
                            thread);
        }

        private CompletableFuture<?> search(Question question, TopicView view) {
            long timestamp = question.timestamp() >= 0 ? question.timestamp() : Math.max(0, view.maxTimestamp());
            return new TimeSearch(view, logs, timestamp, thread, request::hasLostItsClient)
                    .firstOrHighest()
                    .thenApply(found -> found.filter(stamp ->
                            stamp.timestamp() >= Math.max(0, question.timestamp()) && stamp.offset() < endOf(view)))
                    .whenCompleteAsync(
                            (stamp, failure) -> {
                                if (failure != null) {
                                    refuse(question.answer(), Errors.KAFKA_STORAGE_ERROR);
                                } else if (stamp.isPresent()) {
                                    question.answer()
                                            .setOffset(stamp.get().offset())
                                            .setTimestamp(stamp.get().timestamp());
                                }
                            },
                            thread);
        }

        private long endOf(TopicView view) {
            return readsCommitted ? view.stable() : view.end();
        }

        private void refuse(ListOffsetsPartitionResponse answer, Errors error) {
            refused = true;
            answer.setErrorCode(error.code());
        }
    }
}
