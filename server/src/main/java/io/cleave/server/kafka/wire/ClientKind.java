package io.cleave.server.kafka.wire;

import java.util.OptionalLong;

/** What a connection has shown of its client. The I/O thread takes the notes, and any thread may ask. */
final class ClientKind {
    /** ApiVersions, SaslHandshake and SaslAuthenticate. */
    private static final int REQUESTS_OF_A_LOGIN = 3;

    private volatile boolean java;
    private volatile boolean producer;
    private volatile boolean consumer;
    private volatile OptionalLong reconnectedAtNanos = OptionalLong.empty();
    private boolean namedThisNode;
    private boolean hasAsked;
    private int firstCorrelationId = 1;

    void noteLogin() {
        firstCorrelationId += REQUESTS_OF_A_LOGIN;
    }

    /** librdkafka numbers its requests to a group's coordinator from 1, and counts on when it reconnects, even to another node. */
    void noteCorrelationId(int id, long nowNanos) {
        if (!hasAsked && id > firstCorrelationId) {
            reconnectedAtNanos = OptionalLong.of(nowNanos);
        }
        hasAsked = true;
    }

    /** It means something only for librdkafka. */
    boolean hasReconnectedSince(long nanos) {
        return reconnectedAtNanos.stream().anyMatch(at -> at - nanos > 0);
    }

    void noteJava() {
        java = true;
    }

    /** Only a client that has had metadata can do that. */
    void noteThatItNamedThisNode() {
        namedThisNode = true;
    }

    /** Returns whether this is the first sign of a Java producer, on a connection that it may have used to find the cluster. */
    boolean note(Api request) {
        if (request == Api.FETCH || request == Api.FIND_COORDINATOR || request == Api.LIST_OFFSETS) {
            consumer = true;
        }
        if (producer || (request != Api.PRODUCE && request != Api.INIT_PRODUCER_ID)) {
            return false;
        }
        producer = true;
        return java && !namedThisNode;
    }

    /** @param wantsTopicsCreated whether its request does, as librdkafka's producers' do by default and its consumers' don't */
    boolean looksLikeConsumer(boolean wantsTopicsCreated) {
        return !producer && (consumer || !wantsTopicsCreated);
    }

    boolean isJava() {
        return java;
    }

    boolean mayBeJavaConsumer() {
        return java && !producer;
    }
}
