package io.cleave.gateway.forward;

import io.cleave.server.kafka.wire.KafkaRequest;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiMessage;
import org.jspecify.annotations.Nullable;

/**
 * Passes a request to one node byte for byte, in the client's own version, and passes the response back. If no node
 * answers, the client's connection is closed, which every client takes to mean that the outcome is unknown.
 */
public final class VerbatimCall implements Call<RawMessage> {
    private final OptionalLong hash;
    private final RetryPolicy policy;
    private RawMessage body;
    private Predicate<RawMessage> isRefusal = response -> false;
    private Consumer<RawMessage> onAnswer;
    private Runnable onFailure;
    private Runnable onDoubt = () -> {};
    private @Nullable RawMessage lastResponse;
    private @Nullable RawMessage ifUnknown;

    private VerbatimCall(KafkaRequest request, OptionalLong hash, RetryPolicy policy) {
        this(
                RawMessage.of(request),
                hash,
                policy,
                request::answer,
                () -> request.hangUp("no node answered its " + request.api().key().name + " request"));
    }

    private VerbatimCall(
            RawMessage body, OptionalLong hash, RetryPolicy policy, Consumer<RawMessage> onAnswer, Runnable onFailure) {
        this.body = body;
        this.hash = hash;
        this.policy = policy;
        this.onAnswer = onAnswer;
        this.onFailure = onFailure;
    }

    /** A request of the gateway's own to the owner of a hash, whose outcome no client is told. */
    public static VerbatimCall ofGateway(long hash, RawMessage body, RetryPolicy policy, Runnable done) {
        return new VerbatimCall(body, OptionalLong.of(hash), policy, response -> done.run(), done);
    }

    public static VerbatimCall toOwnerOf(long hash, KafkaRequest request, RetryPolicy policy) {
        return new VerbatimCall(request, OptionalLong.of(hash), policy);
    }

    public static VerbatimCall toAnyNode(KafkaRequest request, RetryPolicy policy) {
        return new VerbatimCall(request, OptionalLong.empty(), policy);
    }

    /** Takes the place of what the client sent. */
    public VerbatimCall withBody(RawMessage changed) {
        body = changed;
        return this;
    }

    /** How to tell that a node wasn't the owner and did nothing. The client sees that response only at the timeout. */
    public VerbatimCall refusedIf(Predicate<RawMessage> test) {
        isRefusal = test;
        return this;
    }

    /** The response, if the node's build doesn't offer the request. */
    public VerbatimCall ifUnknownToNode(RawMessage response) {
        ifUnknown = response;
        return this;
    }

    /** Takes the place of passing the response back unchanged. */
    public VerbatimCall onAnswer(Consumer<RawMessage> handler) {
        onAnswer = handler;
        return this;
    }

    /** Takes the place of closing the connection. */
    public VerbatimCall onFailure(Runnable handler) {
        onFailure = handler;
        return this;
    }

    /** Is run for each attempt that goes unanswered. */
    public VerbatimCall onDoubt(Runnable handler) {
        onDoubt = handler;
        return this;
    }

    @Override
    public void wentUnanswered() {
        onDoubt.run();
    }

    @Override
    public List<RawMessage> items() {
        return List.of(body);
    }

    @Override
    public OptionalLong hashOf(RawMessage item) {
        return hash;
    }

    @Override
    public RetryPolicy policy() {
        return policy;
    }

    @Override
    public ApiMessage request(List<RawMessage> items) {
        return body;
    }

    @Override
    public List<RawMessage> answered(List<RawMessage> items, ApiMessage response) {
        lastResponse = (RawMessage) response;
        return isRefusal.test(lastResponse) ? items : List.of();
    }

    @Override
    public boolean settleWithoutOwner(List<RawMessage> items) {
        if (ifUnknown == null) {
            return false;
        }
        lastResponse = ifUnknown;
        return true;
    }

    @Override
    public void failed(List<RawMessage> items, boolean inDoubt) {
        if (inDoubt) {
            // An earlier refusal would tell the client that nothing happened.
            lastResponse = null;
        }
    }

    @Override
    public void finish() {
        if (lastResponse == null) {
            onFailure.run();
        } else {
            onAnswer.accept(lastResponse);
        }
    }
}
