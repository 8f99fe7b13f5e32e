package io.cleave.gateway;

import io.cleave.gateway.api.SingleBroker;
import io.cleave.gateway.forward.Forwarder;
import io.cleave.gateway.forward.RawMessage;
import io.cleave.gateway.forward.RetryPolicy;
import io.cleave.gateway.forward.VerbatimCall;
import io.cleave.server.kafka.api.MetadataApi;
import io.cleave.server.kafka.api.OwnerlessTopics;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.LateRequestGuard;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.apache.kafka.common.message.MetadataRequestData;
import org.apache.kafka.common.protocol.Errors;

/** Gets one connection's metadata from the nodes, and shows the gateway as the leader. For the query thread. */
final class MetadataRouter {
    /** A node waits for up to 4 s for a topic's owner. */
    private static final RetryPolicy AUTO_CREATION = RetryPolicy.atMostOnce(Duration.ofSeconds(5));

    /** A node can say more of a topic whose owner is away if the request would create it. */
    private static final Set<Errors> MAY_NEED_CREATION =
            Set.of(Errors.UNKNOWN_TOPIC_OR_PARTITION, Errors.LEADER_NOT_AVAILABLE);

    private static final short FIRST_METADATA_WITH_OPTIONAL_CREATION = 4;

    /** Metadata about topics of one partition is less than so many times the size of its request. */
    private static final int METADATA_GROWTH = 16;

    private static final int SMALL_RESPONSE_BYTES = 64 << 10;

    private final Upstream upstream;
    private final Forwarder forwarder;
    private final LateRequestGuard lateRequests;
    private final OwnerlessTopics ownerless = new OwnerlessTopics();

    MetadataRouter(Upstream upstream, Forwarder forwarder, LateRequestGuard lateRequests) {
        this.upstream = upstream;
        this.forwarder = forwarder;
        this.lateRequests = lateRequests;
    }

    /** @param wasPaused whether this process has been paused since the request came */
    void handle(KafkaRequest request, BooleanSupplier wasPaused) {
        if (upstream.tier.listsOthersFor(request)) {
            upstream.tier.afterRefreshing(
                    () -> request.on(upstream::onQueryThread, () -> askUnlessEnded(request, wasPaused)));
        } else {
            ask(request, wasPaused);
        }
    }

    private void askUnlessEnded(KafkaRequest request, BooleanSupplier wasPaused) {
        if (request.hasLostItsClient()) {
            request.answerNothing();
        } else {
            ask(request, wasPaused);
        }
    }

    private void ask(KafkaRequest request, BooleanSupplier wasPaused) {
        MetadataRequestData asked = MetadataApi.parse(request);
        if (asked.topics() == null || (request.version() == 0 && asked.topics().isEmpty())) {
            upstream.lists.list(request);
            return;
        }
        // A ring passes through unchanged, so Cleave's own client goes on to talk to the nodes.
        Consumer<RawMessage> pass = response -> answer(request, wasPaused, response);
        VerbatimCall read = VerbatimCall.toAnyNode(request, RetryPolicy.READ).onAnswer(pass);
        if (!asked.allowAutoTopicCreation() || asked.topics().isEmpty()) {
            forwarder.forward(request, read);
            return;
        }
        boolean mayBeLate = lateRequests.mayBeLate(request);
        boolean isOld = request.version() < FIRST_METADATA_WITH_OPTIONAL_CREATION;
        if (isOld && mayBeLate) {
            request.hangUp(LateRequestGuard.REASON);
            return;
        }
        // A read may be repeated freely and a creation may not, so it first asks whether there is anything to create.
        short version = isOld ? FIRST_METADATA_WITH_OPTIONAL_CREATION : request.version();
        read.withBody(RawMessage.of(asked.setAllowAutoTopicCreation(false), version))
                .onAnswer(found -> {
                    VerbatimCall creation =
                            VerbatimCall.toAnyNode(request, AUTO_CREATION).onAnswer(pass);
                    if (isOld) {
                        forwarder.forwardUnlessLate(request, creation, wasPaused);
                    } else if (mayBeLate || Collections.disjoint(SingleBroker.topicErrors(found), MAY_NEED_CREATION)) {
                        pass.accept(found);
                    } else {
                        // A client that still wants a missing topic asks again.
                        forwarder.forwardUnlessLate(request, creation.onFailure(() -> pass.accept(found)), wasPaused);
                    }
                });
        forwarder.forward(request, read);
    }

    /** A small request about topics with many partitions has a huge response, and it is too late to wait for memory. */
    private void answer(KafkaRequest request, BooleanSupplier wasPaused, RawMessage response) {
        long unpaidBytes = response.body().remaining()
                - (long) METADATA_GROWTH * request.body().remaining();
        if (unpaidBytes > SMALL_RESPONSE_BYTES && upstream.isOutOfResponseMemory()) {
            request.hangUp("there is no memory for its metadata just now");
            return;
        }
        Set<Errors> errors = SingleBroker.topicErrors(response);
        boolean lacksPartitions = errors.contains(Errors.LEADER_NOT_AVAILABLE);
        if (lacksPartitions || errors.contains(Errors.REPLICA_NOT_AVAILABLE)) {
            // Perhaps only that node can't reach the owner.
            forwarder.preferAnotherNode();
        }
        if (!ownerless.withhold(request, lacksPartitions, () -> ask(request, wasPaused))) {
            boolean hasTopics = !errors.isEmpty();
            SingleBroker broker =
                    hasTopics ? upstream.tier.brokerAmongOthersFor(request) : upstream.tier.brokerFor(request);
            request.answer(broker.metadata(response));
        }
    }
}
