package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.UnsafeByteOperations;
import io.cleave.core.bytes.ByteReader;
import io.cleave.core.bytes.ByteWriter;
import io.cleave.core.bytes.MalformedException;
import io.cleave.core.proto.RelayProto;
import io.cleave.core.protocol.Relayed;
import io.cleave.core.ring.PartitionRef;
import io.cleave.core.topic.Append;
import io.cleave.core.topic.Appended;
import io.cleave.core.topic.Outcome;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.zip.CRC32C;

/** Relayed appends and their answers, to and from {@code relay.proto}. */
final class RelayMapper {
    private static final int USUAL_OVERHEAD_BYTES = 128;

    private RelayMapper() {}

    static RelayProto.Relayed toProto(Relayed relayed) {
        var proto = RelayProto.Relayed.newBuilder();
        if (relayed instanceof Relayed.Requests requests) {
            proto.setRequests(toProto(requests));
        } else {
            proto.setAnswers(toProto((Relayed.Answers) relayed));
        }
        return proto.build();
    }

    static Relayed fromProto(RelayProto.Relayed proto) {
        return switch (proto.getKindCase()) {
            case REQUESTS -> fromProto(proto.getRequests());
            case ANSWERS -> fromProto(proto.getAnswers());
            case KIND_NOT_SET -> throw new UnknownCaseException("relayed message");
        };
    }

    private static RelayProto.RelayedRequests toProto(Relayed.Requests message) {
        int bytes = 0;
        for (Relayed.Request request : message.requests()) {
            bytes += Append.bytesOf(request.appends())
                    + USUAL_OVERHEAD_BYTES * request.appends().size();
        }
        BitSet keyed = new BitSet(0);
        BitSet mirrored = new BitSet(0);
        int place = 0;
        ByteWriter out = new ByteWriter(bytes);
        var proto = RelayProto.RelayedRequests.newBuilder();
        boolean namesOlderRoutes = false;
        for (Relayed.Request request : message.requests()) {
            pack(request, out);
            proto.addRouteVersions(request.routeVersion());
            namesOlderRoutes |= request.routeVersion() != request.ringVersion();
            for (Append append : request.appends()) {
                mirrored.set(place, append.isMirrored());
                keyed.set(place++, append.hasKeys());
            }
        }
        return (namesOlderRoutes ? proto : proto.clearRouteVersions())
                .setSender(message.sender())
                .setSequence(message.sequence())
                .setEchoNanos(message.echoNanos())
                .setRequests(UnsafeByteOperations.unsafeWrap(out.view()))
                .setChecksum(checksumOf(out.view()))
                .setMirrored(UnsafeByteOperations.unsafeWrap(mirrored.toByteArray()))
                .setKeyed(UnsafeByteOperations.unsafeWrap(keyed.toByteArray()))
                .build();
    }

    private static Relayed.Requests fromProto(RelayProto.RelayedRequests proto) {
        byte[] packed = proto.getRequests().toByteArray();
        if (checksumOf(ByteBuffer.wrap(packed)) != proto.getChecksum()) {
            throw new MalformedException("the relayed appends don't match their checksum");
        }
        List<Relayed.Request> requests = new ArrayList<>();
        for (ByteReader in = new ByteReader(packed); in.remaining() > 0; ) {
            int place = requests.size();
            requests.add(unpack(in, packed, place < proto.getRouteVersionsCount() ? proto.getRouteVersions(place) : 0));
        }
        BitSet keyed = BitSet.valueOf(proto.getKeyed().asReadOnlyByteBuffer());
        BitSet mirrored = BitSet.valueOf(proto.getMirrored().asReadOnlyByteBuffer());
        int[] place = {0};
        requests.forEach(request -> request.appends().replaceAll(append -> {
            Append marked = mirrored.get(place[0]) ? append.mirrored() : append;
            return keyed.get(place[0]++) ? marked.withKeys() : marked;
        }));
        return new Relayed.Requests(proto.getSender(), proto.getSequence(), requests, proto.getEchoNanos());
    }

    private static int checksumOf(ByteBuffer bytes) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes);
        return (int) checksum.getValue();
    }

    private static void pack(Relayed.Request request, ByteWriter out) {
        out.varint(request.ringVersion())
                .varint(request.ticket().ownerLog())
                .int64(request.ticket().issuedAtNanos());
        out.varint(request.appends().size());
        for (Append append : request.appends()) {
            PartitionRef partition = append.partition();
            out.string(partition.topic())
                    .varint(partition.index())
                    .int64(partition.hash())
                    .varint(partition.life())
                    .int8(append.createsTopic() ? 1 : 0);
            out.int64(append.producer()).int32(append.producerEpoch()).int32(append.sequence());
            out.int32(append.records()).int64(append.maxTimestamp());
            out.varint(append.batch().remaining()).raw(append.batch());
        }
    }

    /** The batches point into {@code packed}. */
    private static Relayed.Request unpack(ByteReader in, byte[] packed, long routeVersion) {
        long ringVersion = in.varint();
        Relayed.Ticket ticket = new Relayed.Ticket(in.varint(), in.int64());
        int count = in.count();
        List<Append> appends = new ArrayList<>(count);
        for (int i = 0; i < count; i++) {
            appends.add(new Append(
                    new PartitionRef(in.string(), (int) in.varint(), in.int64(), in.varint()),
                    in.int8() != 0,
                    in.int64(),
                    in.int32(),
                    in.int32(),
                    in.int32(),
                    in.int64(),
                    batchOf(in, packed)));
        }
        return new Relayed.Request(ringVersion, routeVersion > 0 ? routeVersion : ringVersion, ticket, appends);
    }

    private static ByteBuffer batchOf(ByteReader in, byte[] packed) {
        ByteReader batch = in.slice(in.count());
        return ByteBuffer.wrap(packed, batch.position(), batch.remaining()).slice();
    }

    private static RelayProto.RelayedAnswers toProto(Relayed.Answers answers) {
        var proto = RelayProto.RelayedAnswers.newBuilder()
                .setSender(answers.sender())
                .setSequence(answers.sequence())
                .setSentAtNanos(answers.sentAtNanos())
                .addAllRings(map(answers.rings(), RingMapper::toProto))
                .setAdvice(RelayProto.RelayAdvice.newBuilder()
                        .addAllRelays(answers.advice().relays())
                        .setTicket(toProto(answers.advice().ticket()))
                        .addAllHot(map(answers.advice().hot(), RingMapper::toProto))
                        .addAllDestinations(map(answers.advice().destinations(), RelayMapper::toProto)));
        for (Appended result : answers.results()) {
            if (result.outcome() != Outcome.OK || !result.twin().isEmpty()) {
                proto.addFailures(RelayProto.RelayedFailure.newBuilder()
                        .setPlace(proto.getOffsetsCount())
                        .setOutcome(DirectoryMapper.toProto(result.outcome()))
                        .setTwin(result.twin()));
            }
            proto.addOffsets(result.offset());
        }
        if (answers.results().stream().anyMatch(result -> result.addedByCopies() != 0)) {
            answers.results().forEach(result -> proto.addAddedByCopies(result.addedByCopies()));
        }
        return proto.build();
    }

    private static Relayed.Answers fromProto(RelayProto.RelayedAnswers proto) {
        List<Appended> results = new ArrayList<>(proto.getOffsetsCount());
        for (int place = 0; place < proto.getOffsetsCount(); place++) {
            results.add(
                    new Appended(proto.getOffsets(place) < 0 ? Outcome.UNKNOWN : Outcome.OK, proto.getOffsets(place)));
        }
        for (RelayProto.RelayedFailure failure : proto.getFailuresList()) {
            int place = failure.getPlace();
            if (place < 0 || place >= results.size()) {
                throw new MalformedException("a failure names no relayed append");
            }
            results.set(
                    place,
                    new Appended(
                            DirectoryMapper.fromProto(failure.getOutcome()),
                            proto.getOffsets(place),
                            failure.getTwin()));
        }
        for (int place = 0; place < Math.min(results.size(), proto.getAddedByCopiesCount()); place++) {
            results.set(place, results.get(place).copiedWith(proto.getAddedByCopies(place)));
        }
        return new Relayed.Answers(
                proto.getSender(),
                proto.getSequence(),
                results,
                map(proto.getRingsList(), RingMapper::fromProto),
                new Relayed.Advice(
                        List.copyOf(proto.getAdvice().getRelaysList()),
                        fromProto(proto.getAdvice().getTicket()),
                        map(proto.getAdvice().getDestinationsList(), RelayMapper::fromProto),
                        map(proto.getAdvice().getHotList(), RingMapper::fromProto)),
                proto.getSentAtNanos());
    }

    private static RelayProto.RelayTicket toProto(Relayed.Ticket ticket) {
        return RelayProto.RelayTicket.newBuilder()
                .setOwnerLog(ticket.ownerLog())
                .setIssuedAtNanos(ticket.issuedAtNanos())
                .build();
    }

    private static Relayed.Ticket fromProto(RelayProto.RelayTicket proto) {
        return new Relayed.Ticket(proto.getOwnerLog(), proto.getIssuedAtNanos());
    }
}
