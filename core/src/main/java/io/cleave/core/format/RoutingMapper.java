package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.DirectoryProto;
import io.cleave.core.protocol.Directory;

/** What nodes ask each other before they name a client's leaders, to and from {@code directory.proto}. */
final class RoutingMapper {
    private RoutingMapper() {}

    static DirectoryProto.WillYouRoute toProto(Directory.WillYouRoute question) {
        return DirectoryProto.WillYouRoute.newBuilder()
                .setId(question.id())
                .setClient(question.client())
                .setMustReachPlusOne(question.mustReach() + 1)
                .build();
    }

    static Directory.WillYouRoute fromProto(DirectoryProto.WillYouRoute proto) {
        return new Directory.WillYouRoute(proto.getId(), proto.getClient(), proto.getMustReachPlusOne() - 1);
    }

    static DirectoryProto.AskRefusals toProto(Directory.AskRefusals question) {
        return DirectoryProto.AskRefusals.newBuilder()
                .setId(question.id())
                .setClient(question.client())
                .addAllRanges(map(question.ranges(), RingMapper::toProto))
                .build();
    }

    static Directory.AskRefusals fromProto(DirectoryProto.AskRefusals proto) {
        return new Directory.AskRefusals(
                proto.getId(), proto.getClient(), map(proto.getRangesList(), RingMapper::fromProto));
    }

    static DirectoryProto.Refusals toProto(Directory.Refusals answer) {
        return DirectoryProto.Refusals.newBuilder()
                .setId(answer.id())
                .addAllRecent(map(answer.recent(), RingMapper::toProto))
                .setIsBehind(answer.isBehind())
                .build();
    }

    static Directory.Refusals fromProto(DirectoryProto.Refusals proto) {
        return new Directory.Refusals(
                proto.getId(), map(proto.getRecentList(), RingMapper::fromProto), proto.getIsBehind());
    }
}
