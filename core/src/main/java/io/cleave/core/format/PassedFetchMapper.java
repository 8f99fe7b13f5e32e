package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;

/** A question for a group's offsets between nodes, and its answer, to and from {@code directory.proto}. */
final class PassedFetchMapper {
    private PassedFetchMapper() {}

    static DirectoryProto.PassedFetch toProto(Directory.PassedFetch passed) {
        return DirectoryProto.PassedFetch.newBuilder()
                .setId(passed.id())
                .setGroup(passed.group())
                .setAll(passed.all())
                .addAllKeys(map(passed.keys(), PassedFetchMapper::toProto))
                .build();
    }

    static Directory.PassedFetch fromProto(DirectoryProto.PassedFetch proto) {
        return new Directory.PassedFetch(
                proto.getId(),
                proto.getGroup(),
                proto.getAll(),
                map(proto.getKeysList(), PassedFetchMapper::fromProto));
    }

    static DirectoryProto.FetchAnswer toProto(Directory.FetchAnswer answer) {
        return DirectoryProto.FetchAnswer.newBuilder()
                .setId(answer.id())
                .setServed(answer.served())
                .addAllOffsets(map(answer.offsets(), PassedFetchMapper::toProto))
                .build();
    }

    static Directory.FetchAnswer fromProto(DirectoryProto.FetchAnswer proto) {
        return new Directory.FetchAnswer(
                proto.getId(), proto.getServed(), map(proto.getOffsetsList(), PassedFetchMapper::fromProto));
    }

    private static DirectoryProto.FetchAnswer.Offset toProto(Directory.FetchAnswer.Offset offset) {
        CommittedOffset committed = offset.committed();
        return DirectoryProto.FetchAnswer.Offset.newBuilder()
                .setKey(toProto(offset.key()))
                .setOffset(committed.offset())
                .setLeaderEpoch(committed.leaderEpoch())
                .setMetadata(committed.metadata())
                .setTopicLife(committed.topicLife())
                .build();
    }

    private static Directory.FetchAnswer.Offset fromProto(DirectoryProto.FetchAnswer.Offset proto) {
        return new Directory.FetchAnswer.Offset(
                fromProto(proto.getKey()),
                new CommittedOffset(
                        proto.getOffset(), proto.getLeaderEpoch(), proto.getMetadata(), proto.getTopicLife()));
    }

    private static DirectoryProto.PassedFetch.Key toProto(OffsetKey key) {
        return DirectoryProto.PassedFetch.Key.newBuilder()
                .setTopic(key.topic())
                .setPartition(key.partition())
                .build();
    }

    private static OffsetKey fromProto(DirectoryProto.PassedFetch.Key proto) {
        return new OffsetKey(proto.getTopic(), proto.getPartition());
    }
}
