package io.cleave.server.store;

import static io.cleave.core.format.Format.map;

import com.google.protobuf.ByteString;
import io.cleave.core.format.Format;
import io.cleave.core.format.RingMapper;
import io.cleave.core.format.TableMapper;
import io.cleave.core.format.UnknownCaseException;
import io.cleave.core.log.BackupMark;
import io.cleave.core.proto.StoreProto;
import io.cleave.core.proto.TableProto;
import java.util.stream.IntStream;

/** The store's own bookkeeping, and backups, to and from {@code store.proto}. */
public final class StoreFormats {
    static final Format<Layout.Archive> ARCHIVE = Format.of(
            "the table's archive", StoreProto.Archive.parser(), StoreFormats::toProto, StoreFormats::fromProto);
    public static final Format<MemberStatus> STANDING = Format.of(
            "a store member's answer", StoreProto.Standing.parser(), StoreFormats::toProto, StoreFormats::fromProto);
    public static final Format<MemberRecord> MEMBER_RECORD = Format.of(
            "a store member's record",
            StoreProto.MemberRecord.parser(),
            StoreFormats::toProto,
            StoreFormats::fromProto);
    static final Format<Backup> BACKUP =
            Format.of("the backup", StoreProto.Backup.parser(), StoreFormats::toProto, StoreFormats::fromProto);

    static final Format<BackupMark> BACKUP_MARK = Format.of(
            "the note of the newest backup",
            StoreProto.BackupMark.parser(),
            mark -> StoreProto.BackupMark.newBuilder()
                    .setTableVersion(mark.tableVersion())
                    .setTakenAtMs(mark.takenAtMs())
                    .addAllReplays(mark.replays().stream()
                            .map(replay -> TableProto.LogFront.newBuilder()
                                    .setLogId(replay.logId())
                                    .setBelow(replay.fromEntry())
                                    .build())
                            .toList())
                    .addAllFirstLedgerIds(mark.replays().stream()
                            .map(BackupMark.Replayed::firstLedgerId)
                            .toList())
                    .addAllLastLedgerIds(mark.replays().stream()
                            .map(BackupMark.Replayed::lastLedgerId)
                            .toList())
                    .build(),
            proto -> new BackupMark(
                    proto.getTableVersion(),
                    proto.getTakenAtMs(),
                    IntStream.range(0, proto.getReplaysCount())
                            .mapToObj(i -> new BackupMark.Replayed(
                                    proto.getReplays(i).getLogId(),
                                    proto.getReplays(i).getBelow(),
                                    i < proto.getFirstLedgerIdsCount() ? proto.getFirstLedgerIds(i) : 0,
                                    i < proto.getLastLedgerIdsCount() ? proto.getLastLedgerIds(i) : 0))
                            .toList()));

    private StoreFormats() {}

    private static StoreProto.Archive toProto(Layout.Archive archive) {
        return StoreProto.Archive.newBuilder()
                .setSnapshot(archive.snapshot())
                .setChunks(archive.chunks())
                .setOldestCommit(archive.oldestCommit())
                .build();
    }

    private static Layout.Archive fromProto(StoreProto.Archive proto) {
        return new Layout.Archive(proto.getSnapshot(), proto.getChunks(), proto.getOldestCommit());
    }

    private static StoreProto.Standing toProto(MemberStatus standing) {
        return StoreProto.Standing.newBuilder()
                .setId(standing.id())
                .setTrust(toProto(standing.trust()))
                .setEpoch(standing.epoch())
                .setZxid(standing.zxid())
                .setPromisedEpoch(standing.promisedEpoch())
                .setClusterId(standing.clusterId())
                .setTable(StoreProto.TableProgress.newBuilder()
                        .setEpoch(standing.table().epoch())
                        .setVersion(standing.table().version())
                        .setMissedVersion(standing.table().missedVersion()))
                .setIdentity(toProto(standing.identity()))
                .setRefusal(standing.refusal())
                .setZone(standing.zone())
                .build();
    }

    private static MemberStatus fromProto(StoreProto.Standing proto) {
        return new MemberStatus(
                proto.getId(),
                fromProto(proto.getTrust()),
                proto.getEpoch(),
                proto.getZxid(),
                proto.getPromisedEpoch(),
                proto.getClusterId(),
                new MemberStatus.Progress(
                        proto.getTable().getEpoch(),
                        proto.getTable().getVersion(),
                        proto.getTable().getMissedVersion()),
                fromProto(proto.getIdentity()),
                proto.getRefusal(),
                proto.getZone());
    }

    private static StoreProto.MemberIdentity toProto(MemberStatus.Identity identity) {
        return StoreProto.MemberIdentity.newBuilder()
                .setStoreId(identity.storeId())
                .setRecorded(identity.recorded())
                .addAllMembers(map(identity.members(), RingMapper::toProto))
                .setProcessId(identity.processId())
                .addAllSuccessors(map(identity.successors(), StoreFormats::toProto))
                .setUnbrokenSince(identity.unbrokenSince())
                .addAllBequests(
                        identity.bequests().stream().map(StoreFormats::toProto).toList())
                .build();
    }

    private static MemberStatus.Identity fromProto(StoreProto.MemberIdentity proto) {
        return new MemberStatus.Identity(
                proto.getStoreId(),
                proto.getRecorded(),
                map(proto.getMembersList(), RingMapper::fromProto),
                proto.getProcessId(),
                map(proto.getSuccessorsList(), StoreFormats::fromProto),
                proto.getUnbrokenSince(),
                proto.getBequestsList().stream().map(StoreFormats::fromProto).toList());
    }

    private static StoreProto.Bequest toProto(Bequest bequest) {
        return StoreProto.Bequest.newBuilder()
                .setId(bequest.id())
                .setEpoch(bequest.epoch())
                .setZxid(bequest.zxid())
                .setPromisedEpoch(bequest.promisedEpoch())
                .setHeir(bequest.heir())
                .build();
    }

    private static Bequest fromProto(StoreProto.Bequest proto) {
        return new Bequest(proto.getId(), proto.getEpoch(), proto.getZxid(), proto.getPromisedEpoch(), proto.getHeir());
    }

    private static StoreProto.MemberRecord toProto(MemberRecord record) {
        return StoreProto.MemberRecord.newBuilder()
                .setStoreId(record.storeId())
                .setId(record.id())
                .addAllMembers(map(record.members(), RingMapper::toProto))
                .addAllSuccessors(map(record.successors(), StoreFormats::toProto))
                .build();
    }

    private static MemberRecord fromProto(StoreProto.MemberRecord proto) {
        return new MemberRecord(
                proto.getStoreId(),
                proto.getId(),
                map(proto.getMembersList(), RingMapper::fromProto),
                map(proto.getSuccessorsList(), StoreFormats::fromProto));
    }

    private static StoreProto.Successor toProto(Successor successor) {
        return StoreProto.Successor.newBuilder()
                .setId(successor.id())
                .setAddress(RingMapper.toProto(successor.address()))
                .setGeneration(successor.generation())
                .setProcessId(successor.processId())
                .build();
    }

    private static Successor fromProto(StoreProto.Successor proto) {
        return new Successor(
                proto.getId(), RingMapper.fromProto(proto.getAddress()), proto.getGeneration(), proto.getProcessId());
    }

    private static StoreProto.Trust toProto(MemberStatus.Trust trust) {
        return switch (trust) {
            case CAUGHT_UP -> StoreProto.Trust.TRUST_CAUGHT_UP;
            case RESTARTED -> StoreProto.Trust.TRUST_RESTARTED;
            case EMPTY -> StoreProto.Trust.TRUST_EMPTY;
            case FOUNDING -> StoreProto.Trust.TRUST_FOUNDING;
            case MISCONFIGURED -> StoreProto.Trust.TRUST_MISCONFIGURED;
        };
    }

    private static MemberStatus.Trust fromProto(StoreProto.Trust proto) {
        return switch (proto) {
            case TRUST_CAUGHT_UP -> MemberStatus.Trust.CAUGHT_UP;
            case TRUST_RESTARTED -> MemberStatus.Trust.RESTARTED;
            case TRUST_EMPTY -> MemberStatus.Trust.EMPTY;
            case TRUST_FOUNDING -> MemberStatus.Trust.FOUNDING;
            case TRUST_MISCONFIGURED -> MemberStatus.Trust.MISCONFIGURED;
            case TRUST_UNSPECIFIED, UNRECOGNIZED -> throw new UnknownCaseException("trust");
        };
    }

    private static StoreProto.Backup toProto(Backup backup) {
        return StoreProto.Backup.newBuilder()
                .setTakenAtMs(backup.takenAtMs())
                .setRunning(backup.running())
                .setTable(TableMapper.toProto(backup.table()))
                .addAllOthers(map(backup.others(), StoreFormats::toProto))
                .build();
    }

    private static Backup fromProto(StoreProto.Backup proto) {
        return new Backup(
                proto.getTakenAtMs(),
                proto.getRunning(),
                TableMapper.fromProto(proto.getTable()),
                map(proto.getOthersList(), StoreFormats::fromProto));
    }

    private static StoreProto.Znode toProto(Backup.Znode znode) {
        return StoreProto.Znode.newBuilder()
                .setPath(znode.path())
                .setData(ByteString.copyFrom(znode.data()))
                .build();
    }

    private static Backup.Znode fromProto(StoreProto.Znode proto) {
        return new Backup.Znode(proto.getPath(), proto.getData().toByteArray());
    }
}
