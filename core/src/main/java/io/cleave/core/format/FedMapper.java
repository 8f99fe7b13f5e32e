package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.UnsafeByteOperations;
import io.cleave.core.proto.FedProto;
import io.cleave.core.protocol.Fed;

/** Feeds' messages, to and from {@code fed.proto}. */
final class FedMapper {
    private FedMapper() {}

    static FedProto.Fed toProto(Fed fed) {
        var proto = FedProto.Fed.newBuilder();
        if (fed instanceof Fed.Offers offers) {
            proto.getOffersBuilder().setId(offers.id()).addAllErrands(map(offers.errands(), FedMapper::toProto));
        } else if (fed instanceof Fed.Receipts receipts) {
            proto.getReceiptsBuilder().setId(receipts.id()).addAllErrands(map(receipts.errands(), FedMapper::toProto));
        }
        return proto.build();
    }

    static Fed fromProto(FedProto.Fed proto) {
        return switch (proto.getKindCase()) {
            case OFFERS ->
                new Fed.Offers(
                        proto.getOffers().getId(), map(proto.getOffers().getErrandsList(), FedMapper::fromProto));
            case RECEIPTS ->
                new Fed.Receipts(
                        proto.getReceipts().getId(), map(proto.getReceipts().getErrandsList(), FedMapper::fromProto));
            case KIND_NOT_SET -> throw new UnknownCaseException("feed's message");
        };
    }

    private static FedProto.Fed.Offer toProto(Fed.Offer offer) {
        var proto = FedProto.Fed.Offer.newBuilder()
                .setHash(offer.hash())
                .setLife(offer.life())
                .setLossVersion(offer.lossVersion())
                .setReceiptedTo(offer.receiptedTo())
                .setRecords(offer.records())
                .setMaxTimestamp(offer.maxTimestamp())
                .setBatch(UnsafeByteOperations.unsafeWrap(offer.batch()))
                .setId(offer.id())
                .setConfirms(offer.confirms());
        for (Fed.Span span : offer.spans()) {
            proto.addSpans(FedProto.Fed.Span.newBuilder()
                    .setHash(span.hash())
                    .setLife(span.life())
                    .setFrom(span.from())
                    .setTo(span.to()));
        }
        return proto.build();
    }

    private static Fed.Offer fromProto(FedProto.Fed.Offer proto) {
        return new Fed.Offer(
                proto.getHash(),
                proto.getLife(),
                proto.getLossVersion(),
                proto.getReceiptedTo(),
                map(
                        proto.getSpansList(),
                        span -> new Fed.Span(span.getHash(), span.getLife(), span.getFrom(), span.getTo())),
                proto.getRecords(),
                proto.getMaxTimestamp(),
                proto.getBatch().toByteArray(),
                proto.getId(),
                proto.getConfirms());
    }

    private static FedProto.Fed.Receipt toProto(Fed.Receipt receipt) {
        return FedProto.Fed.Receipt.newBuilder()
                .setHash(receipt.hash())
                .setLife(receipt.life())
                .setFeedLife(receipt.feedLife())
                .setLossVersion(receipt.lossVersion())
                .setFedTo(receipt.fedTo())
                .build();
    }

    private static Fed.Receipt fromProto(FedProto.Fed.Receipt proto) {
        return new Fed.Receipt(
                proto.getHash(), proto.getLife(), proto.getFeedLife(), proto.getLossVersion(), proto.getFedTo());
    }
}
