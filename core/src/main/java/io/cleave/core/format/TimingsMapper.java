package io.cleave.core.format;

import io.cleave.core.metrics.RoundTrip;
import io.cleave.core.metrics.Stages;
import io.cleave.core.metrics.Strain;
import io.cleave.core.metrics.Timings;
import io.cleave.core.proto.ControlProto;
import java.util.List;

/** A heartbeat's {@link Timings}, to and from {@code control.proto}. */
final class TimingsMapper {
    private TimingsMapper() {}

    static ControlProto.Timings toProto(Timings timings) {
        Stages stages = timings.stages();
        return ControlProto.Timings.newBuilder()
                .setRelayMicros(stages.relayMicros())
                .setQueueMicros(stages.queueMicros())
                .setLogWriteMicros(stages.logWriteMicros())
                .setSyncMicros(stages.syncMicros())
                .setStallMicros(stages.stallMicros())
                .setBusyPercent(timings.strain().busyPercent())
                .setPresentQueueMicros(timings.strain().queueMicros())
                .setPresentStallMicros(timings.strain().stallMicros())
                .addAllCopies(toProto(timings.copies()))
                .addAllRelays(toProto(timings.relays()))
                .build();
    }

    static Timings fromProto(ControlProto.Timings proto) {
        return new Timings(
                new Stages(
                        proto.getRelayMicros(),
                        proto.getQueueMicros(),
                        proto.getLogWriteMicros(),
                        proto.getSyncMicros(),
                        proto.getStallMicros()),
                fromProto(proto.getCopiesList()),
                fromProto(proto.getRelaysList()),
                new Strain(proto.getBusyPercent(), proto.getPresentQueueMicros(), proto.getPresentStallMicros()));
    }

    private static List<ControlProto.RoundTrip> toProto(List<RoundTrip> trips) {
        return trips.stream()
                .map(trip -> ControlProto.RoundTrip.newBuilder()
                        .setNode(trip.node())
                        .setMicros(trip.micros())
                        .build())
                .toList();
    }

    private static List<RoundTrip> fromProto(List<ControlProto.RoundTrip> trips) {
        return trips.stream()
                .map(trip -> new RoundTrip(trip.getNode(), trip.getMicros()))
                .toList();
    }
}
