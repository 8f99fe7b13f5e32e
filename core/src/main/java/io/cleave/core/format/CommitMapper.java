package io.cleave.core.format;

import static io.cleave.core.format.Format.map;

import io.cleave.core.proto.CommitProto;
import io.cleave.core.table.Change;
import io.cleave.core.table.Commit;
import java.util.List;

/** Writes to the table, to and from {@code commit.proto}. */
final class CommitMapper {

    private CommitMapper() {}

    static CommitProto.Commit toProto(Commit commit) {
        return CommitProto.Commit.newBuilder()
                .setVersion(commit.version())
                .setRingVersion(commit.ringVersion())
                .setFence(commit.fence())
                .setId(commit.id())
                .setAtMs(commit.atMs())
                .setWho(commit.who())
                .setWhy(commit.why())
                .addAllChanges(map(commit.changes(), CommitMapper::toProto))
                .build();
    }

    static Commit fromProto(CommitProto.Commit proto) {
        return new Commit(
                proto.getVersion(),
                proto.getRingVersion(),
                proto.getFence(),
                proto.getId(),
                proto.getAtMs(),
                proto.getWho(),
                proto.getWhy(),
                map(proto.getChangesList(), CommitMapper::fromProto));
    }

    private static CommitProto.Change toProto(Change change) {
        var proto = CommitProto.Change.newBuilder();
        if (change instanceof Change.Seed seed) {
            proto.setSeed(toProto(seed));
        } else if (change instanceof Change.Lead lead) {
            proto.setLead(toProto(lead));
        } else if (change instanceof Change.PutMember putMember) {
            proto.setPutMember(toProto(putMember));
        } else if (change instanceof Change.Bury bury) {
            proto.setBury(toProto(bury));
        } else if (change instanceof Change.PutPartition putPartition) {
            proto.setPutPartition(toProto(putPartition));
        } else if (change instanceof Change.PassAll pass) {
            proto.getPassAllBuilder()
                    .setOwner(TableMapper.toProto(pass.owner()))
                    .setHeir(TableMapper.toProto(pass.heir()));
        } else if (change instanceof Change.SettleAll settle) {
            proto.getSettleAllBuilder().setOwner(TableMapper.toProto(settle.owner()));
        } else if (change instanceof Change.PutSplit putSplit) {
            proto.setPutSplit(toProto(putSplit));
        } else if (change instanceof Change.PutPolicy putPolicy) {
            proto.setPutPolicy(toProto(putPolicy));
        } else if (change instanceof Change.RaiseFormatLevel raise) {
            proto.getRaiseFormatLevelBuilder().setFormatLevel(raise.formatLevel());
        } else if (change instanceof Change.PutRetention put) {
            proto.setPutRetention(TableMapper.toProto(put.retention()));
        } else if (change instanceof Change.GateExpiry) {
            proto.setGateExpiry(true);
        } else if (change instanceof Change.BeginRound begin) {
            proto.setBeginRound(RoundsMapper.toProto(begin));
        } else if (change instanceof Change.ReleaseRound release) {
            proto.setReleaseRound(release.number());
        } else if (change instanceof Change.ReclaimEarly early) {
            proto.setReclaimEarlyMs(early.ageMs());
        } else if (change instanceof Change.NoteKeptRecords note) {
            proto.setNoteKeptRecords(note.had());
        } else if (change instanceof Change.PutFamily put) {
            proto.setPutFamily(TableMapper.toProto(put.family()));
        } else if (change instanceof Change.DropFamily drop) {
            proto.setDropFamily(drop.prefix());
        } else if (change instanceof Change.PutToken put) {
            proto.setPutToken(TokenMapper.toProto(put.token()));
        } else if (change instanceof Change.Ordered ordered) {
            proto.getOrderedBuilder().addAllSubjects(ordered.subjects());
        } else {
            throw new IllegalArgumentException("no format for " + change.getClass());
        }
        return proto.build();
    }

    private static Change fromProto(CommitProto.Change proto) {
        return switch (proto.getKindCase()) {
            case SEED -> fromProto(proto.getSeed());
            case LEAD -> fromProto(proto.getLead());
            case PUT_MEMBER -> fromProto(proto.getPutMember());
            case BURY -> fromProto(proto.getBury());
            case PUT_PARTITION -> fromProto(proto.getPutPartition());
            case PASS_ALL ->
                new Change.PassAll(
                        TableMapper.fromProto(proto.getPassAll().getOwner()),
                        TableMapper.fromProto(proto.getPassAll().getHeir()));
            case SETTLE_ALL ->
                new Change.SettleAll(TableMapper.fromProto(proto.getSettleAll().getOwner()));
            case PUT_SPLIT -> fromProto(proto.getPutSplit());
            case PUT_RETENTION -> new Change.PutRetention(TableMapper.fromProto(proto.getPutRetention()));
            case GATE_EXPIRY -> new Change.GateExpiry();
            case BEGIN_ROUND -> RoundsMapper.fromProto(proto.getBeginRound());
            case RELEASE_ROUND -> new Change.ReleaseRound(proto.getReleaseRound());
            case RECLAIM_EARLY_MS -> new Change.ReclaimEarly(proto.getReclaimEarlyMs());
            case NOTE_KEPT_RECORDS -> new Change.NoteKeptRecords(proto.getNoteKeptRecords());
            case PUT_FAMILY -> new Change.PutFamily(TableMapper.fromProto(proto.getPutFamily()));
            case DROP_FAMILY -> new Change.DropFamily(proto.getDropFamily());
            case PUT_TOKEN -> new Change.PutToken(TokenMapper.fromProto(proto.getPutToken()));
            case PUT_POLICY -> fromProto(proto.getPutPolicy());
            case RAISE_FORMAT_LEVEL -> fromProto(proto.getRaiseFormatLevel());
            case ORDERED -> new Change.Ordered(List.copyOf(proto.getOrdered().getSubjectsList()));
            case KIND_NOT_SET -> throw new UnknownCaseException("table change");
        };
    }

    private static CommitProto.Seed toProto(Change.Seed seed) {
        return CommitProto.Seed.newBuilder()
                .setClusterId(seed.clusterId())
                .setLogEngine(TableMapper.toProto(seed.logEngine()))
                .setPartitions(seed.partitions())
                .build();
    }

    private static Change.Seed fromProto(CommitProto.Seed proto) {
        return new Change.Seed(
                proto.getClusterId(), proto.getPartitions(), TableMapper.fromProto(proto.getLogEngine()));
    }

    private static CommitProto.Lead toProto(Change.Lead lead) {
        return CommitProto.Lead.newBuilder()
                .setLeader(TableMapper.toProto(lead.leader()))
                .build();
    }

    private static Change.Lead fromProto(CommitProto.Lead proto) {
        return new Change.Lead(TableMapper.fromProto(proto.getLeader()));
    }

    private static CommitProto.PutMember toProto(Change.PutMember putMember) {
        return CommitProto.PutMember.newBuilder()
                .setMember(TableMapper.toProto(putMember.member()))
                .build();
    }

    private static Change.PutMember fromProto(CommitProto.PutMember proto) {
        return new Change.PutMember(TableMapper.fromProto(proto.getMember()));
    }

    private static CommitProto.Bury toProto(Change.Bury bury) {
        return CommitProto.Bury.newBuilder()
                .setIncarnation(TableMapper.toProto(bury.incarnation()))
                .build();
    }

    private static Change.Bury fromProto(CommitProto.Bury proto) {
        return new Change.Bury(TableMapper.fromProto(proto.getIncarnation()));
    }

    private static CommitProto.PutPartition toProto(Change.PutPartition putPartition) {
        return CommitProto.PutPartition.newBuilder()
                .setPartition(TableMapper.toProto(putPartition.partition()))
                .build();
    }

    private static Change.PutPartition fromProto(CommitProto.PutPartition proto) {
        return new Change.PutPartition(TableMapper.fromProto(proto.getPartition()));
    }

    private static CommitProto.PutSplit toProto(Change.PutSplit putSplit) {
        return CommitProto.PutSplit.newBuilder()
                .setSplit(TableMapper.toProto(putSplit.split()))
                .build();
    }

    private static Change.PutSplit fromProto(CommitProto.PutSplit proto) {
        return new Change.PutSplit(TableMapper.fromProto(proto.getSplit()));
    }

    private static CommitProto.PutPolicy toProto(Change.PutPolicy putPolicy) {
        return CommitProto.PutPolicy.newBuilder()
                .setPolicy(TableMapper.toProto(putPolicy.policy()))
                .build();
    }

    private static Change.PutPolicy fromProto(CommitProto.PutPolicy proto) {
        return new Change.PutPolicy(TableMapper.fromProto(proto.getPolicy()));
    }

    private static Change.RaiseFormatLevel fromProto(CommitProto.RaiseFormatLevel proto) {
        return new Change.RaiseFormatLevel(
                UnsupportedFormatException.checkLevel("the cluster's table", proto.getFormatLevel()));
    }
}
