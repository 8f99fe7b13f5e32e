package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.log.ExpiryWish;
import io.cleave.core.proto.CommitProto;
import io.cleave.core.proto.ControlProto;
import io.cleave.core.proto.TableProto;
import io.cleave.core.protocol.Control;
import io.cleave.core.protocol.Sweep;
import io.cleave.core.table.Change;
import io.cleave.core.table.LogCut;
import io.cleave.core.table.Rounds;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The rounds of expiry in the table, in commits and in owners' reports, to and from their schemas. */
final class RoundsMapper {
    private RoundsMapper() {}

    static TableProto.Rounds toProto(Rounds rounds) {
        return TableProto.Rounds.newBuilder()
                .setGated(rounds.gated())
                .setNumber(rounds.number())
                .addAllCut(toProto(rounds.cut()))
                .addAllReleased(toProto(rounds.released()))
                .setSuspended(rounds.suspended())
                .setAllowanceBytes(rounds.allowanceBytes())
                .setEarlyAgeMs(rounds.earlyAgeMs())
                .setHadKeptRecords(rounds.hadKeptRecords())
                .build();
    }

    static Rounds fromProto(TableProto.Rounds proto) {
        return new Rounds(
                proto.getGated(),
                proto.getNumber(),
                cutOf(proto.getCutList()),
                cutOf(proto.getReleasedList()),
                proto.getSuspended(),
                proto.getAllowanceBytes(),
                proto.getEarlyAgeMs(),
                proto.getHadKeptRecords());
    }

    static CommitProto.BeginRound toProto(Change.BeginRound begin) {
        return CommitProto.BeginRound.newBuilder()
                .addAllMore(toProto(begin.more()))
                .addAllRemovedLogs(begin.removedLogs())
                .setAllowanceBytes(begin.allowanceBytes())
                .build();
    }

    static Change.BeginRound fromProto(CommitProto.BeginRound proto) {
        return new Change.BeginRound(
                cutOf(proto.getMoreList()), List.copyOf(proto.getRemovedLogsList()), proto.getAllowanceBytes());
    }

    static ControlProto.Swept toProto(Control.Swept swept) {
        Sweep sweep = swept.sweep();
        return ControlProto.Swept.newBuilder()
                .setFrom(TableMapper.toProto(swept.from()))
                .setTableEpoch(swept.tableEpoch())
                .setRound(sweep.round())
                .addAllRanges(map(sweep.ranges(), RingMapper::toProto))
                .setWantsGate(sweep.wantsGate())
                .setHeldBy(sweep.heldBy())
                .setLacksRoom(sweep.lacksRoom())
                .setKeptBytes(sweep.keptBytes())
                .setFleetingBytes(sweep.fleetingBytes())
                .setKeepsNothing(sweep.keepsNothing())
                .addAllStuckIn(sweep.stuckIn())
                .setWritesPacks(sweep.packs().areWritten())
                .setBytesLeftOutOfPacks(sweep.packs().bytesLeftOut())
                .addAllPacksNeededFrom(new TreeMap<>(sweep.packs().neededFrom())
                        .entrySet().stream()
                                .map(need -> frontOf(need.getKey(), need.getValue()))
                                .toList())
                .addAllEndedPacks(toProto(swept.wish().endedPacks()))
                .setUploadsPacks(swept.wish().uploads().areOn())
                .setUploadTrouble(swept.wish().uploads().trouble())
                .setUploadsAwaitBackupAfter(swept.wish().uploads().awaitsBackupAfter())
                .addAllForAge(toProto(swept.wish().forAge()))
                .addAllForSize(toProto(swept.wish().forSize()))
                .addAllRemovedLogs(swept.wish().removedLogs())
                .build();
    }

    static Control.Swept fromProto(ControlProto.Swept proto) {
        return new Control.Swept(
                TableMapper.fromProto(proto.getFrom()),
                proto.getTableEpoch(),
                new Sweep(
                        proto.getRound(),
                        map(proto.getRangesList(), RingMapper::fromProto),
                        proto.getWantsGate(),
                        proto.getHeldBy(),
                        proto.getLacksRoom(),
                        proto.getKeptBytes(),
                        proto.getFleetingBytes(),
                        proto.getKeepsNothing(),
                        List.copyOf(proto.getStuckInList()),
                        new Sweep.Packs(
                                proto.getWritesPacks(),
                                proto.getPacksNeededFromList().stream()
                                        .collect(Collectors.toMap(
                                                TableProto.LogFront::getLogId,
                                                TableProto.LogFront::getBelow,
                                                Math::min)),
                                proto.getBytesLeftOutOfPacks())),
                new ExpiryWish(
                        cutOf(proto.getForAgeList()),
                        cutOf(proto.getForSizeList()),
                        List.copyOf(proto.getRemovedLogsList()),
                        cutOf(proto.getEndedPacksList()),
                        new ExpiryWish.Uploads(
                                proto.getUploadsPacks(),
                                proto.getUploadTrouble(),
                                proto.getUploadsAwaitBackupAfter())));
    }

    static ControlProto.RetentionPledge toProto(Control.RetentionPledge pledge) {
        return ControlProto.RetentionPledge.newBuilder()
                .setFrom(TableMapper.toProto(pledge.from()))
                .setTableVersion(pledge.tableVersion())
                .setLongestOwnMs(pledge.longestOwnMs())
                .build();
    }

    static Control.RetentionPledge fromProto(ControlProto.RetentionPledge proto) {
        return new Control.RetentionPledge(
                TableMapper.fromProto(proto.getFrom()), proto.getTableVersion(), proto.getLongestOwnMs());
    }

    private static List<TableProto.LogFront> toProto(LogCut cut) {
        return map(cut.fronts(), front -> frontOf(front.logId(), front.below()));
    }

    private static TableProto.LogFront frontOf(long logId, long below) {
        return TableProto.LogFront.newBuilder().setLogId(logId).setBelow(below).build();
    }

    private static LogCut cutOf(List<TableProto.LogFront> fronts) {
        return new LogCut(map(fronts, front -> new LogCut.Front(front.getLogId(), front.getBelow())));
    }
}
