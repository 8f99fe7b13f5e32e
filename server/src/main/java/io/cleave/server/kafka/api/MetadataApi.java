package io.cleave.server.kafka.api;

import com.google.common.hash.HashCode;
import com.google.common.hash.Hashing;
import io.cleave.common.ListTags;
import io.cleave.common.Tags;
import io.cleave.core.access.Permission;
import io.cleave.core.access.Scope;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.lifecycle.ReservedNames;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.TopicOrder;
import io.cleave.core.protocol.TopicResult;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.TopicId;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Outcome;
import io.cleave.core.topic.TopicAction;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.kafka.common.InternalTopics;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.TopicIds;
import io.cleave.server.kafka.common.WholeCopies;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.memory.WideRequests;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LateRequestGuard;
import io.cleave.server.kafka.wire.SharedResponse;
import io.cleave.server.kafka.wire.ShownLeaders;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.message.MetadataResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.jspecify.annotations.Nullable;

/** Shows the ring to a stock client as brokers and leaders, and to a ring-aware one as it is. */
public final class MetadataApi {
    /** Bounds a response's memory, as the limit on a list of all topics does by default. */
    private static final int MAX_PARTITIONS = 250_000;

    /** A response with more partitions than this beyond its topics' first is much larger than its request. */
    private static final int FEW_PARTITIONS = 256;

    private static final int BYTES_PER_PARTITION = 48;
    private static final short FIRST_VERSION_BY_ID = 12;

    /** All that the answer to a request depends on. */
    private record Question(
            HashCode body,
            short version,
            String token,
            Scope scope,
            boolean mayBeLate,
            boolean listsEvicted,
            ShownLeaders leaders) {}

    private record Findings(List<ClusterMetadata.Entry> entries, SharedResponse response) {}

    /** After a change of owner, every member of a group asks about all of the group's topics, in the same bytes. */
    private final SharedRounds<Question, Optional<Findings>> wideRequests = new SharedRounds<>();

    private final NodeInfo self;
    private final Supplier<Table> tables;

    /** A ring-aware client asks only when it suspects a change. If there is none to tell, this node may be behind too. */
    private final Runnable refreshTable;

    private final TopicLookups lookups;
    private final TopicListApi lists;
    private final RingUpdates ringUpdates;
    private final RingWaits ringWaits;
    private final MemoryPool responses;
    private final WholeCopies copies;

    public MetadataApi(
            NodeInfo self,
            Supplier<Table> tables,
            Runnable refreshTable,
            TopicDirectory directory,
            TopicListApi lists,
            RingUpdates ringUpdates,
            RingWaits ringWaits,
            MemoryPool responses,
            WholeCopies copies) {
        this.self = self;
        this.tables = tables;
        this.refreshTable = refreshTable;
        lookups = new TopicLookups(directory, tables);
        this.lists = lists;
        this.ringUpdates = ringUpdates;
        this.ringWaits = ringWaits;
        this.responses = responses;
        this.copies = copies;
    }

    /** Versions 10 and 11 have a field for a topic's id, but their answers can't say that no topic has it. Kafka refuses them too. */
    public static MetadataRequestData parse(KafkaRequest request) {
        MetadataRequestData asked = request.parse(new MetadataRequestData());
        if (request.version() < FIRST_VERSION_BY_ID
                && asked.topics() != null
                && asked.topics().stream().anyMatch(topic -> !topic.topicId().equals(Uuid.ZERO_UUID))) {
            throw new MalformedException("a topic can be asked for by its id only from version " + FIRST_VERSION_BY_ID);
        }
        return asked;
    }

    public void handle(
            KafkaRequest request, LateRequestGuard lateRequests, OwnerlessTopics ownerless, Executor thread) {
        if (request.size() < WideRequests.SMALLEST_BYTES || request.client().isNoConsumer()) {
            handleAlone(request, lateRequests, ownerless, thread);
            return;
        }
        Question question = new Question(
                Hashing.sha256().hashBytes(request.body().buffer()),
                request.version(),
                request.access().principalName(),
                request.access().scope(),
                lateRequests.mayBeLate(request),
                request.client().needsEvictedNodesListed(),
                request.leaders());
        request.memory().deferParsing();
        var place = wideRequests.join(
                question,
                () -> request.memory()
                        .awaitTurnToParse()
                        .thenComposeAsync(
                                now -> findForAll(request, lateRequests, question.listsEvicted(), thread), thread));
        request.after(place.result(), thread, () -> {
            Findings found = place.result().join().orElse(null);
            if (found == null) {
                request.after(
                        request.memory().awaitTurnToParse(),
                        thread,
                        () -> handleAlone(request, lateRequests, ownerless, thread));
            } else if (!ownerless.withhold(
                    request,
                    lacksPartitions(found.entries()),
                    () -> handle(request, lateRequests, ownerless, thread))) {
                answerWhenThereIsRoom(request, found.entries(), place.leads() ? null : found.response(), thread);
            }
        });
    }

    /** Empty if the request has Cleave's own fields, or names no topics. */
    private CompletableFuture<Optional<Findings>> findForAll(
            KafkaRequest request, LateRequestGuard lateRequests, boolean listsEvicted, Executor thread) {
        MetadataRequestData asked = parse(request);
        if (asked.topics() == null
                || asked.topics().isEmpty()
                || !asked.unknownTaggedFields().isEmpty()) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return find(request, topicsOf(request, asked), asked.allowAutoTopicCreation(), lateRequests, thread)
                .thenApply(entries -> Optional.of(new Findings(
                        entries, new SharedResponse(() -> describe(entries, listsEvicted, request.leaders())))));
    }

    private void handleAlone(
            KafkaRequest request, LateRequestGuard lateRequests, OwnerlessTopics ownerless, Executor thread) {
        MetadataRequestData asked = parse(request);
        if (asked.topics() == null || (request.version() == 0 && asked.topics().isEmpty())) {
            lists.listAll(request);
            return;
        }
        Optional<ListQuery> page = ListTags.query(asked);
        if (page.isPresent()) {
            lists.listPage(request, page.get());
            return;
        }
        Optional<KafkaRequest.Origin> subscriber = ListTags.subscriber(asked, KafkaRequest.Origin::new);
        if (subscriber.isPresent()) {
            var found = lists.subscribedBy(subscriber.get(), request);
            request.after(
                    found,
                    thread,
                    () -> found.join()
                            .ifPresentOrElse(
                                    topics -> answerWhenThereIsRoom(
                                            request,
                                            topics.stream()
                                                    .map(ClusterMetadata.Entry::of)
                                                    .toList(),
                                            null,
                                            thread),
                                    () -> request.hangUp("its client's subscriptions can't be found just now")));
            return;
        }
        if (asked.topics().isEmpty() && request.tags().ringVersion().isPresent()) {
            handleRingQuestion(request, asked, thread);
            return;
        }
        lookUp(request, topicsOf(request, asked), asked.allowAutoTopicCreation(), lateRequests, ownerless, thread);
    }

    private static Set<PartitionRef> topicsOf(KafkaRequest request, MetadataRequestData asked) {
        request.memory().holdEntries(asked.topics().size());
        Set<PartitionRef> topics = new LinkedHashSet<>();
        asked.topics().forEach(topic -> topics.add(TopicIds.partition(topic.name(), topic.topicId(), 0)));
        return topics;
    }

    private void lookUp(
            KafkaRequest request,
            Set<PartitionRef> topics,
            boolean wantsTopicsCreated,
            LateRequestGuard lateRequests,
            OwnerlessTopics ownerless,
            Executor thread) {
        var found = find(request, topics, wantsTopicsCreated, lateRequests, thread);
        Runnable askAgain = () -> lookUp(request, topics, wantsTopicsCreated, lateRequests, ownerless, thread);
        found.thenAccept(entries -> request.guarded(() -> {
                    if (!ownerless.withhold(request, lacksPartitions(entries), askAgain)) {
                        answerWhenThereIsRoom(request, entries, null, thread);
                    }
                }))
                .exceptionally(request::fail);
    }

    private static boolean lacksPartitions(List<ClusterMetadata.Entry> entries) {
        return entries.stream().anyMatch(topic -> topic.error() == Errors.LEADER_NOT_AVAILABLE);
    }

    /** Call it on the thread, where it also completes. */
    private CompletableFuture<List<ClusterMetadata.Entry>> find(
            KafkaRequest request,
            Set<PartitionRef> topics,
            boolean wantsTopicsCreated,
            LateRequestGuard lateRequests,
            Executor thread) {
        // A client that still wants a missing topic asks again.

        boolean mayCreate = wantsTopicsCreated && !lateRequests.mayBeLate(request);
        List<TopicOrder> orders = new ArrayList<>();
        List<ClusterMetadata.Entry> entries = new ArrayList<>();
        for (PartitionRef topic : topics) {
            if (Refusal.of(topic) != null) {
                entries.add(ClusterMetadata.Entry.refused(topic, Errors.INVALID_TOPIC_EXCEPTION));
            } else if (topic.hasName() && !request.access().may(Permission.DESCRIBE, topic.topic())) {
                entries.add(ClusterMetadata.Entry.refused(topic, Errors.TOPIC_AUTHORIZATION_FAILED));
            } else {
                boolean creates = mayCreate
                        && topic.hasName()
                        && !InternalTopics.include(topic.topic())
                        && request.access().scope().permits(Permission.WRITE, topic.topic());
                orders.add(
                        creates
                                ? ReservedNames.automaticCreation(topic, tables.get())
                                : TopicOrder.of(TopicAction.CHECK, topic));
            }
        }
        return lookups.submit(orders, request.lateness()::isStillWanted, thread)
                .thenApplyAsync(
                        results -> {
                            for (int i = 0; i < orders.size(); i++) {
                                entries.add(entryOf(
                                        request, orders.get(i).partition(), results.get(i), wantsTopicsCreated));
                            }
                            return entries;
                        },
                        thread);
    }

    private static ClusterMetadata.Entry entryOf(
            KafkaRequest request, PartitionRef asked, TopicResult result, boolean wantsItCreated) {
        // A topic that was asked for by its id has had no name until now.
        if (result.topic() != null
                && !request.access().may(Permission.DESCRIBE, result.found().name())) {
            return ClusterMetadata.Entry.refused(asked, Errors.TOPIC_AUTHORIZATION_FAILED);
        }
        if (result.outcome() == Outcome.TOPIC_QUOTA_EXCEEDED) {
            request.access().auditRefusal(asked.topic(), Errors.POLICY_VIOLATION);
        }
        if (!result.isDecided()) {
            return ClusterMetadata.Entry.refused(asked, Errors.LEADER_NOT_AVAILABLE);
        }
        if (result.outcome() == Outcome.NO_SUCH_TOPIC && wantsItCreated && InternalTopics.include(asked.topic())) {
            return ClusterMetadata.Entry.refused(asked, InternalTopics.NOT_CREATED.error());
        }
        return switch (result.outcome()) {
            case OK, ALREADY_EXISTS -> ClusterMetadata.Entry.of(result.found());
            case NO_SUCH_TOPIC ->
                ClusterMetadata.Entry.refused(
                        asked, asked.hasName() ? Errors.UNKNOWN_TOPIC_OR_PARTITION : Errors.UNKNOWN_TOPIC_ID);
            // The topic couldn't be created. Its client is given the route, since only an append's refusal has room to
            // say why.
            default ->
                ClusterMetadata.Entry.of(new TopicInfo(
                        asked.topic(),
                        result.outcome() == Outcome.NAME_COLLIDES ? TopicId.TWIN_LIFE : TopicId.NO_LIFE,
                        1));
        };
    }

    private void handleRingQuestion(KafkaRequest request, MetadataRequestData asked, Executor thread) {
        if (asked.unknownTaggedFields().stream().anyMatch(field -> field.tag() == Tags.AWAIT_RING)) {
            ringWaits
                    .newerThan(request.tags().ring())
                    .thenRun(() -> request.on(thread, () -> answerWithRing(request)))
                    .exceptionally(request::fail);
        } else if (!answerWithRing(request)) {
            refreshTable.run();
        }
    }

    /**
     * Says whether there was news. When a node falls silent every client asks this, so the answer lists no brokers. A
     * ring has its own addresses.
     */
    private boolean answerWithRing(KafkaRequest request) {
        MetadataResponseData response = ClusterMetadata.bare(tables.get());
        boolean told = ringUpdates.attachIfNews(request, response);
        request.answer(response);
        return told;
    }

    /** The limits on requests don't bound responses about topics with many partitions, so those take turns with fetches. */
    private void answerWhenThereIsRoom(
            KafkaRequest request,
            List<ClusterMetadata.Entry> topics,
            @Nullable SharedResponse shared,
            Executor thread) {
        long partitions =
                topics.stream().mapToLong(ClusterMetadata.Entry::partitions).sum();
        if (partitions > MAX_PARTITIONS) {
            request.hangUp("it asked about more than " + MAX_PARTITIONS + " partitions at once");
        } else if (shared == null && partitions <= topics.size() + FEW_PARTITIONS) {
            answer(request, topics);
        } else {
            long bytes = partitions * BYTES_PER_PARTITION + (shared == null ? 0 : request.size());
            Runnable answer = shared == null ? () -> answer(request, topics) : () -> request.answer(shared);
            Runnable granted = () -> request.on(thread, () -> {
                request.guarded(answer);
                // By then the connection has charged the budget for the response itself.
                request.onIoThread(() -> request.memory().shareOf(responses).giveBack(bytes));
            });
            MemoryPool budget = request.memory().shareOf(responses);
            boolean taken = shared != null && budget.tryTake(bytes);
            if (shared != null && !taken) {
                // It may outlast the request that has counted them so far.
                request.memory().holdEntries(topics.size());
            }
            if (taken || budget.take(bytes, granted)) {
                granted.run();
            }
        }
    }

    private MetadataResponseData describe(
            List<ClusterMetadata.Entry> topics, boolean listsEvicted, ShownLeaders leaders) {
        ClusterMetadata cluster = new ClusterMetadata(self, tables.get(), leaders, copies.count());
        MetadataResponseData response = cluster.describe(topics);
        if (listsEvicted) {
            cluster.standInForEvictedNodes(response);
        }
        return response;
    }

    private void answer(KafkaRequest request, List<ClusterMetadata.Entry> topics) {
        MetadataResponseData response =
                describe(topics, !topics.isEmpty() && request.client().needsEvictedNodesListed(), request.leaders());
        if (request.tags().ringVersion().isPresent() && !ringUpdates.attach(request, response)) {
            refreshTable.run();
        }
        request.answer(response);
    }
}
