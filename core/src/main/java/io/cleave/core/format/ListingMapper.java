package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Reader;
import java.util.List;

/** The messages of a listing of topics. */
final class ListingMapper {
    private ListingMapper() {}

    static DirectoryProto.ListTopics toProto(Directory.ListTopics listTopics) {
        var proto = DirectoryProto.ListTopics.newBuilder()
                .setId(listTopics.id())
                .setRange(RingMapper.toProto(listTopics.range()))
                .addAllPrefixes(listTopics.prefixes())
                .addAllExcluded(listTopics.excluded())
                .setLimit(listTopics.limit());
        Reader reader = listTopics.reader();
        if (reader != null) {
            proto.getReaderBuilder()
                    .setHost(reader.host())
                    .setClientId(reader.clientId())
                    .addAllGroupPrefixes(reader.groupPrefixes());
        }
        return proto.build();
    }

    static Directory.ListTopics fromProto(DirectoryProto.ListTopics proto) {
        var reader = proto.getReader();
        return new Directory.ListTopics(
                proto.getId(),
                RingMapper.fromProto(proto.getRange()),
                List.copyOf(proto.getPrefixesList()),
                List.copyOf(proto.getExcludedList()),
                proto.getLimit(),
                proto.hasReader()
                        ? new Reader(reader.getHost(), reader.getClientId(), List.copyOf(reader.getGroupPrefixesList()))
                        : null);
    }

    static DirectoryProto.Listed toProto(Directory.Listed listed) {
        return DirectoryProto.Listed.newBuilder()
                .setId(listed.id())
                .setCovered(RingMapper.toProto(listed.covered()))
                .addAllTopics(map(listed.topics(), DirectoryMapper::toProto))
                .build();
    }

    static Directory.Listed fromProto(DirectoryProto.Listed proto) {
        return new Directory.Listed(
                proto.getId(),
                RingMapper.fromProto(proto.getCovered()),
                map(proto.getTopicsList(), DirectoryMapper::fromProto));
    }

    static DirectoryProto.NotListed toProto(Directory.NotListed notListed) {
        return DirectoryProto.NotListed.newBuilder()
                .setId(notListed.id())
                .setFirst(notListed.first())
                .build();
    }

    static Directory.NotListed fromProto(DirectoryProto.NotListed proto) {
        return new Directory.NotListed(proto.getId(), proto.getFirst());
    }
}
