package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.group.CommittedOffset;
import io.cleave.core.group.OffsetKey;
import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;

/** What a node passes on about a group's offsets, and the answers, to and from {@code directory.proto}. */
final class PassedFetchMapper {
    private PassedFetchMapper() {}

    static DirectoryProto.PassedFetch toProto(Directory.PassedFetch passed) {
        return DirectoryProto.PassedFetch.newBuilder()
                .setId(passed.id())
                .setGroup(passed.group())
                .setAll(passed.all())
                .setRequiresStable(passed.requiresStable())
                .addAllKeys(map(passed.keys(), PassedFetchMapper::toProto))
                .build();
    }

    static Directory.PassedFetch fromProto(DirectoryProto.PassedFetch proto) {
        return new Directory.PassedFetch(
                proto.getId(),
                proto.getGroup(),
                proto.getAll(),
                map(proto.getKeysList(), PassedFetchMapper::fromProto),
                proto.getRequiresStable());
    }

    static DirectoryProto.FetchAnswer toProto(Directory.FetchAnswer answer) {
        return DirectoryProto.FetchAnswer.newBuilder()
                .setId(answer.id())
                .setServed(answer.served())
                .addAllUnstable(map(answer.unstable(), PassedFetchMapper::toProto))
                .addAllOffsets(map(answer.offsets(), PassedFetchMapper::toProto))
                .build();
    }

    static Directory.FetchAnswer fromProto(DirectoryProto.FetchAnswer proto) {
        return new Directory.FetchAnswer(
                proto.getId(),
                proto.getServed(),
                map(proto.getOffsetsList(), PassedFetchMapper::fromProto),
                map(proto.getUnstableList(), PassedFetchMapper::fromProto));
    }

    static DirectoryProto.PassedChange toProto(Directory.PassedChange passed) {
        var proto = DirectoryProto.PassedChange.newBuilder()
                .setId(passed.id())
                .setGroup(passed.group())
                .setAsker(AskerMapper.toProto(passed.asker()))
                .setRing(passed.ring())
                .setSender(passed.senderLog())
                .setLeaver(passed.leaver())
                .setLeaversInstance(passed.leaversInstance())
                .setLeavesForAWhile(passed.leavesForAWhile())
                .addAllCommitted(map(passed.committed(), PassedFetchMapper::toProto))
                .addAllDeleted(map(passed.deleted(), PassedFetchMapper::toProto));
        passed.ended()
                .forEach(each -> proto.addEndedBuilder().setTopic(each.topic()).setAgoNanos(each.agoNanos()));
        return proto.build();
    }

    static Directory.PassedChange fromProto(DirectoryProto.PassedChange proto) {
        return new Directory.PassedChange(
                proto.getId(),
                proto.getGroup(),
                AskerMapper.fromProto(proto.getAsker()),
                proto.getRing(),
                proto.getSender(),
                map(proto.getCommittedList(), PassedFetchMapper::fromProto),
                map(proto.getDeletedList(), PassedFetchMapper::fromProto),
                map(
                        proto.getEndedList(),
                        each -> new Directory.PassedChange.EndedTopic(each.getTopic(), each.getAgoNanos())),
                proto.getLeaver(),
                proto.getLeaversInstance(),
                proto.getLeavesForAWhile());
    }

    static DirectoryProto.ChangeAnswer toProto(Directory.ChangeAnswer answer) {
        return DirectoryProto.ChangeAnswer.newBuilder()
                .setId(answer.id())
                .setClock(AskerMapper.toProto(answer.clock()))
                .setLate(answer.late())
                .setKafkaError(answer.kafkaError())
                .addAllInUse(map(answer.inUse(), PassedFetchMapper::toProto))
                .setWrittenBytes(answer.writtenBytes())
                .build();
    }

    static Directory.ChangeAnswer fromProto(DirectoryProto.ChangeAnswer proto) {
        return new Directory.ChangeAnswer(
                proto.getId(),
                AskerMapper.fromProto(proto.getClock()),
                proto.getLate(),
                proto.getKafkaError(),
                map(proto.getInUseList(), PassedFetchMapper::fromProto),
                proto.getWrittenBytes());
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
