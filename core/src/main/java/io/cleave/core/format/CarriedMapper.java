package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.UnsafeByteOperations;
import io.cleave.core.proto.CarriedProto;
import io.cleave.core.protocol.Carried;

/** Carriers' messages, to and from {@code carried.proto}. */
final class CarriedMapper {
    private CarriedMapper() {}

    static CarriedProto.Carried toProto(Carried carried) {
        var proto = CarriedProto.Carried.newBuilder();
        if (carried instanceof Carried.Errands errands) {
            proto.getErrandsBuilder().setId(errands.id()).addAllErrands(map(errands.errands(), CarriedMapper::toProto));
        } else if (carried instanceof Carried.Recalls recalls) {
            var all = proto.getRecallsBuilder().setId(recalls.id());
            recalls.recalls()
                    .forEach(each -> all.addRecallsBuilder()
                            .setHash(each.hash())
                            .setBound(each.bound())
                            .setRevoked(each.revoked()));
        } else if (carried instanceof Carried.Replies replies) {
            proto.getRepliesBuilder()
                    .setId(replies.id())
                    .setRingVersion(replies.ringVersion())
                    .addAllReplies(map(replies.replies(), CarriedMapper::toProto));
        }
        return proto.build();
    }

    static Carried fromProto(CarriedProto.Carried proto) {
        return switch (proto.getKindCase()) {
            case ERRANDS ->
                new Carried.Errands(
                        proto.getErrands().getId(), map(proto.getErrands().getErrandsList(), CarriedMapper::fromProto));
            case RECALLS ->
                new Carried.Recalls(
                        proto.getRecalls().getId(),
                        map(
                                proto.getRecalls().getRecallsList(),
                                each -> new Carried.Recall(each.getHash(), each.getBound(), each.getRevoked())));
            case REPLIES ->
                new Carried.Replies(
                        proto.getReplies().getId(),
                        proto.getReplies().getRingVersion(),
                        map(proto.getReplies().getRepliesList(), CarriedMapper::fromProto));
            case KIND_NOT_SET -> throw new UnknownCaseException("carrier's message");
        };
    }

    private static CarriedProto.Errand toProto(Carried.Errand errand) {
        var proto = CarriedProto.Errand.newBuilder()
                .setMember(errand.member())
                .setHash(errand.hash())
                .setStream(errand.stream())
                .setLossVersionPlusOne(errand.lossVersion() + 1)
                .setBytes(errand.bytes())
                .setTicket(errand.ticket())
                .setMark(errand.mark());
        for (Carried.Piece piece : errand.pieces()) {
            proto.addPieces(CarriedProto.Errand.Piece.newBuilder()
                    .setOffset(piece.offset())
                    .setRecords(piece.records())
                    .setMaxTimestamp(piece.maxTimestamp())
                    .setBatch(UnsafeByteOperations.unsafeWrap(piece.batch())));
        }
        return proto.build();
    }

    private static Carried.Errand fromProto(CarriedProto.Errand proto) {
        return new Carried.Errand(
                proto.getMember(),
                proto.getHash(),
                proto.getStream(),
                proto.getLossVersionPlusOne() - 1,
                proto.getBytes(),
                proto.getTicket(),
                proto.getMark(),
                map(
                        proto.getPiecesList(),
                        piece -> new Carried.Piece(
                                piece.getOffset(),
                                piece.getRecords(),
                                piece.getMaxTimestamp(),
                                piece.getBatch().toByteArray())));
    }

    private static CarriedProto.Replies.Reply toProto(Carried.Reply reply) {
        return CarriedProto.Replies.Reply.newBuilder()
                .setOutcome(DirectoryMapper.toProto(reply.outcome()))
                .setTicket(reply.ticket())
                .build();
    }

    private static Carried.Reply fromProto(CarriedProto.Replies.Reply proto) {
        return new Carried.Reply(DirectoryMapper.fromProto(proto.getOutcome()), proto.getTicket());
    }
}
