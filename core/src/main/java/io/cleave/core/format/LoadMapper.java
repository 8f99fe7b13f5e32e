package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.load.Heaviest;
import io.cleave.core.load.Load;
import io.cleave.core.load.NamedLoad;
import io.cleave.core.proto.ControlProto;
import io.cleave.core.protocol.Control;

/** The loads in heartbeats and surveys, to and from {@code control.proto}. */
final class LoadMapper {
    private LoadMapper() {}

    static ControlProto.PartitionLoad toProto(Control.PartitionLoad partition) {
        return ControlProto.PartitionLoad.newBuilder()
                .setPartition(partition.partition())
                .setTopics(partition.topics())
                .setGroups(partition.groups())
                .setHeapBytes(partition.heapBytes())
                .setAppendsPerSecond(partition.load().appends())
                .setBytesPerSecond(partition.load().bytesIn())
                .setLoad(toProto(partition.load()))
                .setBusiest(toProto(partition.busiest()))
                .build();
    }

    static Control.PartitionLoad fromProto(ControlProto.PartitionLoad proto) {
        double appends = proto.getAppendsPerSecond();
        return new Control.PartitionLoad(
                proto.getPartition(),
                proto.getTopics(),
                proto.getGroups(),
                proto.getHeapBytes(),
                proto.hasLoad()
                        ? fromProto(proto.getLoad())
                        : new Load(appends, appends, proto.getBytesPerSecond(), 0, 0, 0),
                fromProto(proto.getBusiest()));
    }

    static ControlProto.Heaviest toProto(Heaviest heaviest) {
        return ControlProto.Heaviest.newBuilder()
                .addAllTopics(map(heaviest.topics(), LoadMapper::toProto))
                .addAllTenants(map(heaviest.tenants(), LoadMapper::toProto))
                .build();
    }

    static Heaviest fromProto(ControlProto.Heaviest proto) {
        return new Heaviest(
                map(proto.getTopicsList(), LoadMapper::fromProto), map(proto.getTenantsList(), LoadMapper::fromProto));
    }

    static ControlProto.Surveyed toProto(Control.Surveyed surveyed) {
        return ControlProto.Surveyed.newBuilder()
                .setId(surveyed.id())
                .addAllSlices(map(surveyed.slices(), LoadMapper::toProto))
                .addAllBusiest(map(surveyed.busiest(), LoadMapper::toProto))
                .build();
    }

    static Control.Surveyed fromProto(ControlProto.Surveyed proto) {
        return new Control.Surveyed(
                proto.getId(),
                map(proto.getSlicesList(), LoadMapper::fromProto),
                map(proto.getBusiestList(), LoadMapper::fromProto));
    }

    private static ControlProto.Slice toProto(Control.Slice slice) {
        return ControlProto.Slice.newBuilder()
                .setRange(RingMapper.toProto(slice.range()))
                .setTopics(slice.topics())
                .setAppendsPerSecond(slice.load().appends())
                .setLoad(toProto(slice.load()))
                .build();
    }

    private static Control.Slice fromProto(ControlProto.Slice proto) {
        return new Control.Slice(
                RingMapper.fromProto(proto.getRange()),
                proto.getTopics(),
                proto.hasLoad() ? fromProto(proto.getLoad()) : Load.ofAppends(proto.getAppendsPerSecond()));
    }

    private static ControlProto.TopicLoad toProto(NamedLoad named) {
        return ControlProto.TopicLoad.newBuilder()
                .setTopic(named.name())
                .setAppendsPerSecond(named.load().appends())
                .setLoad(toProto(named.load()))
                .build();
    }

    private static NamedLoad fromProto(ControlProto.TopicLoad proto) {
        return new NamedLoad(
                proto.getTopic(),
                proto.hasLoad() ? fromProto(proto.getLoad()) : Load.ofAppends(proto.getAppendsPerSecond()));
    }

    private static ControlProto.Load toProto(Load load) {
        return ControlProto.Load.newBuilder()
                .setAppends(load.appends())
                .setBatches(load.batches())
                .setBytesIn(load.bytesIn())
                .setBytesOut(load.bytesOut())
                .setReads(load.reads())
                .setGroupRequests(load.groupRequests())
                .build();
    }

    private static Load fromProto(ControlProto.Load proto) {
        return new Load(
                proto.getAppends(),
                proto.getBatches(),
                proto.getBytesIn(),
                proto.getBytesOut(),
                proto.getReads(),
                proto.getGroupRequests());
    }
}
