package io.cleave.server.kafka.order;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.ordering.Attempt;
import io.cleave.core.ordering.ClientConnection;
import io.cleave.core.ordering.ClientConnection.Route;
import io.cleave.server.audit.AuditLog;
import io.cleave.server.kafka.wire.Api;
import io.cleave.server.kafka.wire.Backlog;
import io.cleave.server.kafka.wire.ChangeClaim;
import io.cleave.server.kafka.wire.KafkaRequest;
import io.cleave.server.kafka.wire.Ordering;
import io.cleave.server.kafka.wire.Retirable;
import it.unimi.dsi.fastutil.longs.LongList;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.OptionalLong;
import java.util.concurrent.Executor;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.jspecify.annotations.Nullable;

/** Says of each change on one connection who sent it, and how old it can be. For the connection's I/O thread. */
public final class Sender {
    final long number;

    /** Guarded by the {@link Senders}. */
    boolean isReplaced;

    private final Senders all;
    private final long beganAtNanos = System.nanoTime();
    private OptionalLong namedKey = OptionalLong.empty();
    private long ring;
    private @Nullable GatewayClient gatewayClient;
    private String token = "";
    private boolean isListed;
    private boolean produces;

    Sender(Senders all, long number) {
        this.all = all;
        this.number = number;
    }

    /** Differs between any two runs of a node or a gateway. */
    public long server() {
        return all.server;
    }

    /** Cleave's client and gateways say in an ApiVersions request whose changes follow, and on which ring. */
    public void hear(KafkaRequest greeting) {
        if (greeting.version() != Api.API_VERSIONS.newest()) {
            return;
        }
        for (RawTaggedField field : greeting.parse(new ApiVersionsRequestData()).unknownTaggedFields()) {
            ByteBuffer data = ByteBuffer.wrap(field.data());
            if (field.tag() == Tags.CLIENT_KEY) {
                if (field.size() != Long.BYTES) {
                    throw new MalformedException("a client's key must be 8 bytes");
                }
                namedKey = OptionalLong.of(data.getLong());
                ring = greeting.tags().ring();
            } else if (field.tag() == Tags.CLIENT_CONNECTION && field.size() == 2 * Long.BYTES) {
                gatewayClient(data.getLong()).hasAge(data.getLong(), System.nanoTime());
            } else if (gatewayClient != null) {
                gatewayClient.hear(field.tag(), data);
            }
        }
    }

    /** The same for each connection of one client, to any node or gateway: clients on one host that have the same id count as one. */
    public long clientKey(KafkaRequest request) {
        return namedKey.isPresent()
                ? namedKey.getAsLong()
                : hash(AuditLog.ANONYMOUS, "", request.clientHost(), request.clientId());
    }

    /** For a gateway, whose principals have no names. */
    public void authenticated(String shown) {
        token = shown;
    }

    /** The connection has closed. */
    public void end() {
        if (isListed) {
            all.admins.remove(number);
        }
        if (produces) {
            all.plainSenders.remove(number);
        }
        if (gatewayClient != null) {
            all.ended(this, gatewayClient.id);
        }
    }

    /** Gives a request that may change something its claim. The thread is the one that is about to be given the request. */
    public void admit(KafkaRequest request, Executor queryThread) {
        Retirable retirable = isListed ? null : request.lateness().retirable();
        if (retirable != null) {
            isListed = true;
            all.admins.add(number, clientOf(request), retirable);
        }
        if (!produces && request.api() == Api.PRODUCE) {
            produces = true;
            all.plainSenders.add(number, new Backlog(request));
        }
        if (!request.api().ordering().takesClaim()) {
            return;
        }
        long client = clientOf(request);
        // A gateway sends deletions over a connection of their own, and Metadata is mostly no change.
        boolean takesTurns = request.api() != Api.DELETE_TOPICS && request.api() != Api.METADATA;
        if (gatewayClient != null && takesTurns) {
            all.replaceOlder(this, gatewayClient.id);
        }
        if (gatewayClient != null
                && (request.api() == Api.JOIN_GROUP || request.api() == Api.CONSUMER_GROUP_HEARTBEAT)) {
            gatewayClient.name(request);
        }
        request.lateness().orderBy(new Claim(request.api(), attemptBy(client), ring, takesTurns));
        if (request.api().changesTopics() && all.admins.mayConcern(number, client)) {
            queryThread.execute(() -> retireOlderAdmins(request, client));
        }
    }

    static long hash(Object... parts) {
        Hasher hasher = Hashing.murmur3_128().newHasher();
        for (Object part : parts) {
            hasher.putString(String.valueOf(part), StandardCharsets.UTF_8).putByte((byte) 0);
        }
        return hasher.hash().asLong();
    }

    private GatewayClient gatewayClient(long id) {
        if (gatewayClient == null) {
            gatewayClient = new GatewayClient(id, System.nanoTime());
            all.serves(this, id);
        }
        return gatewayClient;
    }

    private long clientOf(KafkaRequest request) {
        long tokenHash = hash(request.access().principalName(), token);
        return ClientConnection.clientKey(tokenHash, hash(tokenHash, clientKey(request)));
    }

    private Attempt attemptBy(long client) {
        long now = System.nanoTime();
        if (gatewayClient != null && namedKey.isPresent()) {
            return gatewayClient.attemptAt(now, client);
        }
        Route route = ring > 0 ? Route.RING : Route.DIRECT;
        return Attempt.arrivingAt(now, new ClientConnection(client, all.server, beganAtNanos, route));
    }

    private void retireOlderAdmins(KafkaRequest request, long client) {
        LongList topics = ChangedTopics.of(request);
        all.admins.changed(number, topics);
        if (!topics.isEmpty() && ChangedTopics.overtakesOlderConnections(request.api())) {
            all.admins.overtake(number, client, topics);
        }
    }

    private final class Claim implements ChangeClaim {
        private final Api api;
        private final Attempt attempt;
        private final long namedRing;
        private final boolean takesTurns;
        private final boolean isThroughOldGateway = gatewayClient != null && !gatewayClient.hasNamedItsGateway;

        Claim(Api api, Attempt attempt, long namedRing, boolean takesTurns) {
            this.api = api;
            this.attempt = attempt;
            this.namedRing = namedRing;
            this.takesTurns = takesTurns;
        }

        @Override
        public long ring() {
            return namedRing;
        }

        @Override
        public Attempt attempt() {
            return attempt;
        }

        @Override
        public @Nullable String actUnlessLate(Runnable act) {
            if (api == Api.DELETE_RECORDS && isThroughOldGateway) {
                return "its gateway is of a build that could repeat a deletion unnoticed, and must be replaced";
            }
            // The owner compares a named ring with the range's epoch, which is exact.
            boolean ownerChecksRing = namedRing > 0 && api.ordering() == Ordering.CLAIM_AND_RING;
            return all.actUnlessVoid(Sender.this, takesTurns, ownerChecksRing ? Long.MAX_VALUE : namedRing, act);
        }
    }
}
