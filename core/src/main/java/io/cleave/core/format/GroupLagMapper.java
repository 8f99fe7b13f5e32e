package io.cleave.core.format;

import io.cleave.core.group.GroupLag;
import io.cleave.core.group.GroupResponse.Summary;
import io.cleave.core.group.GroupState;
import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;
import java.util.List;

/** Lists of consumer groups, with or without their lag, to and from {@code directory.proto}. */
final class GroupLagMapper {
    private GroupLagMapper() {}

    static DirectoryProto.Lags toProto(Directory.Lags lags) {
        var proto = DirectoryProto.Lags.newBuilder()
                .setId(lags.id())
                .setTotal(lags.total())
                .setAgeMs(lags.ageMs());
        for (GroupLag group : lags.furthestBehind()) {
            proto.addFurthestBehindBuilder()
                    .setId(group.id())
                    .setState(toProto(group.state()))
                    .setMembers(group.members())
                    .setLag(group.lag());
        }
        return proto.build();
    }

    static Directory.Lags fromProto(DirectoryProto.Lags proto) {
        List<GroupLag> groups = proto.getFurthestBehindList().stream()
                .map(group ->
                        new GroupLag(group.getId(), fromProto(group.getState()), group.getMembers(), group.getLag()))
                .toList();
        return new Directory.Lags(proto.getId(), groups, proto.getTotal(), proto.getAgeMs());
    }

    static DirectoryProto.GroupsListed toProto(Directory.GroupsListed page) {
        var proto = DirectoryProto.GroupsListed.newBuilder()
                .setId(page.id())
                .addAllLeft(Format.map(page.left(), RingMapper::toProto));
        for (Summary group : page.groups()) {
            proto.addGroupsBuilder()
                    .setId(group.id())
                    .setState(toProto(group.state()))
                    .setProtocolType(group.protocolType())
                    .setHasRoster(group.hasRoster())
                    .setMembers(group.members());
        }
        return proto.build();
    }

    static Directory.GroupsListed fromProto(DirectoryProto.GroupsListed proto) {
        List<Summary> groups = Format.map(
                proto.getGroupsList(),
                group -> new Summary(
                        group.getId(),
                        fromProto(group.getState()),
                        group.getProtocolType(),
                        group.getMembers(),
                        group.getHasRoster()));
        return new Directory.GroupsListed(
                proto.getId(), groups, Format.map(proto.getLeftList(), RingMapper::fromProto));
    }

    static DirectoryProto.GroupState toProto(GroupState state) {
        return switch (state) {
            case EMPTY -> DirectoryProto.GroupState.GROUP_STATE_EMPTY;
            case PREPARING_REBALANCE -> DirectoryProto.GroupState.GROUP_STATE_PREPARING_REBALANCE;
            case COMPLETING_REBALANCE -> DirectoryProto.GroupState.GROUP_STATE_COMPLETING_REBALANCE;
            case STABLE -> DirectoryProto.GroupState.GROUP_STATE_STABLE;
        };
    }

    static GroupState fromProto(DirectoryProto.GroupState proto) {
        return switch (proto) {
            case GROUP_STATE_EMPTY -> GroupState.EMPTY;
            case GROUP_STATE_PREPARING_REBALANCE -> GroupState.PREPARING_REBALANCE;
            case GROUP_STATE_COMPLETING_REBALANCE -> GroupState.COMPLETING_REBALANCE;
            case GROUP_STATE_STABLE -> GroupState.STABLE;
            case GROUP_STATE_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("group state");
        };
    }
}
