package io.cleave.server.kafka.produce;

import io.cleave.common.RangeTags;
import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.access.Permission;
import io.cleave.core.log.LogReader;
import io.cleave.core.node.state.Broker;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.relay.Relaying;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.ring.ProducerTransaction;
import io.cleave.core.table.Table;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import io.cleave.server.kafka.common.Batches;
import io.cleave.server.kafka.common.DestinationHints;
import io.cleave.server.kafka.common.InternalTopics;
import io.cleave.server.kafka.common.Refusal;
import io.cleave.server.kafka.common.RingUpdates;
import io.cleave.server.kafka.produce.ProduceRequest.Part;
import io.cleave.server.kafka.topic.TopicAuthorizer;
import io.cleave.server.kafka.wire.Backlog;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.RequestMetrics;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.message.ProduceResponseData.NodeEndpoint;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/** Appends. A request is checked on its I/O thread and becomes one call to the node. */
public final class ProduceApi {
    public static final Refusal BAD_ACKS = new Refusal(Errors.INVALID_REQUIRED_ACKS, "acks must be 0, 1 or all");

    /** A gateway passes this on as NOT_LEADER_OR_FOLLOWER. If it were told that, it would send the batch again by itself. */
    public static final Refusal BACK_THROUGH_GATEWAY =
            new Refusal(Errors.FENCED_LEADER_EPOCH, "the producer itself must send this again; nothing was stored");

    /** A carrier's answer may take long, and a connection is answered in order. Only gateways and Cleave's client are told this. */
    public static final Refusal NEEDS_OWN_CONNECTION = new Refusal(
            Errors.PREFERRED_LEADER_NOT_AVAILABLE,
            "send a carrier's batches over another connection; nothing was stored");

    private static final Refusal NOT_ITS_ID =
            new Refusal(Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED, "the token doesn't permit this transactional id");

    /** Other tokens get an inflating thread after so many batches. Even a batch of one byte can take it for 0.1 ms. */
    private static final int BATCHES_PER_TURN = 256;

    private final Broker broker;
    private final Supplier<Table> tables;
    private final Relaying relaying;
    private final TopicAuthorizer authorizer;
    private final RingUpdates ringUpdates;
    private final DestinationHints destinations;
    private final Function<String, Executor> inflaters;
    private final UnknownProducerErrors unknownProducers = new UnknownProducerErrors();
    private final Resumptions resumptions = new Resumptions();
    private final RebatchedRetries rebatched;

    /** @param inflaters where a token's compressed batches are checked, since that can take long enough to delay others */
    public ProduceApi(
            int self,
            Broker broker,
            Relaying relaying,
            TopicAuthorizer authorizer,
            Supplier<Table> tables,
            RingUpdates ringUpdates,
            LogReader logs,
            Function<String, Executor> inflaters) {
        rebatched = new RebatchedRetries(broker, logs);
        destinations = new DestinationHints(self, tables);
        this.broker = broker;
        this.tables = tables;
        this.relaying = relaying;
        this.authorizer = authorizer;
        this.ringUpdates = ringUpdates;
        this.inflaters = inflaters;
    }

    public void handle(KafkaRequest request, StockRoute route) {
        ProduceRequest asked = ProduceRequest.parse(request);
        if (request.access().isLimited()) {
            request.inTurnAfter(
                    authorizer.decide(
                            request,
                            Permission.WRITE,
                            asked.parts().stream().map(Part::partition).toList()),
                    decisions -> start(request, route, asked, decisions));
        } else {
            start(request, route, asked, null);
        }
    }

    private void start(
            KafkaRequest request,
            StockRoute route,
            ProduceRequest asked,
            TopicAuthorizer.@Nullable Decisions decisions) {
        Production production = new Production(request, route, asked, decisions);
        boolean takesTurns = isCostlyToCheck(asked) || SlicedAppends.areNeededFor(request);
        if (takesTurns || asked.relayTicket() != null || asked.transaction() != null) {
            request.readPromptly();
        }
        if (takesTurns) {
            request.inTurnOn(inflaters.apply(request.access().principalName()), () -> {
                // A producer that wants no answer may well hang up at once.
                if (asked.acks() != 0 && request.hasLostItsClient()) {
                    request.answerNothing();
                    return true;
                }
                return production.advance(asked, BATCHES_PER_TURN);
            });
        } else {
            production.advance(asked, Integer.MAX_VALUE);
        }
    }

    private static boolean isCostlyToCheck(ProduceRequest asked) {
        for (int i = 0; i < asked.parts().size(); i++) {
            ByteBuffer batch = asked.parts().get(i).batch();
            if (Batches.isCompressed(batch) || batch.limit() > Append.MAX_MIRRORED_BYTES) {
                return true;
            }
        }
        return false;
    }

    /** As far as that is known before its owner has seen it. */
    private boolean willBeCopied(PartitionRef partition) {
        return broker.isKnownCarrier(partition.hash()) || tables.get().hasFeedFor(partition.topic());
    }

    /** One request, from the check of its batches until the node has answered. */
    private final class Production {
        private final KafkaRequest request;
        private final StockRoute route;
        private final short acks;
        private final ProducerKind clientsKind;
        private final boolean isRelayed;
        private final @Nullable ProducerTransaction transaction;
        private final BatchChecker checker;
        private final ProduceAnswer response;

        /** The places in the request of the batches that go to the node. */
        private final int[] awaited;

        /** Whose each of the awaited batches is. */
        private final ProducerKind[] kinds;

        /** Null unless the token is limited. */
        private final TopicAuthorizer.@Nullable Decisions decisions;

        private @Nullable Refusal lastRefusal;
        private int checked;

        Production(
                KafkaRequest request,
                StockRoute route,
                ProduceRequest asked,
                TopicAuthorizer.@Nullable Decisions decisions) {
            this.route = route;
            this.decisions = decisions;
            this.request = request;
            acks = asked.acks();
            clientsKind = ProducerKind.of(request);
            isRelayed = asked.relayTicket() != null;
            transaction = asked.transaction();
            response = new ProduceAnswer(asked.parts());
            checker = new BatchChecker(response.batches(), request.tags().isForStockClient(), request.size());
            awaited = new int[response.batches()];
            kinds = new ProducerKind[response.batches()];
        }

        /** Checks at most so many more batches. After the last it gives them all to the node, and returns true. */
        boolean advance(ProduceRequest asked, int batches) {
            for (int left = batches; checked < asked.parts().size(); checked++) {
                if (left-- == 0) {
                    // Thousands of requests may be waiting for their next turn.
                    checker.dropBuffers();
                    return false;
                }
                check(checked, asked.parts().get(checked));
            }
            submit(asked);
            return true;
        }

        private void submit(ProduceRequest asked) {
            if (checker.grownBytes() > 0) {
                // The request's own size has paid for none of this.
                request.memory().keepPartOfResponse(checker.grownBytes());
                request.access().principal().chargeWritten(checker.grownBytes());
            }
            Relayed.Ticket ticket = asked.relayTicket();
            if (checker.accepted().isEmpty()) {
                answerAsOwner(List.of());
            } else if (ticket == null) {
                if (clientsKind.resumes() && checker.accepted().get(0).producer() == Append.NO_PRODUCER) {
                    request.client().notePlainBatch();
                }
                SlicedAppends.append(
                        this::append,
                        request,
                        adjustedToKinds(checker.accepted()),
                        acks != 0,
                        this::answerOnceCompared);
            } else {
                relaying.relay(
                        new Relayed.Request(
                                request.tags().ring(), request.tags().route(), ticket, checker.accepted()),
                        answer -> request.onIoThread(() -> answerAsRelay(answer)));
            }
        }

        /** A client that holds the ring finds a new owner sooner by itself, and a transaction's producer bears a refusal. */
        private void append(List<Append> appends, Consumer<List<Appended>> answer) {
            if (request.tags().ringVersion().isEmpty() && transaction == null) {
                route.append(request, acks != 0, appends, answer);
            } else {
                broker.append(
                        request.tags().route(), appends, results -> request.onIoThread(() -> answer.accept(results)));
            }
        }

        private List<Append> adjustedToKinds(List<Append> appends) {
            for (int i = 0; i < appends.size(); i++) {
                if (kinds[i].resumes() && resumptions.mayResume(appends.get(i), request.arrivedAtNanos())) {
                    appends.set(i, appends.get(i).resuming());
                }
            }
            return appends;
        }

        private void answerOnceCompared(List<Appended> results) {
            CompletableFuture<List<Appended>> compared = null;
            for (int i = 0; i < results.size(); i++) {
                if (kinds[i] == ProducerKind.SARAMA && results.get(i).overlaps()) {
                    int index = i;
                    compared = (compared == null
                                    ? CompletableFuture.<List<Appended>>completedFuture(new ArrayList<>(results))
                                    : compared)
                            .thenCompose(all -> compare(index, all));
                }
            }
            if (compared == null) {
                answerAsOwner(results);
            } else {
                compared.thenAccept(all -> request.onIoThread(() -> answerAsOwner(all)))
                        .exceptionally(request::fail);
            }
        }

        private CompletableFuture<List<Appended>> compare(int index, List<Appended> results) {
            Append append = checker.accepted().get(index);
            return rebatched
                    .settle(
                            append,
                            results.get(index),
                            request,
                            inflaters.apply(request.access().principalName()))
                    .thenApply(result -> {
                        results.set(index, result);
                        return results;
                    });
        }

        private void answerAsOwner(List<Appended> results) {
            fillIn(results);
            if (lastRefusal != null) {
                ringUpdates.attach(request, response);
            }
            Relayed.Advice advice = relaying.advice();
            if (request.tags().ringVersion().isPresent() && !results.isEmpty()) {
                if (advice.relays().isEmpty()) {
                    destinations.attach(response);
                } else {
                    response.unknownTaggedFields().add(RelayTags.of(advice));
                }
                nameHotRanges(advice);
            }
            send();
        }

        private void answerAsRelay(Relaying.Answer answer) {
            fillIn(answer.results());
            if (answer.ring() != null) {
                response.unknownTaggedFields().add(RingUpdates.tagOf(answer.ring()));
            } else if (lastRefusal != null) {
                ringUpdates.attach(request, response);
            }
            if (answer.advice() != null) {
                response.unknownTaggedFields().add(RelayTags.of(answer.advice()));
                nameHotRanges(answer.advice());
            }
            send();
        }

        private void nameHotRanges(Relayed.Advice advice) {
            if (!advice.hot().isEmpty()) {
                response.unknownTaggedFields().add(RangeTags.of(Tags.HOT_RANGES, advice.hot()));
            }
        }

        private void check(int place, Part data) {
            PartitionRef partition = data.partition();
            ProducerKind kind = request.tags().isFromGateway() ? ProducerKind.taggedOn(data) : clientsKind;
            Refusal refusal = Math.abs(acks) > 1
                    ? BAD_ACKS
                    : decisions == null ? Refusal.of(partition) : decisions.refusalOf(partition);
            if (refusal == null && request.tags().mustNotWaitForCarriers() && isCarrier(partition)) {
                refusal = NEEDS_OWN_CONNECTION;
            }
            if (refusal == null) {
                // A gateway that was paused may pass on a batch long after its topic was deleted. Its clients create
                // topics as they do on Kafka, by asking for metadata.
                boolean createsTopic = partition.index() == 0
                        && partition.hasName()
                        && !request.tags().isFromGateway()
                        && !InternalTopics.include(partition.topic());
                ByteBuffer batch = data.batch();
                ProducerTransaction named = Batches.isTransactional(batch) && !isRelayed ? transactionOf(data) : null;
                refusal = named == null || request.access().may(Permission.USE_TRANSACTIONAL_ID, named.id())
                        ? checker.check(partition, createsTopic, named, kind, batch)
                        : NOT_ITS_ID;
            }
            if (refusal == null) {
                int accepted = checker.accepted().size() - 1;
                awaited[accepted] = place;
                kinds[accepted] = kind;
                if (Batches.isCompressed(data.batch()) && willBeCopied(partition)) {
                    // By the time of its answer, the connection could have begun hundreds more.
                    request.access().principal().chargeWritten(checker.takeSavedBytes(accepted));
                }

            } else {
                refuse(place, refusal);
            }
        }

        /** A relay has only the table to go by. Its clients' batches share a message to the owner, which is answered whole. */
        private boolean isCarrier(PartitionRef partition) {
            return broker.isKnownCarrier(partition.hash())
                    || (isRelayed && tables.get().notesCarrier(partition.topic()));
        }

        private @Nullable ProducerTransaction transactionOf(Part data) {
            return request.tags().isFromGateway() ? TransactionTags.on(data) : transaction;
        }

        private void fillIn(List<Appended> results) {
            for (int i = 0; i < results.size(); i++) {
                Appended result = results.get(i);
                if (result.addedByCopies() > 0) {
                    request.access().principal().chargeWritten(result.addedByCopies() + checker.takeSavedBytes(i));
                }
                int place = awaited[i];
                Refusal refusal = refusalOf(checker.accepted().get(i), kinds[i], result);
                if (refusal == null) {
                    response.stored(place, result.offset(), result.appendTime());
                } else if (kinds[i] == ProducerKind.SARAMA && result.outcome() == Outcome.OLD_DUPLICATE) {
                    // It would take the error for a success at offset 0. Counting on from here, it reaches no real
                    // offset.
                    response.stored(place, -checker.accepted().get(i).records(), RecordBatch.NO_TIMESTAMP);
                } else {
                    PartitionRef partition = checker.accepted().get(i).partition();
                    refuse(place, screened(refusal, result, partition.label()).wordedFor(partition));
                }
                if (result.outcome() == Outcome.NO_MEMBER && result.offset() >= 0) {
                    response.blame(place, (int) result.offset());
                }
                if (result.outcome() == Outcome.NOT_OWNER
                        && request.tags().ringVersion().isEmpty()) {
                    hintAtLeader(place, checker.accepted().get(i).hash());
                }
            }
        }

        private @Nullable Refusal refusalOf(Append append, ProducerKind kind, Appended result) {
            if (result.outcome() == Outcome.NO_SUCH_TOPIC
                    && InternalTopics.include(append.partition().topic())) {
                return InternalTopics.NOT_CREATED;
            }
            if (result.equals(Appended.UNPROVABLE_RETRY)) {
                return UnknownProducerErrors.UNPROVABLE_RETRY;
            }
            if (kind.resumes() && resumptions.sendsBack(append, result.outcome(), request.arrivedAtNanos())) {
                return request.tags().isFromGateway() ? BACK_THROUGH_GATEWAY : Refusal.NOT_OWNER;
            }
            return request.tags().isForStockClient()
                    ? unknownProducers.answer(append, result, request.arrivedAtNanos())
                    : Refusal.of(result);
        }

        /** Audits a refusal by a quota, and keeps another tenant's topic out of the message. */
        private Refusal screened(Refusal refusal, Appended result, String topic) {
            if (result.outcome() == Outcome.TOPIC_QUOTA_EXCEEDED) {
                request.access().auditRefusal(topic, refusal.error());
            }
            boolean hidesTwin = result.outcome() == Outcome.NAME_COLLIDES
                    && !request.access().scope().permits(Permission.DESCRIBE, result.twin());
            return hidesTwin ? Refusal.collidingWith("of somebody else") : refusal;
        }

        private void send() {
            if (acks != 0) {
                request.answer(response.setThrottleTimeMs(route.pauseMillis()));
            } else if (lastRefusal == null) {
                request.answerNothing();
            } else {
                // The only way to make a producer that reads no responses look up its leaders again.
                request.hangUp("an append with acks=0 was refused: " + lastRefusal.message());
            }
        }

        private void refuse(int place, Refusal refusal) {
            lastRefusal = refusal;
            RequestMetrics.PRODUCE_ERRORS.count(refusal.error().code());
            response.refused(place, refusal);
        }

        private void hintAtLeader(int place, long hash) {
            new Backlog(request).noteRefusal(hash);
            if (request.client().takesLeadersFromAppends()) {
                destinations
                        .leaderElsewhere(hash)
                        .ifPresent(leader -> response.hintAtLeader(
                                place,
                                new NodeEndpoint()
                                        .setNodeId(leader.node())
                                        .setHost(leader.address().host())
                                        .setPort(leader.address().port())
                                        .setRack(leader.rack()),
                                leader.epoch()));
            }
        }
    }
}
