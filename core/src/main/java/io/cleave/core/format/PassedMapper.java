package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.UnsafeByteOperations;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.proto.PassedProto;
import io.cleave.core.protocol.Passed;
import io.cleave.core.table.Incarnation;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/** What former owners pass on, to and from {@code passed.proto}. */
final class PassedMapper {
    private PassedMapper() {}

    static PassedProto.Passed toProto(Passed passed) {
        var proto = PassedProto.Passed.newBuilder();
        if (passed instanceof Passed.Batches batches) {
            proto.getBatchesBuilder()
                    .setLane(batches.lane())
                    .setSequence(batches.sequence())
                    .setClient(batches.client())
                    .setFromLog(batches.from().logId())
                    .setToLog(batches.to().logId())
                    .setRing(batches.ring())
                    .setIsFirst(batches.isFirst())
                    .addAllBatches(map(batches.appends(), PassedMapper::toProto))
                    .setChecksum(checksumOf(batches.appends()));
        } else if (passed instanceof Passed.Results answer) {
            proto.getResultsBuilder()
                    .setLane(answer.lane())
                    .setSequence(answer.sequence())
                    .addAllResults(map(answer.results(), PassedMapper::toProto));
        } else if (passed instanceof Passed.AskEmptied question) {
            proto.getAskEmptiedBuilder()
                    .setLane(question.lane())
                    .setId(question.id())
                    .setClient(question.client())
                    .setEpoch(question.epoch())
                    .setIsPlain(question.isPlain())
                    .addAllHashes(question.hashes())
                    .addAllTimes(question.times())
                    .addAllFirstTimes(question.firstTimes())
                    .setNode(question.node());
        } else if (passed instanceof Passed.Emptied answer) {
            proto.getEmptiedBuilder()
                    .setLane(answer.lane())
                    .setId(answer.id())
                    .setNode(answer.node())
                    .setKnowsClient(answer.knowsClient())
                    .setLaterFrom(answer.laterFrom());
        }
        return proto.build();
    }

    static Passed fromProto(PassedProto.Passed proto) {
        return switch (proto.getKindCase()) {
            case BATCHES -> fromProto(proto.getBatches());
            case RESULTS ->
                new Passed.Results(
                        proto.getResults().getLane(),
                        proto.getResults().getSequence(),
                        map(proto.getResults().getResultsList(), PassedMapper::fromProto));
            case ASK_EMPTIED -> fromProto(proto.getAskEmptied());
            case EMPTIED ->
                new Passed.Emptied(
                        proto.getEmptied().getLane(),
                        proto.getEmptied().getId(),
                        proto.getEmptied().getNode(),
                        proto.getEmptied().getKnowsClient(),
                        proto.getEmptied().hasLaterFrom()
                                ? proto.getEmptied().getLaterFrom()
                                : Passed.Emptied.NOTHING_LATER);
            case KIND_NOT_SET -> throw new UnknownCaseException("passed message");
        };
    }

    private static Passed.Batches fromProto(PassedProto.PassedBatches proto) {
        List<Append> appends = map(proto.getBatchesList(), PassedMapper::fromProto);
        if (checksumOf(appends) != proto.getChecksum()) {
            throw new MalformedException("the passed batches don't match their checksum");
        }
        return new Passed.Batches(
                proto.getLane(),
                proto.getSequence(),
                proto.getClient(),
                Incarnation.ofLog(proto.getFromLog()),
                Incarnation.ofLog(proto.getToLog()),
                proto.getRing(),
                proto.getIsFirst(),
                appends);
    }

    private static Passed.AskEmptied fromProto(PassedProto.AskEmptied proto) {
        return new Passed.AskEmptied(
                proto.getLane(),
                proto.getId(),
                proto.getClient(),
                proto.getEpoch(),
                proto.getIsPlain(),
                List.copyOf(proto.getHashesList()),
                List.copyOf(proto.getTimesList()),
                List.copyOf(proto.getFirstTimesList()),
                proto.getNode());
    }

    private static int checksumOf(List<Append> appends) {
        CRC32C checksum = new CRC32C();
        appends.forEach(append -> checksum.update(append.batch().duplicate()));
        return (int) checksum.getValue();
    }

    private static PassedProto.PassedBatch toProto(Append append) {
        return PassedProto.PassedBatch.newBuilder()
                .setPartition(DirectoryMapper.toProto(append.partition()))
                .setCreatesTopic(append.createsTopic())
                .setProducer(append.producer())
                .setProducerEpoch(append.producerEpoch())
                .setSequence(append.sequence())
                .setRecords(append.records())
                .setMaxTimestamp(append.maxTimestamp())
                .setDigest(append.digest())
                .setResumes(append.resumes())
                .setHasKeys(append.hasKeys())
                .setIsMirrored(append.isMirrored())
                .setBatch(UnsafeByteOperations.unsafeWrap(append.batch().duplicate()))
                .build();
    }

    private static Append fromProto(PassedProto.PassedBatch proto) {
        return new Append(
                DirectoryMapper.fromProto(proto.getPartition()),
                proto.getCreatesTopic(),
                proto.getProducer(),
                proto.getProducerEpoch(),
                proto.getSequence(),
                proto.getRecords(),
                proto.getMaxTimestamp(),
                proto.getDigest(),
                proto.getResumes(),
                proto.getHasKeys(),
                null,
                ByteBuffer.wrap(proto.getBatch().toByteArray()),
                proto.getIsMirrored());
    }

    private static PassedProto.PassedResult toProto(Appended result) {
        return PassedProto.PassedResult.newBuilder()
                .setOutcome(DirectoryMapper.toProto(result.outcome()))
                .setOffset(result.offset())
                .setTwin(result.twin())
                .setAppendTime(result.appendTime())
                .setAddedByCopies(result.addedByCopies())
                .build();
    }

    private static Appended fromProto(PassedProto.PassedResult proto) {
        return new Appended(
                DirectoryMapper.fromProto(proto.getOutcome()),
                proto.getOffset(),
                proto.getTwin(),
                proto.getAppendTime(),
                proto.getAddedByCopies());
    }
}
