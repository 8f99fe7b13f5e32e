package io.cleave.server.kafka.api;

import io.cleave.common.ListTags;
import io.cleave.core.Bugs;
import io.cleave.core.listing.ListPage;
import io.cleave.core.listing.ListQuery;
import io.cleave.core.protocol.TurnedAway;
import io.cleave.core.ring.HashRange;
import io.cleave.core.table.NodeInfo;
import io.cleave.core.table.Table;
import io.cleave.core.topic.TopicInfo;
import io.cleave.server.config.Setting;
import io.cleave.server.kafka.api.SubscribedMembers.Subscriber;
import io.cleave.server.kafka.common.TopicDirectory;
import io.cleave.server.kafka.common.WholeCopies;
import io.cleave.server.kafka.memory.Limits;
import io.cleave.server.kafka.memory.MemoryPool;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.SharedResponse;
import io.cleave.server.kafka.wire.ShownLeaders;
import io.cleave.server.listing.TopicLister;
import io.cleave.server.util.IntervalLimiter;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.message.MetadataResponseData;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Lists topics: all at once for a stock client, or a page at a time for Cleave's.
 *
 * <p>A stock client's list has every topic outside the unlisted families, or its connection is closed. Metadata has no field for an error of the whole
 * response, and Kafka's admin client takes an entry with an error for a topic, so any other answer would pass for a
 * list. It also has the members of those families to which the client subscribes, if the client would otherwise give them up.
 */
public final class TopicListApi {
    private static final Logger LOG = LoggerFactory.getLogger(TopicListApi.class);

    /** Rides out a failover. A request may wait for two listings, and a stock client gives up on it after 30 s. */
    private static final Duration TIMEOUT = Duration.ofSeconds(10);

    /** Refused clients ask again at once, and finding out that there are too many topics costs as much as a list. */
    private static final Duration REFUSAL_STANDS = Duration.ofSeconds(5);

    private static final Duration MAX_REST = Duration.ofSeconds(2);

    /** How long one list may wait for a token's memory while other tokens wait for theirs. */
    private static final Duration PATIENCE = Duration.ofMillis(500);

    private static final Duration LOOK_AGAIN = Duration.ofMillis(50);

    /** Bounds the pages in memory, however many clients ask and however slowly they read. */
    private static final int MAX_OPEN_PAGES = 8;

    /** What a listing counts as against a token's quota. Every owner scans all its topics, however few the token may see. */
    private static final int LISTING_COST_BYTES = 256 << 10;

    private record Refused(ListQuery query, long atNanos) {}

    private final NodeInfo self;
    private final Supplier<Table> tables;
    private final TopicLister lister;
    private final SubscribedMembers subscribed;
    private final MemoryPool responses;
    private final WholeCopies copies;
    private final ListQuery everything;
    private final ScheduledExecutorService thread;
    private final Semaphore openPages = new Semaphore(MAX_OPEN_PAGES);
    private final IntervalLimiter warnings = new IntervalLimiter(Duration.ofSeconds(30));

    /** Those whose tokens see the same topics share their next listing. The running one began before they asked, and may lack a topic that they know of. */
    private final Map<ListQuery, Queue<KafkaRequest>> waiting = new LinkedHashMap<>();

    private final Map<ListQuery, Long> refusedUntilNanos = new HashMap<>();

    private volatile @Nullable Refused lastRefused;
    private boolean listing;
    private long startedAtNanos;

    /** @param thread one thread, which owns this object's state */
    public TopicListApi(
            NodeInfo self,
            Supplier<Table> tables,
            TopicLister lister,
            TopicDirectory directory,
            MemoryPool responses,
            WholeCopies copies,
            Limits limits,
            int maxTopics,
            ScheduledExecutorService thread) {
        this.self = self;
        this.tables = tables;
        this.lister = lister;
        subscribed = new SubscribedMembers(lister, directory);
        this.responses = responses;
        this.copies = copies;
        this.thread = thread;
        everything = new ListQuery("", ListQuery.START, Math.max(1, maxTopics), limits.listedNameBytes(), TIMEOUT);
    }

    /** It waits for memory first, so that a token whose clients don't read holds none of the open pages. */
    void listPage(KafkaRequest request, ListQuery query) {
        MemoryPool share = request.memory().shareOf(responses);
        Runnable granted = () -> thread.execute(() -> {
            var unused = answerWithPage(request, query)
                    .exceptionally(request::fail)
                    .thenRun(() -> share.giveBack(ListQuery.MAX_PAGE_BYTES))
                    .exceptionally(Bugs::report);
        });
        if (share.take(ListQuery.MAX_PAGE_BYTES, granted)) {
            granted.run();
        }
    }

    /** An answer without a page tells Cleave's client to ask again. */
    private CompletableFuture<Void> answerWithPage(KafkaRequest request, ListQuery query) {
        if (request.hasLostItsClient() || !openPages.tryAcquire()) {
            request.guarded(() -> request.answer(ClusterMetadata.bare(tables.get())));
            return CompletableFuture.completedFuture(null);
        }
        request.access().principal().chargeAsIf(LISTING_COST_BYTES);
        return lister.list(query.within(request.access().scope())).thenAccept(page -> {
            openPages.release();
            MetadataResponseData response = ClusterMetadata.bare(tables.get());
            if (!page.isStuckAt(query.from())) {
                ListTags.putPage(page.names(), page.next(), response);
            }
            request.answer(response);
        });
    }

    /** For a gateway, which adds them to its client's list. */
    CompletableFuture<Optional<List<TopicInfo>>> subscribedBy(KafkaRequest.Origin client, KafkaRequest request) {
        List<String> unlisted = tables.get().unlistedPrefixes();
        if (unlisted.isEmpty()) {
            return CompletableFuture.completedFuture(Optional.of(List.of()));
        }
        return request.memory()
                .awaitTurn()
                .thenCompose(now ->
                        subscribed.of(new Subscriber(client, request.access().scope()), everything.without(unlisted)));
    }

    void listAll(KafkaRequest request) {
        request.on(thread, () -> {
            enqueue(request);
            startListing();
        });
    }

    /** Whether it has refused a client lately for the number of topics, and no family has been declared since. From any thread. */
    public boolean isRefusingClients() {
        Refused last = lastRefused;
        return last != null
                && System.nanoTime() - last.atNanos() < TurnedAway.REPORTED_FOR.toNanos()
                && isCurrent(last.query());
    }

    private boolean isCurrent(ListQuery query) {
        return query.excluded().equals(tables.get().unlistedPrefixes());
    }

    private void enqueue(KafkaRequest request) {
        ListQuery query = everything
                .without(tables.get().unlistedPrefixes())
                .within(request.access().scope());
        waiting.computeIfAbsent(query, absent -> byVersion()).add(request);
    }

    private void startListing() {
        refusedUntilNanos.values().removeIf(until -> System.nanoTime() - until >= 0);
        while (!listing && !waiting.isEmpty()) {
            ListQuery query = waiting.keySet().iterator().next();
            Queue<KafkaRequest> askers = Objects.requireNonNull(waiting.remove(query));
            if (refusedUntilNanos.containsKey(query)) {
                refuseAsTooMany(query, askers);
            } else {
                askers.element().access().principal().chargeAsIf(LISTING_COST_BYTES);
                listing = true;
                startedAtNanos = System.nanoTime();
                var unused = lister.list(query)
                        .thenAcceptAsync(page -> listed(query, page, askers), thread)
                        .exceptionally(failure -> {
                            askers.forEach(asker -> asker.fail(failure));
                            finishListing();
                            return null;
                        });
            }
        }
    }

    private void listed(ListQuery query, ListPage page, Queue<KafkaRequest> askers) {
        if (!isCurrent(query)) {
            askers.forEach(this::enqueue);
            finishListing();
            return;
        }
        if (page.next().isEmpty()
                && page.topics().stream().mapToLong(TopicInfo::partitions).sum() <= everything.maxNames()) {
            new Handout(query, askers, page).next();
            return;
        }
        if (page.timedOut()) {
            putOff(
                    askers,
                    "no owner has answered for hash "
                            + HashRange.format(page.next().getAsLong()) + " in time");
        } else {
            refusedUntilNanos.put(query, System.nanoTime() + REFUSAL_STANDS.toNanos());
            refuseAsTooMany(query, askers);
        }
        finishListing();
    }

    private void putOff(Queue<KafkaRequest> askers, String reason) {
        for (KafkaRequest asker : askers) {
            if (OwnerlessTopics.awaitsNextList(asker)) {
                enqueue(asker);
            } else {
                asker.hangUp("all topics can't be listed just now, since " + reason);
            }
        }
    }

    /**
     * Sends one list to those who asked for it. It goes to one at a time, so that the copies stay within the node's memory for
     * responses and fetches get turns between.
     */
    private final class Handout {
        private final ListQuery query;
        private final Queue<KafkaRequest> askers;
        private final ListPage page;
        private final Table table = tables.get();
        private final long beganAtNanos = System.nanoTime();

        /** The asker whose token has no memory just now, or whose subscriptions are being looked up. */
        private @Nullable KafkaRequest blocked;

        private @Nullable SharedResponse response;
        private ShownLeaders leadersInResponse = ShownLeaders.OWNERS;

        Handout(ListQuery query, Queue<KafkaRequest> askers, ListPage page) {
            this.query = query;
            this.askers = askers;
            this.page = page;
        }

        private SharedResponse responseWith(ShownLeaders leaders) {
            if (response == null || !leaders.equals(leadersInResponse)) {
                leadersInResponse = leaders;
                response = new SharedResponse(() -> describe(leaders, List.of()));
            }
            return response;
        }

        private MetadataResponseData describe(ShownLeaders leaders, List<TopicInfo> members) {
            Set<String> added = members.stream().map(TopicInfo::name).collect(Collectors.toSet());
            return new ClusterMetadata(self, table, leaders, copies.count())
                    .describe(Stream.concat(
                                    page.topics().stream().filter(topic -> !added.contains(topic.name())),
                                    members.stream())
                            .map(ClusterMetadata.Entry::of)
                            .toList());
        }

        void next() {
            KafkaRequest asker = askers.poll();
            for (; asker != null && asker.hasLostItsClient(); asker = askers.poll()) {
                asker.answerNothing();
            }
            if (asker == null) {
                finishListing();
            } else if (needsLookup(asker)) {
                addSubscribedMembers(asker);
            } else {
                answerWhenThereIsRoom(asker, List.of());
            }
        }

        private boolean needsLookup(KafkaRequest asker) {
            return !query.excluded().isEmpty() && asker.client().dropsTopicsThatAListLacks();
        }

        /** As late as can be, since the client may have joined its group while it waited. */
        private void addSubscribedMembers(KafkaRequest asker) {
            blocked = asker;
            var unused = subscribed
                    .of(new Subscriber(asker.origin(), asker.access().scope()), query)
                    .exceptionally(failure -> Optional.ofNullable(asker.fail(failure)))
                    .thenAccept(found -> thread.execute(() -> {
                        if (!asker.equals(blocked)) {
                            return;
                        }
                        blocked = null;
                        if (found.isPresent()) {
                            answerWhenThereIsRoom(asker, found.get());
                        } else {
                            // Each further lookup would wait for that owner again.
                            Queue<KafkaRequest> later = new ArrayDeque<>(List.of(asker));
                            askers.removeIf(other -> needsLookup(other) && later.add(other));
                            putOff(later, "an owner hasn't answered in time");
                            next();
                        }
                    }))
                    .exceptionally(Bugs::report);
            makeWayIfDue(asker);
        }

        private void answerWhenThereIsRoom(KafkaRequest asker, List<TopicInfo> members) {
            blocked = asker;
            Runnable granted = () -> thread.execute(() -> answer(asker, members));
            if (asker.memory().shareOf(responses).take(0, granted)) {
                granted.run();
            } else {
                makeWayIfDue(asker);
            }
        }

        private void answer(KafkaRequest asker, List<TopicInfo> members) {
            if (asker.equals(blocked)) {
                blocked = null;
                asker.guarded(() -> asker.answer(
                        members.isEmpty()
                                ? responseWith(asker.leaders())
                                : new SharedResponse(() -> describe(asker.leaders(), members))));
                // By way of the connection's thread, which has charged the budget for the answer by then.
                asker.onIoThread(() -> thread.execute(this::next));
            }
        }

        /** A token whose clients are slow to read gets a later list, if other tokens are waiting. */
        private void makeWayIfDue(KafkaRequest asker) {
            if (!asker.equals(blocked)) {
                return;
            }
            Predicate<KafkaRequest> sameToken = other ->
                    other.access().principalName().equals(asker.access().principalName());
            if (System.nanoTime() - beganAtNanos < PATIENCE.toNanos()
                    || Stream.concat(askers.stream(), waiting.values().stream().flatMap(Queue::stream))
                            .allMatch(sameToken)) {
                thread.schedule(Bugs.guarded(() -> makeWayIfDue(asker)), LOOK_AGAIN.toNanos(), TimeUnit.NANOSECONDS);
                return;
            }
            blocked = null;
            Queue<KafkaRequest> later = Objects.requireNonNullElseGet(waiting.remove(query), TopicListApi::byVersion);
            later.add(asker);
            askers.stream().filter(sameToken).forEach(later::add);
            askers.removeIf(sameToken);
            waiting.put(query, later);
            next();
        }
    }

    /** So that the list is encoded only once for each version and home. */
    private static Queue<KafkaRequest> byVersion() {
        return new PriorityQueue<>(Comparator.comparingInt(KafkaRequest::version)
                .thenComparingInt(asker -> asker.home().map(NodeInfo::id).orElse(-1)));
    }

    /** Rests as long as the listing took, or clients that ask without a pause would keep a core busy. */
    private void finishListing() {
        long restNanos = Math.min(System.nanoTime() - startedAtNanos, MAX_REST.toNanos());
        Runnable resume = () -> {
            listing = false;
            startListing();
        };
        thread.schedule(Bugs.guarded(resume), restNanos, TimeUnit.NANOSECONDS);
    }

    private void refuseAsTooMany(ListQuery query, Queue<KafkaRequest> askers) {
        lastRefused = new Refused(query, System.nanoTime());
        if (warnings.isDue()) {
            LOG.warn(
                    "Refused to list all topics for a Kafka client, since they have more than {} partitions ({}) or their names"
                            + " take more than {} MiB. Leave the largest prefix out of the list with"
                            + " 'cleave family add PREFIX --unlisted', or have the client name its topics.",
                    everything.maxNames(),
                    Setting.MAX_LISTED_TOPICS.key(),
                    everything.maxBytes() >> 20);
        }
        askers.forEach(asker -> asker.hangUp(
                "it asked for all topics, and there are too many; see " + Setting.MAX_LISTED_TOPICS.key()));
    }
}
