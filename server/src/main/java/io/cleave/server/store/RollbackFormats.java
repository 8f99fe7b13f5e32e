package io.cleave.server.store;

import static io.cleave.core.format.Format.map;

import io.cleave.core.format.Format;
import io.cleave.core.proto.RollbackProto;
import io.cleave.core.rollback.Marks;
import io.cleave.core.rollback.TableMark;
import java.util.List;

/** A store's record of itself, and a process's marks, to and from {@code rollback.proto}. */
public final class RollbackFormats {
    static final Format<StoreRecord> STORE_RECORD = Format.of(
            "the store's record",
            RollbackProto.StoreRecord.parser(),
            RollbackFormats::toProto,
            RollbackFormats::fromProto);
    public static final Format<SavedMarks> SAVED_MARKS = Format.of(
            "the marks", RollbackProto.SavedMarks.parser(), RollbackFormats::toProto, RollbackFormats::fromProto);

    /**
     * @param sequence tells the newer of two copies
     * @param store the one that last had all the marks
     */
    public record SavedMarks(long sequence, Marks marks, StoreLocation store) {}

    private RollbackFormats() {}

    private static RollbackProto.StoreRecord toProto(StoreRecord record) {
        return RollbackProto.StoreRecord.newBuilder()
                .setTableEpoch(record.tableEpoch())
                .setEpochBeganAt(record.epochBeganAt())
                .setCopiedAt(record.copiedAt())
                .setLocation(toProto(record.location()))
                .setMovedTo(record.movedTo())
                .setObjection(record.objection())
                .setNewestMissing(toProto(record.newestMissing()))
                .setForkedFrom(toProto(record.forkedFrom()))
                .addAllLiveAtFork(record.liveAtFork())
                .build();
    }

    private static StoreRecord fromProto(RollbackProto.StoreRecord proto) {
        return new StoreRecord(
                proto.getTableEpoch(),
                proto.getEpochBeganAt(),
                proto.getCopiedAt(),
                fromProto(proto.getLocation()),
                proto.getMovedTo(),
                proto.getObjection(),
                fromProto(proto.getNewestMissing()),
                fromProto(proto.getForkedFrom()),
                List.copyOf(proto.getLiveAtForkList()));
    }

    private static RollbackProto.SavedMarks toProto(SavedMarks saved) {
        return RollbackProto.SavedMarks.newBuilder()
                .setSequence(saved.sequence())
                .setMarks(RollbackProto.Marks.newBuilder()
                        .setClusterId(saved.marks().clusterId())
                        .addAllTables(map(saved.marks().tables(), RollbackFormats::toProto))
                        .addAllLedgers(saved.marks().ledgers()))
                .setStore(toProto(saved.store()))
                .build();
    }

    private static SavedMarks fromProto(RollbackProto.SavedMarks proto) {
        RollbackProto.Marks marks = proto.getMarks();
        return new SavedMarks(
                proto.getSequence(),
                new Marks(
                        marks.getClusterId(),
                        map(marks.getTablesList(), RollbackFormats::fromProto),
                        List.copyOf(marks.getLedgersList())),
                fromProto(proto.getStore()));
    }

    private static RollbackProto.StoreLocation toProto(StoreLocation location) {
        return RollbackProto.StoreLocation.newBuilder()
                .addAllMembers(location.members())
                .setRoot(location.root())
                .build();
    }

    private static StoreLocation fromProto(RollbackProto.StoreLocation proto) {
        return new StoreLocation(List.copyOf(proto.getMembersList()), proto.getRoot());
    }

    private static RollbackProto.TableMark toProto(TableMark mark) {
        return RollbackProto.TableMark.newBuilder()
                .setTableEpoch(mark.tableEpoch())
                .setVersion(mark.version())
                .setCommitId(mark.commitId())
                .build();
    }

    private static TableMark fromProto(RollbackProto.TableMark proto) {
        return new TableMark(proto.getTableEpoch(), proto.getVersion(), proto.getCommitId());
    }
}
