package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.TransactedProto;
import io.cleave.core.protocol.Transacted;
import io.cleave.core.ring.Participant;

/** Transactions' messages, to and from {@code transacted.proto}. */
final class TransactedMapper {
    private TransactedMapper() {}

    static TransactedProto.Transacted toProto(Transacted message) {
        var proto = TransactedProto.Transacted.newBuilder();
        if (message instanceof Transacted.Enlists enlists) {
            proto.getEnlistsBuilder()
                    .setId(enlists.id())
                    .addAllErrands(map(enlists.errands(), TransactedMapper::toProto));
        } else if (message instanceof Transacted.Ends ends) {
            proto.getEndsBuilder().setId(ends.id()).addAllErrands(map(ends.errands(), TransactedMapper::toProto));
        } else if (message instanceof Transacted.Inquiries inquiries) {
            proto.getInquiriesBuilder()
                    .setId(inquiries.id())
                    .addAllErrands(map(inquiries.errands(), TransactedMapper::toProto));
        } else if (message instanceof Transacted.Replies replies) {
            proto.getRepliesBuilder()
                    .setId(replies.id())
                    .setRingVersion(replies.ringVersion())
                    .addAllReplies(map(replies.replies(), TransactedMapper::toProto));
        }
        return proto.build();
    }

    static Transacted fromProto(TransactedProto.Transacted proto) {
        return switch (proto.getKindCase()) {
            case ENLISTS ->
                new Transacted.Enlists(
                        proto.getEnlists().getId(),
                        map(proto.getEnlists().getErrandsList(), TransactedMapper::fromProto));
            case ENDS ->
                new Transacted.Ends(
                        proto.getEnds().getId(), map(proto.getEnds().getErrandsList(), TransactedMapper::fromProto));
            case INQUIRIES ->
                new Transacted.Inquiries(
                        proto.getInquiries().getId(),
                        map(proto.getInquiries().getErrandsList(), TransactedMapper::fromProto));
            case REPLIES ->
                new Transacted.Replies(
                        proto.getReplies().getId(),
                        proto.getReplies().getRingVersion(),
                        map(proto.getReplies().getRepliesList(), TransactedMapper::fromProto));
            case KIND_NOT_SET -> throw new UnknownCaseException("transaction's message");
        };
    }

    private static TransactedProto.Transacted.Enlist toProto(Transacted.Enlist enlist) {
        return TransactedProto.Transacted.Enlist.newBuilder()
                .setTransactionalId(enlist.transactionalId())
                .setHash(enlist.hash())
                .setProducer(enlist.producer())
                .setEpoch(enlist.epoch())
                .setParticipantName(enlist.participant().name())
                .setParticipantPartition(enlist.participant().partition())
                .setParticipantHash(enlist.participant().hash())
                .setAdds(enlist.adds())
                .build();
    }

    private static Transacted.Enlist fromProto(TransactedProto.Transacted.Enlist proto) {
        return new Transacted.Enlist(
                proto.getTransactionalId(),
                proto.getHash(),
                proto.getProducer(),
                proto.getEpoch(),
                new Participant(
                        proto.getParticipantName(), proto.getParticipantPartition(), proto.getParticipantHash()),
                proto.getAdds());
    }

    private static TransactedProto.Transacted.End toProto(Transacted.End end) {
        return TransactedProto.Transacted.End.newBuilder()
                .setHash(end.hash())
                .setProducer(end.producer())
                .setSerial(end.serial())
                .setCommits(end.commits())
                .build();
    }

    private static Transacted.End fromProto(TransactedProto.Transacted.End proto) {
        return new Transacted.End(proto.getHash(), proto.getProducer(), proto.getSerial(), proto.getCommits());
    }

    private static TransactedProto.Transacted.Inquiry toProto(Transacted.Inquiry inquiry) {
        return TransactedProto.Transacted.Inquiry.newBuilder()
                .setHash(inquiry.hash())
                .setProducer(inquiry.producer())
                .setSerial(inquiry.serial())
                .setParticipant(inquiry.participant())
                .build();
    }

    private static Transacted.Inquiry fromProto(TransactedProto.Transacted.Inquiry proto) {
        return new Transacted.Inquiry(proto.getHash(), proto.getProducer(), proto.getSerial(), proto.getParticipant());
    }

    private static TransactedProto.Transacted.Reply toProto(Transacted.Reply reply) {
        var verdict = switch (reply.verdict()) {
            case OK -> TransactedProto.Transacted.Verdict.VERDICT_OK;
            case ASK_AGAIN -> TransactedProto.Transacted.Verdict.VERDICT_ASK_AGAIN;
            case FENCED -> TransactedProto.Transacted.Verdict.VERDICT_FENCED;
            case UNKNOWN_PRODUCER -> TransactedProto.Transacted.Verdict.VERDICT_UNKNOWN_PRODUCER;
            case UNLISTED -> TransactedProto.Transacted.Verdict.VERDICT_UNLISTED;
            case TOO_MANY_PARTICIPANTS -> TransactedProto.Transacted.Verdict.VERDICT_TOO_MANY_PARTICIPANTS;
            case DISK_FULL -> TransactedProto.Transacted.Verdict.VERDICT_DISK_FULL;
        };
        return TransactedProto.Transacted.Reply.newBuilder()
                .setVerdict(verdict)
                .setSerial(reply.serial())
                .build();
    }

    private static Transacted.Reply fromProto(TransactedProto.Transacted.Reply proto) {
        var verdict = switch (proto.getVerdict()) {
            case VERDICT_OK -> Transacted.Verdict.OK;
            case VERDICT_ASK_AGAIN -> Transacted.Verdict.ASK_AGAIN;
            case VERDICT_FENCED -> Transacted.Verdict.FENCED;
            case VERDICT_UNKNOWN_PRODUCER -> Transacted.Verdict.UNKNOWN_PRODUCER;
            case VERDICT_UNLISTED -> Transacted.Verdict.UNLISTED;
            case VERDICT_TOO_MANY_PARTICIPANTS -> Transacted.Verdict.TOO_MANY_PARTICIPANTS;
            case VERDICT_DISK_FULL -> Transacted.Verdict.DISK_FULL;
            case VERDICT_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("transaction's verdict");
        };
        return new Transacted.Reply(verdict, proto.getSerial());
    }
}
