package io.cleave.server.kafka.order;

import io.cleave.common.Tags;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.server.kafka.wire.KafkaRequest;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/**
 * What a gateway has told this node of its client's connection. The gateway gives that connection's age when it sends its
 * greeting, and again when the answer has come. The first can only date it too late, and the second too early.
 */
final class GatewayClient {
    /** Keeps sums of dates and ages from overflowing. */
    private static final long MAX_AGE_NANOS = 1L << 58;

    private static final int MAX_NAME_BYTES = 1024;

    final long id;

    /** A gateway of commit 5ad369d doesn't. */
    boolean hasNamedItsGateway;

    private final long greetedAtNanos;
    private long beganByNanos = Long.MAX_VALUE;
    private long beganAfterNanos = Long.MAX_VALUE;
    private long backlogNanos;
    private String hostAndId = "";

    // Without word of these, each connection counts as one to a gateway of its own.
    private long gateway;
    private long beganAtGateway;

    GatewayClient(long id, long greetedAtNanos) {
        this.id = id;
        this.greetedAtNanos = greetedAtNanos;
        gateway = id;
    }

    void hasAge(long ageNanos, long nowNanos) {
        beganByNanos = Math.min(beganByNanos, nowNanos - bounded(ageNanos));
    }

    void hear(int tag, ByteBuffer data) {
        if (tag == Tags.CLIENT_BACKLOG && data.remaining() == Long.BYTES) {
            backlogNanos = bounded(data.getLong());
        } else if (tag == Tags.CLIENT_GATEWAY && data.remaining() == 2 * Long.BYTES) {
            hasNamedItsGateway = true;
            gateway = data.getLong();
            beganAtGateway = data.getLong();
        } else if (tag == Tags.CLIENT_NAME && data.remaining() <= MAX_NAME_BYTES) {
            hostAndId = StandardCharsets.UTF_8.decode(data).toString();
        } else if (tag == Tags.CLIENT_AGE_WHEN_GREETED && data.remaining() == Long.BYTES) {
            beganAfterNanos = greetedAtNanos - bounded(data.getLong());
        }
    }

    /** An earlier build's gateway gives no name. */
    void name(KafkaRequest request) {
        int space = hostAndId.indexOf(' ');
        if (space >= 0) {
            request.setOrigin(new KafkaRequest.Origin(hostAndId.substring(0, space), hostAndId.substring(space + 1)));
        }
    }

    Attempt attemptAt(long nowNanos, long client) {
        long beganAfter = Math.min(beganAfterNanos, beganByNanos);
        return new Attempt(
                new ClientConnection(client, gateway, beganAtGateway, ClientConnection.Route.GATEWAY),
                nowNanos - beganAfter,
                backlogNanos,
                beganAfter,
                beganByNanos);
    }

    private static long bounded(long ageNanos) {
        return Math.max(0, Math.min(ageNanos, MAX_AGE_NANOS));
    }
}
