package io.cleave.core.format;

import com.google.protobuf.ByteString;
import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;
import io.cleave.core.protocol.Directory.Described;
import io.cleave.core.protocol.Directory.ListPromised.Promise;

/** The answers about who lists groups, and descriptions that are passed on, to and from {@code directory.proto}. */
final class GroupQuestionMapper {
    private GroupQuestionMapper() {}

    static DirectoryProto.ListPromised toProto(Directory.ListPromised promised) {
        return DirectoryProto.ListPromised.newBuilder()
                .setId(promised.id())
                .setWillList(promised.promise() != Promise.NONE)
                .setWasAsked(promised.promise() == Promise.WAS_ASKED)
                .build();
    }

    static Directory.ListPromised fromProto(DirectoryProto.ListPromised proto) {
        Promise ifAny = proto.getWasAsked() ? Promise.WAS_ASKED : Promise.IF_ASKED;
        return new Directory.ListPromised(proto.getId(), proto.getWillList() ? ifAny : Promise.NONE);
    }

    static DirectoryProto.Described toProto(Described group) {
        var proto = DirectoryProto.Described.newBuilder()
                .setId(group.id())
                .setServed(group.served())
                .setExists(group.exists())
                .setTooLarge(group.tooLarge())
                .setState(GroupLagMapper.toProto(group.state()))
                .setProtocolType(group.protocolType())
                .setProtocol(group.protocol());
        for (Described.Member member : group.members()) {
            proto.addMembersBuilder()
                    .setId(member.id())
                    .setInstanceId(member.instanceId())
                    .setClientId(member.clientId())
                    .setClientHost(member.clientHost())
                    .setSubscription(ByteString.copyFrom(member.subscription()))
                    .setAssignment(ByteString.copyFrom(member.assignment()));
        }
        return proto.build();
    }

    static Described fromProto(DirectoryProto.Described proto) {
        return new Described(
                proto.getId(),
                proto.getServed(),
                proto.getExists(),
                proto.getTooLarge(),
                GroupLagMapper.fromProto(proto.getState()),
                proto.getProtocolType(),
                proto.getProtocol(),
                Format.map(
                        proto.getMembersList(),
                        member -> new Described.Member(
                                member.getId(),
                                member.getInstanceId(),
                                member.getClientId(),
                                member.getClientHost(),
                                member.getSubscription().toByteArray(),
                                member.getAssignment().toByteArray())));
    }
}
