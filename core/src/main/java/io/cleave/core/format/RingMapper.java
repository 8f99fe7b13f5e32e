package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.RingProto;
import io.cleave.core.ring.Address;
import io.cleave.core.ring.HashRange;
import io.cleave.core.ring.RingUpdate;
import io.cleave.core.ring.Route;

/** What clients are told about the ring, to and from {@code ring.proto}. */
public final class RingMapper {

    private RingMapper() {}

    static RingProto.RingUpdate toProto(RingUpdate ringUpdate) {
        return RingProto.RingUpdate.newBuilder()
                .setSince(ringUpdate.since())
                .setVersion(ringUpdate.version())
                .addAllRoutes(map(ringUpdate.routes(), RingMapper::toProto))
                .addAllEndpoints(map(ringUpdate.endpoints(), RingMapper::toProto))
                .addAllLiveWithoutRoutes(ringUpdate.liveWithoutRoutes())
                .build();
    }

    static RingUpdate fromProto(RingProto.RingUpdate proto) {
        return new RingUpdate(
                proto.getSince(),
                proto.getVersion(),
                map(proto.getRoutesList(), RingMapper::fromProto),
                map(proto.getEndpointsList(), RingMapper::fromProto),
                map(proto.getLiveWithoutRoutesList(), node -> node));
    }

    private static RingProto.Route toProto(Route route) {
        return RingProto.Route.newBuilder()
                .setRange(toProto(route.range()))
                .setNode(route.node())
                .setEpoch(route.epoch())
                .build();
    }

    private static Route fromProto(RingProto.Route proto) {
        return new Route(fromProto(proto.getRange()), proto.getNode(), proto.getEpoch());
    }

    static RingProto.HashRange toProto(HashRange hashRange) {
        return RingProto.HashRange.newBuilder()
                .setFirst(hashRange.first())
                .setLast(hashRange.last())
                .build();
    }

    static HashRange fromProto(RingProto.HashRange proto) {
        return new HashRange(proto.getFirst(), proto.getLast());
    }

    private static RingProto.Endpoint toProto(RingUpdate.Endpoint endpoint) {
        return RingProto.Endpoint.newBuilder()
                .setNode(endpoint.node())
                .setAddress(toProto(endpoint.address()))
                .build();
    }

    private static RingUpdate.Endpoint fromProto(RingProto.Endpoint proto) {
        return new RingUpdate.Endpoint(proto.getNode(), fromProto(proto.getAddress()));
    }

    public static RingProto.Address toProto(Address address) {
        return RingProto.Address.newBuilder()
                .setHost(address.host())
                .setPort(address.port())
                .setDisk(address.disk())
                .build();
    }

    public static Address fromProto(RingProto.Address proto) {
        return new Address(proto.getHost(), proto.getPort(), proto.getDisk());
    }
}
