package io.cleave.gateway.api;

import io.cleave.common.ListTags;
import io.cleave.core.Bugs;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.server.kafka.api.OwnerlessTopics;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.apache.kafka.common.message.MetadataResponseData;

/**
 * Gets lists of all topics from the nodes, one list at a time, since each can take tens of megabytes. The requests that
 * wait meanwhile share the next one. As on a node, a client gets the whole list or its connection is closed.
 */
public final class TopicLists {
    /** A node closes the connection if it can't list, and a second node is asked only in case the first had failed. */
    private static final RetryPolicy POLICY = new RetryPolicy(2, Duration.ofSeconds(3), RetryPolicy.TIMEOUT);

    private final Forwarder forwarder;
    private final Function<KafkaRequest, SingleBroker> brokers;
    private final MemoryPool responses;
    private final Executor thread;
    private final Executor rewriter;
    private final List<KafkaRequest> waiting = new ArrayList<>();
    private boolean listing;

    /**
     * @param thread the forwarder's, which also owns this object's state
     * @param rewriter where a long list is rewritten without delaying fetches
     */
    public TopicLists(
            Forwarder forwarder,
            Function<KafkaRequest, SingleBroker> brokers,
            MemoryPool responses,
            Executor thread,
            Executor rewriter) {
        this.forwarder = forwarder;
        this.brokers = brokers;
        this.responses = responses;
        this.thread = thread;
        this.rewriter = rewriter;
    }

    public void list(KafkaRequest request) {
        waiting.add(request);
        if (!listing) {
            startNext();
        }
    }

    private void startNext() {
        listing = !waiting.isEmpty();
        if (!listing) {
            return;
        }
        KafkaRequest first = waiting.get(0);
        SingleBroker broker = brokers.apply(first);
        Predicate<KafkaRequest> sharesTheList = request ->
                request.version() == first.version() && brokers.apply(request).equals(broker);
        Queue<KafkaRequest> askers = new ArrayDeque<>();
        waiting.removeIf(request -> (request.equals(first) || sharesTheList.test(request)) && askers.add(request));
        long startedAtNanos = System.nanoTime();
        forwarder.forward(
                first,
                VerbatimCall.toAnyNode(first, POLICY)
                        .onAnswer(response -> rewrite(response, broker, askers))
                        .onFailure(() -> failed(askers, startedAtNanos)));
    }

    /** Nodes refuse at once if there are too many topics, and are slow if an owner is away. */
    private void failed(Queue<KafkaRequest> askers, long startedAtNanos) {
        if (System.nanoTime() - startedAtNanos >= POLICY.hold().toNanos()) {
            putOff(askers);
        } else {
            refuse(askers);
        }
        thread.execute(this::startNext);
    }

    private void putOff(Queue<KafkaRequest> askers) {
        askers.removeIf(asker -> OwnerlessTopics.awaitsNextList(asker) && waiting.add(asker));
        refuse(askers);
    }

    private void rewrite(RawMessage response, SingleBroker broker, Queue<KafkaRequest> askers) {
        CompletableFuture<?> unused = CompletableFuture.supplyAsync(() -> broker.metadata(response), rewriter)
                .whenCompleteAsync(
                        Bugs.guarded((list, failure) -> {
                            if (failure == null) {
                                answerInTurn(askers, broker, list);
                            } else {
                                refuse(askers);
                                thread.execute(this::startNext);
                            }
                        }),
                        thread);
    }

    /** One at a time, so that the copies stay within the memory for responses. */
    private void answerInTurn(Queue<KafkaRequest> askers, SingleBroker broker, RawMessage list) {
        KafkaRequest asker = askers.poll();
        if (asker == null) {
            startNext();
            return;
        }
        Runnable next = () -> thread.execute(() -> answerInTurn(askers, broker, list));
        if (asker.client().dropsTopicsThatAListLacks()) {
            RawMessage question =
                    RawMessage.of(ListTags.subscribedBy(asker.clientHost(), asker.clientId()), Api.METADATA.newest());
            forwarder.forward(
                    asker,
                    VerbatimCall.toAnyNode(asker, POLICY)
                            .withBody(question)
                            .onAnswer(members ->
                                    rewriter.execute(() -> answerWithMembers(asker, broker, list, members, next)))
                            .onFailure(() -> {
                                // Each further lookup would wait for the same owner.
                                Queue<KafkaRequest> later = new ArrayDeque<>(List.of(asker));
                                askers.removeIf(
                                        other -> other.client().dropsTopicsThatAListLacks() && later.add(other));
                                putOff(later);
                                next.run();
                            }));
        } else {
            answer(asker, list, next);
        }
    }

    /** @param members describes those of unlisted families to which the client subscribes */
    private void answerWithMembers(
            KafkaRequest asker, SingleBroker broker, RawMessage list, RawMessage members, Runnable next) {
        try {
            var more = members.parse(new MetadataResponseData()).topics();
            answer(asker, more.isEmpty() ? list : broker.metadata(list, more), next);
        } catch (RuntimeException e) {
            asker.fail(e);
            next.run();
        }
    }

    private void answer(KafkaRequest asker, RawMessage list, Runnable next) {
        Runnable answer = () -> asker.onIoThread(() -> {
            asker.guarded(() -> asker.answer(list));
            next.run();
        });
        if (responses.take(0, answer)) {
            answer.run();
        }
    }

    private static void refuse(Queue<KafkaRequest> askers) {
        askers.forEach(asker -> asker.hangUp("no node would list all topics; the nodes' logs say why"));
    }
}
