package io.cleave.client.internal.net;

import io.cleave.client.internal.transport.Guest;
import io.cleave.common.CustomRequest;
import io.cleave.common.RelayTags;
import io.cleave.common.Tags;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.format.Formats;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.Ring;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.table.Incarnation;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.apache.kafka.common.message.ApiMessageType;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.RequestHeaderData;
import org.apache.kafka.common.message.ResponseHeaderData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.protocol.ObjectSerializationCache;
import org.apache.kafka.common.protocol.types.RawTaggedField;

/** Requests to bytes and bytes to responses. Every node speaks these versions, so none is negotiated. */
final class Frames {
    private static final Set<ApiKeys> NAME_THE_RING =
            EnumSet.of(ApiKeys.METADATA, ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.CREATE_TOPICS);

    private static final Set<ApiKeys> FOR_OWNERS = EnumSet.of(ApiKeys.PRODUCE, ApiKeys.FETCH, ApiKeys.LIST_OFFSETS);

    private static final Set<ApiKeys> CHANGES = EnumSet.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.DELETE_RECORDS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS,
            ApiKeys.OFFSET_COMMIT,
            ApiKeys.OFFSET_DELETE,
            ApiKeys.DELETE_GROUPS,
            ApiKeys.JOIN_GROUP,
            ApiKeys.LEAVE_GROUP,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.INIT_PRODUCER_ID,
            ApiKeys.ADD_PARTITIONS_TO_TXN,
            ApiKeys.ADD_OFFSETS_TO_TXN,
            ApiKeys.END_TXN,
            ApiKeys.TXN_OFFSET_COMMIT);

    private static final int MAX_NAME_BYTES = 512;

    private Frames() {}

    /** Whether an {@link #introduction} must go ahead of it. */
    static boolean isChange(ApiMessage request) {
        return CHANGES.contains(ApiKeys.forId(request.apiKey()));
    }

    static ApiMessage introduction(long clientKey, long ringVersion) {
        ApiMessage request = new ApiVersionsRequestData();
        request.unknownTaggedFields().add(tag(Tags.RING_VERSION, ringVersion));
        request.unknownTaggedFields().add(tag(Tags.CLIENT_KEY, clientKey));
        return request;
    }

    /** @param greetedAtNanos when the node answered a greeting that gave the guest's age */
    static ApiMessage introduction(Guest guest, long ringVersion, OptionalLong greetedAtNanos) {
        ApiMessage request = withAge(introduction(guest.clientKey(), ringVersion), guest);
        ByteBuffer origin =
                ByteBuffer.allocate(2 * Long.BYTES).putLong(guest.gateway()).putLong(guest.connectedAtNanos());
        request.unknownTaggedFields().add(new RawTaggedField(Tags.CLIENT_GATEWAY, origin.array()));
        byte[] name = (guest.host() + " " + guest.clientId()).getBytes(StandardCharsets.UTF_8);
        request.unknownTaggedFields()
                .add(new RawTaggedField(Tags.CLIENT_NAME, Arrays.copyOf(name, Math.min(name.length, MAX_NAME_BYTES))));
        greetedAtNanos.ifPresent(nanos ->
                request.unknownTaggedFields().add(tag(Tags.CLIENT_AGE_WHEN_GREETED, nanos - guest.connectedAtNanos())));
        return request;
    }

    /** Adds how old the guest's connection is now. */
    static ApiMessage withAge(ApiMessage request, Guest guest) {
        ByteBuffer connection = ByteBuffer.allocate(2 * Long.BYTES)
                .putLong(guest.connectionId())
                .putLong(System.nanoTime() - guest.connectedAtNanos());
        request.unknownTaggedFields().add(new RawTaggedField(Tags.CLIENT_CONNECTION, connection.array()));
        if (guest.backlogNanos() > 0) {
            request.unknownTaggedFields().add(tag(Tags.CLIENT_BACKLOG, guest.backlogNanos()));
        }
        return request;
    }

    /** Says how much of the ring the owner must know, if the request is for one. That is {@code node}, unless it only relays. */
    static void nameRoute(ApiMessage request, Ring ring, int node) {
        if (FOR_OWNERS.contains(ApiKeys.forId(request.apiKey()))) {
            List<RawTaggedField> tags = request.unknownTaggedFields();
            Relayed.Ticket ticket = RelayTags.ticketIn(tags);
            long version = ring.routeVersion(
                    ticket == null ? node : Incarnation.ofLog(ticket.ownerLog()).node());
            if (version < ring.version()) {
                tags.add(tag(Tags.ROUTE_VERSION, version));
                Tags.putInOrder(request);
            }
        }
    }

    private static RawTaggedField tag(int tag, long value) {
        return new RawTaggedField(
                tag, ByteBuffer.allocate(Long.BYTES).putLong(value).array());
    }

    private static short versionOf(ApiKeys api) {
        return switch (api) {
            case METADATA, PRODUCE, FETCH -> 12;
            case OFFSET_COMMIT -> 8;
            case LIST_OFFSETS, CREATE_TOPICS, OFFSET_FETCH -> 7;
            case DELETE_TOPICS -> 5;
            case SASL_HANDSHAKE -> 1;
            case SASL_AUTHENTICATE -> 2;
            case API_VERSIONS -> 5;
            default -> throw new IllegalArgumentException("the client doesn't send " + api);
        };
    }

    static ByteBuf encode(ByteBufAllocator allocator, int correlation, ApiMessage request, long ringVersion) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        short version = request instanceof CustomRequest custom ? custom.version() : versionOf(api);
        short headerVersion = api.requestHeaderVersion(version);
        if (NAME_THE_RING.contains(api)) {

            request.unknownTaggedFields().add(0, tag(Tags.RING_VERSION, ringVersion));
        }
        Tags.putInOrder(request);
        RequestHeaderData header = new RequestHeaderData()
                .setRequestApiKey(api.id)
                .setRequestApiVersion(version)
                .setCorrelationId(correlation)
                .setClientId("cleave");
        ObjectSerializationCache cache = new ObjectSerializationCache();
        int size = header.size(cache, headerVersion) + request.size(cache, version);
        ByteBuf frame = allocator.ioBuffer(Integer.BYTES + size).writeInt(size);
        ByteBufferAccessor out = new ByteBufferAccessor(frame.nioBuffer(Integer.BYTES, size));
        header.write(out, cache, headerVersion);
        request.write(out, cache, version);
        return frame.writerIndex(Integer.BYTES + size);
    }

    /** How to read the response to a request, without keeping the request. */
    record Layout(ApiKeys api, short version, ApiMessage empty) {}

    static Layout responseTo(ApiMessage request) {
        ApiKeys api = ApiKeys.forId(request.apiKey());
        return request instanceof CustomRequest custom
                ? new Layout(api, custom.version(), custom.newResponse())
                : new Layout(
                        api, versionOf(api), ApiMessageType.fromApiKey(api.id).newResponse());
    }

    /** Records in the response point into {@code frame}. */
    static ApiMessage decode(ByteBuf frame, int correlation, Layout layout) {
        short version = layout.version();
        ByteBufferAccessor in = new ByteBufferAccessor(frame.nioBuffer());
        if (new ResponseHeaderData(in, layout.api().responseHeaderVersion(version)).correlationId() != correlation) {
            throw new MalformedException("an answer came out of turn");
        }
        ApiMessage response = layout.empty();
        response.read(in, version);
        return response;
    }

    static Optional<RingUpdate> ringUpdate(ApiMessage response) {
        for (RawTaggedField field : response.unknownTaggedFields()) {
            if (field.tag() == Tags.RING_UPDATE) {
                return Optional.of(Formats.RING_UPDATE.decode(field.data()));
            }
        }
        return Optional.empty();
    }
}
